package client

import (
	"context"
	"net/url"
	"strconv"
	"time"
)

// SearchQuery selects operations of which the node's member is a party.
type SearchQuery struct {
	Reference string // An EndToEndId, a UETR or other ID, or the ClrSysRef of a pacs.002.
	Debtor    string // Optional: the name, BIC or clearing ID of the member that sent the operation.
	Cursor    string // The NextCursor of the previous page.
	Limit     int    // Operations per page; the default is 100.
}

// SearchPage holds the operations that have a reference, newest first, in their current state.
type SearchPage struct {
	Transfers         []Operation `json:"transfers" nullable:"false"`
	NextCursor        string      `json:"next_cursor,omitzero" doc:"Absent on the last page."`
	Checkpoint        Checkpoint  `json:"checkpoint"`
	LacksMemoKey      bool        `json:"lacks_memo_key,omitzero" doc:"The node lacks one of the member's memo keys, so a search by EndToEndId can miss transfers."`
	LacksMemoKeyUntil time.Time   `json:"lacks_memo_key_until,omitzero" doc:"If the keys that it lacks have been replaced: the ledger time after which no transfer needs them."`
}

// SearchTransfers returns one page of the member's incoming and outgoing operations that have a reference.
func (c *Client) SearchTransfers(ctx context.Context, query SearchQuery) (SearchPage, error) {
	values := url.Values{"reference": {query.Reference}, "debtor": {query.Debtor}, "cursor": {query.Cursor}}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	return fetchJSON[SearchPage](ctx, c, request{path: "/v1/transfers/search", query: values})
}
