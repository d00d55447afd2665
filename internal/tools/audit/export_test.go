package audit_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	coreledger "github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
)

func exportLedger(t *testing.T, node *client.Client, path string) error {
	exporter, err := audit.OpenExporter(t.Context(), node, path)
	if err != nil {
		return err
	}
	return errors.Join(exporter.Run(t.Context(), func(int) {}), exporter.Close())
}

func TestDamagedExportIsKeptIfTheNodeCannotReplaceIt(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node, path := ledger.Nodes[0], filepath.Join(t.TempDir(), "ledger.export")
	transfer := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD"}
	_, submitErr := node.Client.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
	exportErr := exportLedger(t, node.Client, path)
	intact, readErr := os.ReadFile(path)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("format") == "binary" {
			writer.WriteHeader(http.StatusGone)
			return
		}
		node.Handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	prunedNode, clientErr := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: node.Token}})
	if err := errors.Join(submitErr, exportErr, readErr, clientErr); err != nil {
		t.Fatal(err)
	}
	damaged := bytes.Replace(intact, []byte("usd"), []byte("usx"), 1) // In the first frame.
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		t.Fatal(err)
	}

	exportErr = exportLedger(t, prunedNode, path)
	if actual, _ := os.ReadFile(path); exportErr == nil || !bytes.Equal(actual, damaged) {
		t.Errorf("expected an error and the %d bytes unchanged, actual %v and %d bytes", len(damaged), exportErr, len(actual))
	}
	exportErr = exportLedger(t, node.Client, path)
	if actual, _ := os.ReadFile(path); exportErr != nil || !bytes.Equal(actual, intact) {
		t.Errorf("expected a node with all history to repair the file, actual error %v", exportErr)
	}
}

func TestLargeEntriesAreReadInBoundedParts(t *testing.T) {
	const entryCount = 160 // 40 MiB
	fixture := protocoltest.NewFixture(4, 4, 4)
	ledger := apitest.NewLedgerFrom(t, 3, fixture)
	for number := range uint64(entryCount) {
		operation := protocoltest.NewTransfer(number+1, 0, 1, 1, 0)
		operation.Kind, operation.Payload = protocol.KindAcceptance, make([]byte, 255<<10)
		require.Len(t, ledger.CommitOperations(operation), 1)
	}
	last := ledger.CommitOperations(protocoltest.NewTransfer(entryCount+1, 0, 2, 1, 0))[0]
	node := ledger.Nodes[1]
	for _, read := range []func(uint64, int) ([]coreledger.Entry, error){node.GetStore().ReadEntryPrefix, node.GetStore().ReadMemberEntryPrefix} {
		entries, err := read(0, 1000)
		require.NoError(t, err)
		require.Less(t, len(entries), 20)
	}
	page, err := node.Client.ReadBinaryLedgerPrefix(t.Context(), 0, 1000)
	require.NoError(t, err)
	require.LessOrEqual(t, len(page), 32<<20)

	path := filepath.Join(t.TempDir(), "ledger.export")
	require.NoError(t, exportLedger(t, node.Client, path))
	export, err := os.ReadFile(path)
	require.NoError(t, err)
	report, err := audit.Verify(t.Context(), fixture.Genesis, bytes.NewReader(fixture.Balances), io.NewSectionReader(bytes.NewReader(export), 0, int64(len(export))), func(int) {})
	require.NoError(t, err)
	require.EqualValues(t, entryCount+1, report.AppliedCount+report.RejectedCount)

	// A cut read must not pass for the end of the ledger, in the member's own history, in a scan, or in a verification.
	genesis, err := node.Client.GetGenesis(t.Context())
	require.NoError(t, err)
	failedNode := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failedNode.Close()
	failoverClient, err := client.New(client.Config{Node: client.Endpoint{URL: failedNode.URL}, FailoverNodes: []client.Endpoint{node.Endpoint}, Genesis: genesis})
	require.NoError(t, err)
	for _, test := range []struct {
		reader        *client.Client
		member        string
		expectedCount int
	}{{ledger.Nodes[0].Client, "member-000", entryCount + 1}, {failoverClient, "member-002", 1}} {
		eventCount := 0
		for event, err := range test.reader.StreamEvents(t.Context(), client.EventQuery{Member: test.member}) {
			require.NoError(t, err)
			if eventCount++; *event.Position == last.Position {
				break
			}
		}
		require.Equal(t, test.expectedCount, eventCount)
	}
}

func TestStalledNodeExportsALedgerThatEndsWithALackOfFunds(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.CommitOperations(protocoltest.NewTransfer(1, 1, 2, 1<<60, 0))
	ledger.Nodes[0].SetState(client.NodeStalled)
	if err := exportLedger(t, ledger.Nodes[0].Client, filepath.Join(t.TempDir(), "ledger.export")); err != nil {
		t.Fatal(err)
	}
}
