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

// LedgerSizeHeader holds the node's final ledger size at the start of a response under /v1.
const LedgerSizeHeader = "Lindqvist-Ledger-Size"

// MinLedgerSizeHeader is min_ledger_size for a search with a body. Release 0.4.0 ignores it, but would refuse a parameter during the upload.
const MinLedgerSizeHeader = "Lindqvist-Min-Ledger-Size"

// nodePathPrefixes select the reads that describe a node, or that the client verifies, and so also work at a node that is behind.
var nodePathPrefixes = []string{"/readyz", "/v1/status", "/v1/peers", "/v1/genesis", "/v1/governance/epochs", "/v1/backup", "/v1/tokens", "/v1/approvals"}

// isMonotonicRead reports whether the result of r would go back in time at a node that is behind.
func (r request) isMonotonicRead() bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(r.path, prefix) }
	// The receipt of a position never changes, and neither do the events after a cursor.
	isImmutable := r.query.Has("position") || (r.path == eventsPath && r.query.Get("cursor") != CursorLatest)
	return r.body == nil && r.method == "" && !isImmutable && !slices.ContainsFunc(nodePathPrefixes, hasPrefix)
}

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

// recordLedgerSizeHeader covers what a response implies without stating a position, such as a returned amount.
func (c *Client) recordLedgerSizeHeader(endpoint Endpoint, response *http.Response) {
	size, err := strconv.ParseUint(response.Header.Get(LedgerSizeHeader), 10, 64)
	if err == nil && c.isTrusted(max(0, slices.Index(c.endpoints, endpoint))) { // A secondary node has no index.
		c.ledgerSize.raiseSize(size)
	}
}

// sendRequest is sendHTTPRequest, except that a node refuses a read unless it has every entry that the client has seen.
func (c *Client) sendRequest(ctx context.Context, endpoint Endpoint, request request) (*http.Response, error) {
	if request.protobuf != nil && request.body != nil {
		return c.sendProtobufRequest(ctx, endpoint, request)
	}
	size := c.ledgerSize.size.Load()
	if size == 0 || !request.isMonotonicRead() {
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
