package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// sendRequest sends one request. During a rolling upgrade the node may run release 0.1.0, and then gets the request
// again without each parameter that it refuses and that its ledger, of protocol version 1, does not need.
func (c *Client) sendRequest(ctx context.Context, endpoint Endpoint, request request) (*http.Response, error) {
	for {
		response, err := c.sendHTTPRequest(ctx, endpoint, request)
		problem, isProblem := errors.AsType[*Problem](err)
		if !isProblem || problem.Status != http.StatusBadRequest || !request.query.Has(problem.Field) {
			return response, err
		}
		request.query = maps.Clone(request.query)
		name, value := problem.Field, request.query.Get(problem.Field)
		cursor, isCursor := memberevent.ParseCursor(value)
		switch {
		case name == "wait" && value == "reserved": // Version 1 has no reservations.
			request.query.Set(name, "final")
		case (name == "position" || name == "not_sent_before") && strings.Contains(problem.Detail, "unknown parameter"):
			request.query.Del(name)
		case name == "cursor" && request.path == eventsPath && isCursor && cursor.LedgerID != "":
			if err := c.checkLedgerID(ctx, endpoint, cursor); err != nil {
				return nil, err
			}
			request.query.Set(name, strings.TrimSuffix(value, "-"+cursor.LedgerID))
		default:
			return nil, err
		}
	}
}

// checkLedgerID makes the check of cursor that release 0.1.0 lacks.
func (c *Client) checkLedgerID(ctx context.Context, endpoint Endpoint, cursor memberevent.Cursor) error {
	genesis, err := c.fetchGenesis(ctx, endpoint)
	if err != nil {
		return err
	}
	if ledgerID := memberevent.GetLedgerID(protocol.NewNetwork(genesis).GenesisHash); ledgerID != cursor.LedgerID {
		return &Problem{
			Status: http.StatusUnprocessableEntity, Code: CodeInvalidField, Field: "cursor",
			Detail: fmt.Sprintf("cursor: %q belongs to another ledger; the IDs of this one end in %s", cursor, ledgerID),
		}
	}
	return nil
}
