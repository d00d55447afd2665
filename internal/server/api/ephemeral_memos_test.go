package api_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// newEphemeralTransfer returns a transfer from member 0 to member 1, whose memo has its own ephemeral key and is encrypted for reader.
func newEphemeralTransfer(network *protocol.Network, number uint64, reader protocol.MemberIndex) *protocol.Operation {
	transfer := protocoltest.NewTransfer(number, 0, 1, 100, network.GetSlotTimeMs(0)+network.Timing.MaxLifetimeMs)
	transfer.Memo = must(memo.NewSealer(network.GenesisHash).Seal(&transfer, protocoltest.NewMember(0).Keys.Memo, protocoltest.NewMember(reader).Keys.Memo, []byte("invoice 17, which is longer than the prefix of a payment")))
	return &transfer
}

// Nothing shows others that a debtor encrypted a memo for a wrong key, so the creditor must be told and must not accept it.
func TestNoReceiptShowsThatTheCreditorReadOrAcceptedAnUnreadableMemo(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	genesis := must(r.debtor.GetGenesis(ctx))
	network := protocol.NewNetwork(must(protocol.ParseGenesis(genesis)))
	transfer := newEphemeralTransfer(network, 1, 99)
	batch := must(protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{Block: network.GenesisHash}, []protocol.Operation{*transfer}))
	require.NoError(t, getFirstError(r.debtor.SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{})))
	id := transfer.ID.String()
	require.True(t, must(r.creditor.GetTransfer(ctx, remitter, id, client.Options{Wait: true, SkipDecisions: true})).IsMemoUnreadable)
	require.Empty(t, must(receipt.Verify(genesis, must(r.creditor.GetReceipt(ctx, remitter, id, client.Options{})))).Memo)
	acceptance := client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: id}
	r.expectProblem(client.CodeInvalidField, "original_id")(r.creditor.AcceptTransfer(ctx, acceptance, untilTerminal))
}

func TestReceiptListsTheCreditorAsAMemoSignerOnlyAfterItsAcceptance(t *testing.T) {
	t.Parallel()
	r, ctx := newPlainRemittances(t), t.Context()
	r.StartFinalizing()
	verifyReceipt := func(id string) *receipt.Receipt {
		return must(receipt.Verify(must(r.debtor.GetGenesis(ctx)), must(r.debtor.GetReceipt(ctx, remitter, id, client.Options{}))))
	}
	network := protocol.NewNetwork(must(protocol.ParseGenesis(must(r.debtor.GetGenesis(ctx)))))
	unreadable := newEphemeralTransfer(network, 1, 99)
	batch := must(protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{Block: network.GenesisHash}, []protocol.Operation{*unreadable}))
	require.NoError(t, getFirstError(r.debtor.SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, untilTerminal)))
	actual := verifyReceipt(unreadable.ID.String())
	require.NotEmpty(t, actual.Memo)
	require.Equal(t, []any{receipt.StatusFinal, []string{remitter}}, []any{actual.Status, actual.MemoSigners})

	r = newRemittances(t)
	transfer := newRemittance()
	transfer.Memo = "Invoice 17"
	must(r.debtor.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	require.Equal(t, []string{remitter}, verifyReceipt(transfer.ID).MemoSigners)
	must(r.creditor.AcceptTransfer(ctx, client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: transfer.ID}, untilTerminal))
	require.Equal(t, []string{remitter, transfer.Creditor}, verifyReceipt(transfer.ID).MemoSigners)
}

// BenchmarkCommitOfEphemeralMemos adds chain blocks to the creditor's history in which each memo needs a key agreement.
func BenchmarkCommitOfEphemeralMemos(b *testing.B) {
	network, entries := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), make([]ledger.Entry, 10_000)
	for index := range entries {
		entries[index] = ledger.Entry{Operation: newEphemeralTransfer(network, uint64(index), 1), Outcome: protocol.OutcomeApplied}
	}
	references := must(api.NewReferenceFactory(1, [][32]byte{protocoltest.GetSeed(1, "memo")})(network))
	history := must(memberhistory.Open(memberhistory.Config{FS: vfs.NewMem(), Directory: "/history", Member: 1, References: references}))
	err := history.StartIndexing()
	for b.Loop() {
		ledgerSize := history.GetLedgerSize()
		for index := range entries {
			entries[index].Position = ledgerSize + uint64(index)
		}
		err = errors.Join(err, history.Add(slices.Values(entries), []ledger.AccountChange{{Member: 1, Name: []byte("usd")}}, ledgerSize+uint64(len(entries))))
	}
	require.NoError(b, errors.Join(err, history.Close()))
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(entries)), "µs/entry")
}
