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
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
)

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

func isLostOfferPaidButUnlisted(t *testing.T) bool {
	testLedger := apitest.NewLedger(t, 2)
	node, debtor, offer := testLedger.AddRestartableNode(), testLedger.Nodes[1], newOffer(testLedger)
	countOffers := func() int { return len(requireValue(node.Client.ReadAcceptedOffers(t.Context(), "")).Offers) }
	require.NoError(t, finalizeDuring(testLedger, func() (err error) {
		offer.CounterLeg, err = node.Client.SignCounterLeg(t.Context(), offer)
		return err
	}))
	require.Equal(t, 1, countOffers())
	testLedger.StopNode(node)
	testLedger.DeleteOutbox(node)
	require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
	testLedger.RestartWithRestoredOutbox(node)
	isListed := countOffers() > 0
	requireValue(debtor.Client.SubmitExchange(t.Context(), offer.ExchangeRequest, client.Options{}))
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	return !isListed && requireValue(debtor.Client.GetTransfer(t.Context(), debtor.Member, offer.ID, client.Options{})).Status == client.StatusFinal
}
