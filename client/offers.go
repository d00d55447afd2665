package client

import (
	"context"
	"net/url"
)

// OfferPage holds offers whose counter leg the node has signed, latest expiry first.
type OfferPage struct {
	Offers     []ExchangeOffer `json:"offers"`
	NextCursor string          `json:"next_cursor,omitzero" doc:"Continues with the next page. Absent on the last one."`
	// IncompleteReason is empty if no other offer can debit the member.
	IncompleteReason string `json:"incomplete_reason,omitzero" doc:"Why an offer that no page has can debit the member. Absent if the list is complete."`
}

// ReadAcceptedOffers returns a page of the offers that the member's node has signed. cursor is empty or
// the NextCursor of the previous page. GetTransfer with an offer's debtor and ID returns its outcome.
func (c *Client) ReadAcceptedOffers(ctx context.Context, cursor string) (OfferPage, error) {
	return fetchJSON[OfferPage](ctx, c, request{path: "/v1/exchanges/counter-legs", query: url.Values{"cursor": {cursor}}})
}
