package knownissues

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
)

func isSupersededRejectionListed(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 0, 1, uncoveredAmount, 0)
	creditor, retry := testLedger.Nodes[1], protocoltest.NewTransfer(1, 0, 2, 1, 0)
	retry.SetPredecessor(protocol.NewPredecessor(testLedger.CommitOperations(transfer)[0].Position))
	testLedger.CommitOperations(retry)
	require.Equal(t, client.StatusFinal, requireValue(lookUpOperation(t, creditor, transfer)).Status)
	rows := requireValue(creditor.Client.ListTransfers(t.Context(), client.TransferQuery{Status: client.StatusRejected})).Transfers
	return len(rows) == 1 && rows[0].ID == transfer.ID.String()
}

func isUndeterminedRowOmitted(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 0, 1, uncoveredAmount, 0)
	node := testLedger.Nodes[0]
	testLedger.CommitOperations(transfer)
	testLedger.AdvanceTime(10 * time.Minute) // The checkpoint stays current on a slow machine.
	testLedger.CommitOperations()
	require.Len(t, requireValue(node.Client.ListTransfers(t.Context(), client.TransferQuery{})).Transfers, 1)
	node.SetState(client.NodeStalled)
	page, err := node.Client.ListTransfers(t.Context(), client.TransferQuery{})
	if err != nil || len(page.Transfers) > 0 {
		return false
	}
	require.Equal(t, []client.TransferKey{{Debtor: node.Member, ID: transfer.ID.String()}}, page.Undetermined)
	return true
}

func isReceiptAmountChangedByNewCurrency(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 1), protocoltest.NewTransfer(1, 0, 1, 50_000, 0)
	node := testLedger.Nodes[0]
	transfer.Currency = protocol.CurrencyCode{'S', 'E', 'K'}
	readAmount := func() string {
		receipt := requireValue(node.Client.GetReceipt(t.Context(), node.Member, transfer.ID.String(), client.Options{}))
		return requireValue(receiptbuilder.Verify(testLedger.GetNetwork().Genesis, receipt)).Amount
	}
	testLedger.CommitOperations(transfer)
	earlierAmount := readAmount()
	enactChange(t, testLedger, &governance.Change{Currencies: []protocol.Currency{{Code: transfer.Currency, Exponent: 2}}}, 0, 1, 2, 3)
	testLedger.CommitOperations(protocoltest.NewTransfer(2, 0, 1, 1, 0))
	return readAmount() != earlierAmount
}

// In isUnsignedTransferAudited, the producer and the signers finalize a batch whose signature is invalid.
func isUnsignedTransferAudited(t *testing.T) bool {
	fixture := protocoltest.NewFixture(4, 4, 4)
	testLedger, path := apitest.NewLedgerFrom(t, 1, fixture), filepath.Join(t.TempDir(), "export")
	signed := testLedger.SignBatch(protocoltest.NewTransfer(1, 1, 0, 500, 0))
	unsigned := requireValue(protocol.BuildExtendedBatch(testLedger.GetNetwork().GenesisHash, protocoltest.GetSigner(1, "payment").GetPublicKey(), signed.Reference, nil, signed.Operations,
		func([]byte) (protocol.Signature, error) { return protocol.Signature{}, nil }))
	testLedger.CommitDelayedBatches([]*protocol.Batch{unsigned})
	exporter := requireValue(audit.OpenExporter(t.Context(), testLedger.Nodes[0].Client, path))
	require.NoError(t, errors.Join(exporter.Run(t.Context(), ignoreProgress), exporter.Close()))
	export := requireValue(os.ReadFile(path))
	report, err := audit.Verify(t.Context(), fixture.Genesis, bytes.NewReader(fixture.Balances), io.NewSectionReader(bytes.NewReader(export), 0, int64(len(export))), ignoreProgress)
	return err == nil && report.AppliedCount == 1
}
