package paymentfile

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// nodeWithSearchPages gives every search a full page for each of pageStatuses, and has pruned the older history.
type nodeWithSearchPages struct {
	Node
	pageStatuses []client.Status
	requestCount atomic.Int64
}

func (n *nodeWithSearchPages) SearchTransfers(_ context.Context, query client.SearchQuery) (client.SearchPage, error) {
	n.requestCount.Add(1)
	index, _ := strconv.Atoi(query.Cursor) // The first page has none.
	if index == len(n.pageStatuses) {
		return client.SearchPage{}, &client.Problem{Status: http.StatusGone, Code: client.CodeHistoryPruned}
	}
	transfers := slices.Repeat([]client.Operation{{Debtor: testNetwork.Member, Status: n.pageStatuses[index]}}, query.Limit)
	return client.SearchPage{Transfers: transfers, NextCursor: strconv.Itoa(index + 1)}, nil
}

func TestEachSearchForARemovedUETREndsAtItsResultLimitOrAGap(t *testing.T) {
	file := parseText(t, readMessage(t))
	for index := range file.Payments {
		file.Payments[index].Transfer.ID, file.Payments[index].ordinal = "", index+1
	}
	for pageCount, pageStatuses := range map[int][]client.Status{
		1: {client.StatusFinal, client.StatusFinal},
		2: {client.StatusRejected, client.StatusFinal, client.StatusFinal},
		3: {client.StatusRejected, client.StatusExpired},
	} {
		node := &nodeWithSearchPages{pageStatuses: pageStatuses}
		require.NoError(t, file.checkRemovedUETRs(t.Context(), node, make([]attempts, len(file.Payments))))
		require.EqualValues(t, 2*pageCount, node.requestCount.Load(), "expected %d requests for each of 2 EndToEndIds", pageCount)
	}
}
