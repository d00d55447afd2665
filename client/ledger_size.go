package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

const minLedgerSizeParameter = "min_ledger_size"

// monotonicPathPrefixes select the reads whose result would go back in time at a node that is behind.
var monotonicPathPrefixes = []string{"/v1/accounts", "/v1/positions", "/v1/reservations", "/v1/transfers"}

// ledgerSizeTracker holds the greatest final ledger size that a result of the client has implied.
type ledgerSizeTracker struct{ size atomic.Uint64 }

func (t *ledgerSizeTracker) raiseSize(size uint64) {
	for known := t.size.Load(); size > known && !t.size.CompareAndSwap(known, size); {
		known = t.size.Load()
	}
}

// recordOperation takes a trusted or verified operation, or nil.
func (t *ledgerSizeTracker) recordOperation(operation *Operation) {
	if operation == nil || (!operation.Status.IsTerminal() && operation.Status != StatusReserved) {
		return
	}
	if position := cmp.Or(operation.DecisionPosition, operation.Position, operation.MarkerPosition); position != nil {
		t.raiseSize(*position + 1)
	}
}

// recordResponse takes a pointer to a trusted or verified response of any type.
func (t *ledgerSizeTracker) recordResponse(response any) {
	switch typed := response.(type) {
	case *Operation:
		t.recordOperation(typed)
	case *Checkpoint:
		t.raiseSize(typed.LedgerSize)
	case *Results:
		for _, result := range typed.Results {
			t.recordOperation(result.Operation)
		}
	case *IDList:
		for index := range typed.Operations {
			t.recordOperation(&typed.Operations[index])
		}
	default:
		if value := reflect.ValueOf(response).Elem(); value.Kind() == reflect.Struct && value.FieldByName("Checkpoint").IsValid() {
			checkpoint, _ := reflect.TypeAssert[Checkpoint](value.FieldByName("Checkpoint"))
			t.raiseSize(checkpoint.LedgerSize)
		}
	}
}

// sendRequest is sendHTTPRequest, except that a node refuses a read unless it has every entry that the client has seen.
func (c *Client) sendRequest(ctx context.Context, endpoint Endpoint, request request) (*http.Response, error) {
	if request.protobuf != nil && request.body != nil {
		return c.sendProtobufRequest(ctx, endpoint, request)
	}
	size := c.ledgerSize.size.Load()
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(request.path, prefix) }
	// The receipt of a position never changes.
	if size == 0 || request.body != nil || !slices.ContainsFunc(monotonicPathPrefixes, hasPrefix) || request.query.Has("position") {
		return c.sendHTTPRequest(ctx, endpoint, request)
	}
	bounded := request
	bounded.query = url.Values{minLedgerSizeParameter: {strconv.FormatUint(size, 10)}}
	maps.Copy(bounded.query, request.query)
	response, err := c.sendHTTPRequest(ctx, endpoint, bounded)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Field == minLedgerSizeParameter {
		return c.sendHTTPRequest(ctx, endpoint, request) // Release 0.3.0 lacks the parameter.
	}
	return response, err
}
