package client

import (
	"context"
	"net/url"
	"strconv"
	"time"
)

// PageQuery selects one page of a listing.
type PageQuery struct {
	Cursor string // The NextCursor of the previous page.
	Limit  int    // The default is 1,000 and the maximum 10,000.
}

func (q PageQuery) encodeValues() url.Values {
	values := url.Values{"cursor": {q.Cursor}}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values
}

// AccountBalance is one account of the node's member in a listing.
type AccountBalance struct {
	Account          string `json:"account"`
	Currency         string `json:"currency"`
	Balance          string `json:"balance" doc:"The final balance at the checkpoint."`
	TentativeBalance string `json:"tentative_balance" doc:"The balance after the unfinalized order. It can change."`
	ReservedAmount   string `json:"reserved_amount" doc:"What reserved transfers have debited. A refusal or a timeout credits it back."`
}

// AccountPage holds accounts of the node's member, by name.
type AccountPage struct {
	Accounts   []AccountBalance `json:"accounts" nullable:"false"`
	NextCursor string           `json:"next_cursor,omitzero" doc:"Absent on the last page."`
	Checkpoint Checkpoint       `json:"checkpoint"`
}

// Position is the change of an account's final balance since a time.
type Position struct {
	AccountBalance
	OpeningBalance string `json:"opening_balance"`
	NetChange      string `json:"net_change" example:"-12.50" doc:"balance minus opening_balance."`
}

// PositionPage holds the intraday positions of the member's accounts, by name.
type PositionPage struct {
	From       time.Time  `json:"from" doc:"The ledger time of the opening balances."`
	Positions  []Position `json:"positions" nullable:"false"`
	NextCursor string     `json:"next_cursor,omitzero" doc:"Absent on the last page."`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// The values of TransferQuery.Direction. A transfer between the member's own accounts is outgoing.
const (
	DirectionOutgoing = "outgoing"
	DirectionIncoming = "incoming"
)

// TransferQuery selects transfers from or to the node's member. An empty field selects all.
type TransferQuery struct {
	PageQuery
	// Status is empty for every transfer with a final position. StatusPending includes tentative ones.
	Status                  Status
	Direction, Counterparty string
	OmitMemos               bool
	// Type is "exchange", "return", "recall" or "recall_refusal" to list those instead of transfers.
	Type string
}

// TransferPage holds transfers in their current state.
type TransferPage struct {
	Transfers    []Operation   `json:"transfers" nullable:"false"`
	Undetermined []TransferKey `json:"undetermined,omitzero" doc:"Transfers of this page that lacked funds, and are omitted because a later attempt may have paid beyond the checkpoint, which is not current."`
	NextCursor   string        `json:"next_cursor,omitzero" doc:"Absent on the last page. A short page need not be the last."`
	Checkpoint   Checkpoint    `json:"checkpoint"`
}

// TransferKey identifies a transfer.
type TransferKey struct {
	Debtor string `json:"debtor"`
	ID     string `json:"id"`
}

// ListAccounts returns a page of the accounts of the node's member.
func (c *Client) ListAccounts(ctx context.Context, query PageQuery) (AccountPage, error) {
	return fetchJSON[AccountPage](ctx, c, request{path: "/v1/accounts", query: query.encodeValues()})
}

// ListPositions returns a page of the member's positions since the ledger time from. Zero selects the last midnight in UTC.
func (c *Client) ListPositions(ctx context.Context, from time.Time, query PageQuery) (PositionPage, error) {
	values := query.encodeValues()
	if !from.IsZero() {
		values.Set("from", from.Format(time.RFC3339Nano))
	}
	return fetchJSON[PositionPage](ctx, c, request{path: "/v1/positions", query: values})
}

// ListTransfers returns a page of the transfers of the node's member.
func (c *Client) ListTransfers(ctx context.Context, query TransferQuery) (TransferPage, error) {
	values := query.encodeValues()
	values.Set("status", string(query.Status))
	values.Set("type", query.Type)
	values.Set("direction", query.Direction)
	values.Set("counterparty", query.Counterparty)
	values.Set("omit_memos", strconv.FormatBool(query.OmitMemos))
	return fetchJSON[TransferPage](ctx, c, request{path: "/v1/transfers", query: values})
}
