package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"strconv"
	"time"
)

func formatTransferPath(debtor, id string) string {
	return "/v1/transfers/" + url.PathEscape(debtor) + "/" + url.PathEscape(id)
}

func formatAccountPath(member, account string) string {
	return "/v1/accounts/" + url.PathEscape(member) + "/" + url.PathEscape(account)
}

// GetTransfer looks up the operation with the given debtor and ID. CodeNotFound does not mean that
// it failed. With options.Wait, it also waits for an operation that the node has not seen yet.
func (c *Client) GetTransfer(ctx context.Context, debtor, id string, options Options) (Operation, error) {
	return c.lookUpOperation(ctx, c.newEndpointSelector(true), debtor, id, options)
}

func (c *Client) lookUpOperation(ctx context.Context, endpoints *endpointSelector, debtor, id string, options Options) (Operation, error) {
	request := c.newOperationRequest(formatTransferPath(debtor, id), true, options)
	request.endpoints = endpoints
	return c.fetchOperation(ctx, request, options, func(ctx context.Context, endpoint Endpoint, operation *Operation) error {
		return c.verifyLookup(ctx, endpoint, operation, debtor, id, options)
	})
}

// GetReceipt returns the JSON receipt of a final or rejected operation, for receipt.Verify. The
// debtor's and the creditor's nodes disclose the memo in it, unless options.OmitMemos is set.
func (c *Client) GetReceipt(ctx context.Context, debtor, id string, options Options) ([]byte, error) {
	request := c.newReceiptRequest(debtor, id, options)
	request.endpoints = c.newEndpointSelector(true)
	if options.Wait {
		if _, err := c.lookUpOperation(ctx, request.endpoints, debtor, id, options); err != nil {
			return nil, err
		}
	}
	return fetchResponse(ctx, c, request, keepBody, func(ctx context.Context, _ Endpoint, encoded *[]byte) error {
		proven, err := c.verifyReceipt(ctx, *encoded, debtor, id)
		if err != nil {
			return err
		}
		return proven.checkSelection(options)
	})
}

func (c *Client) newReceiptRequest(debtor, id string, options Options) request {
	request := c.newOperationRequest(formatTransferPath(debtor, id)+"/receipt", true, Options{OmitMemos: options.OmitMemos})
	if options.Position != nil {
		request.query.Set("position", strconv.FormatUint(*options.Position, 10))
	}
	return request
}

// GetAccount returns any member's account.
func (c *Client) GetAccount(ctx context.Context, member, account string) (Account, error) {
	return fetchJSON[Account](ctx, c, request{path: formatAccountPath(member, account), allowFailover: true})
}

// GetStatus returns the status of the member's own node.
func (c *Client) GetStatus(ctx context.Context) (StatusReport, error) {
	return fetchJSON[StatusReport](ctx, c, request{path: "/v1/status"})
}

// GetPeers returns the connections of the member's own node.
func (c *Client) GetPeers(ctx context.Context) ([]Peer, error) {
	list, err := fetchJSON[PeerList](ctx, c, request{path: "/v1/peers"})
	return list.Peers, err
}

// GetNetwork returns the members, currencies and signing reference, from the member's own node.
func (c *Client) GetNetwork(ctx context.Context) (Network, error) {
	return fetchAcknowledgment[Network](ctx, c, request{path: "/v1/network"})
}

// GetGenesis returns the genesis file of the member's own node.
func (c *Client) GetGenesis(ctx context.Context) ([]byte, error) {
	return c.fetchBody(ctx, request{path: "/v1/genesis"})
}

// GetConsistencyProof proves that the log of newSize entries extends that of oldSize entries.
func (c *Client) GetConsistencyProof(ctx context.Context, oldSize, newSize uint64) (ConsistencyProof, error) {
	query := url.Values{"old_size": {strconv.FormatUint(oldSize, 10)}, "new_size": {strconv.FormatUint(newSize, 10)}}
	return fetchResponse(ctx, c, request{path: "/v1/ledger/consistency", query: query, allowFailover: true}, decodeJSON[ConsistencyProof],
		func(_ context.Context, _ Endpoint, proof *ConsistencyProof) error {
			*proof = ConsistencyProof{OldSize: oldSize, NewSize: newSize, Hashes: proof.Hashes} // The caller verifies the hashes.
			return nil
		})
}

// LedgerQuery selects final entries.
type LedgerQuery struct {
	From            uint64 // The first position.
	Limit           int    // Entries per page; the default is 1,000 and the maximum 10,000.
	IncludeEncoding bool
	OmitMemos       bool
}

// ReadLedger returns one page of final entries.
func (c *Client) ReadLedger(ctx context.Context, query LedgerQuery) (LedgerPage, error) {
	values := url.Values{
		"from":             {strconv.FormatUint(query.From, 10)},
		"include_encoding": {strconv.FormatBool(query.IncludeEncoding)},
		"omit_memos":       {strconv.FormatBool(query.OmitMemos)},
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	return fetchJSON[LedgerPage](ctx, c, request{path: "/v1/ledger", query: values, allowFailover: true})
}

// StatementQuery selects entries of an account of the node's member.
type StatementQuery struct {
	Member, Account string
	From, To        time.Time // Ledger time; From is inclusive, To exclusive, and zero is unbounded.
	Cursor          string    // The NextCursor of the previous page.
	Limit           int       // Entries per page; the default is 1,000 and the maximum 10,000.
}

// ReadStatement returns one page of a statement.
func (c *Client) ReadStatement(ctx context.Context, query StatementQuery) (Statement, error) {
	values := url.Values{}
	setTimeParameter(values, "from", query.From)
	setTimeParameter(values, "to", query.To)
	if query.Cursor != "" {
		values.Set("cursor", query.Cursor)
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	return fetchDocument[Statement](ctx, c, request{path: formatAccountPath(query.Member, query.Account) + "/statement", query: values})
}

// IterateStatement yields every page of a statement. It ends after an error.
func (c *Client) IterateStatement(ctx context.Context, query StatementQuery) iter.Seq2[Statement, error] {
	return func(yield func(Statement, error) bool) {
		for query, closingBalance := query, ""; ; {
			page, err := c.ReadStatement(ctx, query)
			// A node of release 0.2.0 serves a cursor beyond its ledger.
			if err == nil && closingBalance != "" && (page.OpeningBalance != closingBalance || len(page.Entries) == 0) {
				page, err = Statement{}, fmt.Errorf("the page at cursor %s does not continue the previous one, which closed with %s; its node may be behind", query.Cursor, closingBalance)
			}
			if err != nil {
				err = fmt.Errorf("read the statement of %s/%s: %w", query.Member, query.Account, err)
			}
			if !yield(page, err) || err != nil || page.NextCursor == "" {
				return
			}
			query.Cursor, closingBalance = page.NextCursor, page.ClosingBalance
		}
	}
}
