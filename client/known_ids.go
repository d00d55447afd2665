package client

import (
	"context"
	"net/url"
	"strings"
)

// MaxIDListLength is the most IDs that one call of FilterKnownIDs takes. Its URL stays within the 8 KB that proxies accept.
const MaxIDListLength = 150

// IDList holds IDs of the node's member.
type IDList struct {
	IDs []string `json:"ids" nullable:"false"`
}

// FilterKnownIDs returns ids without those for which a look-up at the member's own node gives CodeNotFound at a current checkpoint.
func (c *Client) FilterKnownIDs(ctx context.Context, ids []string) ([]string, error) {
	known, err := fetchJSON[IDList](ctx, c, request{path: "/v1/transfers/known", query: url.Values{"ids": {strings.Join(ids, ",")}}})
	return known.IDs, err
}
