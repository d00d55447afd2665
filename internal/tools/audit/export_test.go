package audit_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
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

func TestStalledNodeExportsALedgerThatEndsWithALackOfFunds(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.CommitOperations(protocoltest.NewTransfer(1, 1, 2, 1<<60, 0))
	ledger.Nodes[0].SetState(client.NodeStalled)
	if err := exportLedger(t, ledger.Nodes[0].Client, filepath.Join(t.TempDir(), "ledger.export")); err != nil {
		t.Fatal(err)
	}
}
