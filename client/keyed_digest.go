package client

import (
	"context"
	"net/url"
)

// KeyedDigest is a digest that only the nodes of one member can compute.
type KeyedDigest struct {
	Digest string `json:"digest"`
}

// ComputeKeyedDigest maps a SHA-256 digest to one that is equal at all of the member's nodes, and from which no other
// member can confirm a guess of the content. Both are hexadecimal. Use it for private data in a transfer's public label.
func (c *Client) ComputeKeyedDigest(ctx context.Context, digest string) (string, error) {
	keyed, err := fetchJSON[KeyedDigest](ctx, c, request{path: "/v1/keyed-digest", query: url.Values{"digest": {digest}}})
	return keyed.Digest, err
}
