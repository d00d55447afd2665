package knownissues

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func isTransferPendingWithoutPaymentKey(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 1), newTransfer()
	node := testLedger.Nodes[0]
	_, err := node.Client.SubmitTransfer(t.Context(), transfer, client.Options{})
	require.NoError(t, err)
	testLedger.DelayBatches(1)
	testLedger.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0))
	testLedger.AdvanceTime(time.Hour)
	blockCount := 0
	testLedger.FinalizeUntil("20 blocks", func() bool { blockCount++; return blockCount == 20 })
	actual, err := node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, client.Options{})
	require.NoError(t, err)
	return !actual.Status.IsTerminal()
}

func isPolicyTimeoutStarvedBySettleBy(t *testing.T) bool {
	const settleBySlot = 1000
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 1}))
	starved, transfers := protocoltest.NewTransfer(1, 3, 2, 1, 0), make([]protocol.Operation, ledger.MaxTimeoutsPerBlock)
	for index := range transfers {
		transfers[index] = protocoltest.NewTransfer(uint64(index+1), 1, 2, 1, 0)
		transfers[index].SetSettleByMs(chain.Network.GetSlotTimeMs(settleBySlot))
	}
	batches := []*protocol.Batch{chain.SignBatch(starved)}
	for chunk := range slices.Chunk(transfers, protocol.MaxBatchOperationCount) {
		batches = append(batches, chain.SignBatch(chunk...))
	}
	chain.CommitBlock(1, batches...)
	chain.AnchorSlot = 2 * settleBySlot
	diff := chain.CommitBlock(2 * settleBySlot)
	require.Len(t, diff.Timeouts, ledger.MaxTimeoutsPerBlock)
	return diff.Records.IsReserved(starved.GetKey())
}

func isFormerIssuerMoneyUnredeemable(t *testing.T) bool {
	const issuedAmount = 5
	chain, account := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4)), []byte("usd")
	chain.CommitOperations(protocol.Operation{Kind: protocol.KindIssue, ID: uuid.New(), Creditor: 1, CreditAccount: account, Amount: issuedAmount, Currency: protocoltest.USD})
	change := &governance.Change{Currencies: []protocol.Currency{{Code: protocoltest.USD, Exponent: 2, Issuers: []protocol.Issuer{{Member: "member-001", CapMinorUnits: 1}}}}}
	for _, member := range []protocol.MemberIndex{0, 2, 3} {
		chain.CommitOperations(protocoltest.NewTransfer(1, member, 1, protocoltest.OpeningBalance, 0))
		chain.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, uuid.New(), 0))
	}
	redeem := func(amount uint64) protocol.Outcome {
		return chain.CommitOperations(protocol.Operation{Kind: protocol.KindRedeem, Member: 1, Creditor: 1, ID: uuid.New(), DebitAccount: account, Amount: amount, Currency: protocoltest.USD}).Outcomes[0]
	}
	require.Equal(t, protocol.OutcomeApplied, redeem(4*protocoltest.OpeningBalance))
	return redeem(issuedAmount) == protocol.OutcomeIssueLimitExceeded
}
