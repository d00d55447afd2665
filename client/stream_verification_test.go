package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestIllFormedTokenRevocationDoesNotBlockTheStreamOfItsCreditor(t *testing.T) {
	t.Parallel()
	ledger, operation := apitest.NewLedger(t, 3), protocoltest.NewTransfer(1, 0, 1, 1, 0)
	operation.Kind = protocol.KindTokenRevocation
	ledger.CommitOperations(operation)
	ledger.CommitOperations(protocoltest.NewTransfer(2, 0, 1, 1, 0))
	query := client.EventQuery{Member: "member-001"}
	expected, actual := readFirstEvent(t.Context(), ledger.Nodes[1].Client, query), readFirstEvent(t.Context(), newFailoverClient(t, ledger, nil), query)
	require.Equal(t, []any{expected.Event, expected.Cursor}, []any{actual.Event, actual.Cursor})
}

func TestVerifiedSkippedEntriesOutlastABrokenConnection(t *testing.T) {
	f := newFailoverFixture(t)
	others := newTransfers(3)
	for index := range others {
		others[index].Creditor = "member-003"
	}
	start := must(f.Nodes[0].Client.SubmitTransfers(f.ctx, others, wait))[0].Position
	expected := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, newTransfer(""), wait))
	// Each page has one entry, and every second page fails.
	var pageCount atomic.Int64
	node := f.newClientOfDownNode(map[string]http.HandlerFunc{"/v1/ledger": func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("format") == "binary" && pageCount.Add(1)%2 == 0 {
			respondWithGatewayTimeout(writer, request)
			return
		}
		query.Set("limit", "1")
		request.URL.RawQuery = query.Encode()
		f.Nodes[2].Handler.ServeHTTP(writer, request)
	}})
	require.Equal(t, expected.ID, readFirstEvent(f.ctx, node, client.EventQuery{Member: "member-001", Cursor: formatPosition(start)}).ID)
	require.EqualValues(t, 2*len(others)-1, pageCount.Load())
}

func TestMessageReadsRaiseTheSeenSize(t *testing.T) {
	f := newFailoverFixture(t)
	behind := apitest.NewLedger(t, 1).Nodes[0]
	for name, read := range map[string]func(*client.Client) error{
		"pacs.008": func(node *client.Client) error {
			_, err := node.GetTransferMessage(f.ctx, "member-000", f.paid.ID)
			return err
		},
		"camt.053": func(node *client.Client) error {
			return node.WriteStatementMessage(f.ctx, io.Discard, client.StatementQuery{Member: "member-000", Account: "usd"})
		},
	} {
		node := must(client.New(client.Config{Node: startServer(t, behind, respondInTurn(f.Nodes[0].Handler.ServeHTTP, behind.Handler.ServeHTTP)), MaxAttemptCount: 1}))
		require.NoError(t, read(node), name)
		_, err := node.GetAccount(f.ctx, "member-000", "usd")
		require.True(t, client.HasCode(err, client.CodeSyncing), "after the %s: error %v", name, err)
	}
}
