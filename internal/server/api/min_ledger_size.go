package api

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ledgerSizeWaitTimeout covers the usual lag of this node behind the one that the client read before.
const ledgerSizeWaitTimeout = time.Second

var minLedgerSizeParameter = queryParameter{"min_ledger_size", huma.TypeInteger,
	"A ledger size that the caller has seen at any node, for example in the header `Lindqvist-Ledger-Size` of any response. A node that does not reach it within a second responds with 503."}

var minLedgerSizeHeader = headerField{client.MinLedgerSizeHeader, huma.TypeInteger, "What `min_ledger_size` is for a `GET`."}

// addMinLedgerSize gives minLedgerSizeParameter or minLedgerSizeHeader to each of routes that reads the ledger.
func (s *queryService) addMinLedgerSize(routes []route) []route {
	for index, read := range routes {
		switch {
		case read.isSearch:
			routes[index].requestHeaders = append(slices.Clip(read.requestHeaders), minLedgerSizeHeader)
		case read.method == http.MethodGet && read.scope == client.ScopeRead && read.class != classHealth:
			routes[index].parameters = append(slices.Clip(read.parameters), minLedgerSizeParameter)
		default:
			continue
		}
		routes[index].handle = func(writer http.ResponseWriter, request *http.Request) error {
			if err := s.waitForLedgerSize(request, read.isSearch); err != nil {
				return err
			}
			return read.handle(writer, request)
		}
	}
	return routes
}

var ledgerSizeHeader = headerField{client.LedgerSizeHeader, huma.TypeInteger, "The node's ledger size at the start of the response, for `min_ledger_size`."}

func (r *route) hasLedgerSizeHeader() bool { return strings.HasPrefix(r.path, "/v1/") }

// setLedgerSizeHeader runs after the handler's reads, so the size covers every response that is not streamed.
func (s *queryService) setLedgerSizeHeader(header http.Header) {
	header.Set(client.LedgerSizeHeader, strconv.FormatUint(s.Store.GetHead().Checkpoint.LedgerSize, 10))
}

func (s *queryService) waitForLedgerSize(request *http.Request, isSearch bool) error {
	query, name := newQueryParser(request), minLedgerSizeParameter.name
	if isSearch {
		query.Values, name = url.Values(request.Header), client.MinLedgerSizeHeader
	}
	minSize := query.parseUint(name, 0, protocol.MaxPosition)
	isBehind := func() bool { return s.Store.GetHead().Checkpoint.LedgerSize < minSize }
	if query.err != nil || !isBehind() {
		return query.err
	}
	if s.canWait() {
		s.repeatAfterCommits(request.Context(), responseOptions{waitDeadline: time.Now().Add(ledgerSizeWaitTimeout)}, isBehind)
	}
	if size := s.Store.GetHead().Checkpoint.LedgerSize; size < minSize {
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "this node's ledger size %d is below min_ledger_size %d", size, minSize)
	}
	return nil
}
