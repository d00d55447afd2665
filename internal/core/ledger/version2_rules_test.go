package ledger_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestRejectedExchangeHasNoRetry(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	assertOutcomes(t, chain.CommitOperations(newExchange(1, openingBalance+1, func(*protocol.CounterLeg) {})), protocol.OutcomeInsufficientFunds)
	retry := newExchange(1, 1, func(*protocol.CounterLeg) {})
	retry.SetPredecessor(protocol.NewPredecessor(0))
	assertOutcomes(t, chain.CommitOperations(retry), protocol.OutcomeDuplicate)
}

func TestMarkerOfVersion1BindsAfterTheActivation(t *testing.T) {
	chain, expired := newChain(t), newTransfer(1, 4, 1, 5)
	activation := chain.CommitOperations(append(newVotes(2, governance.Change{ProtocolVersion: protocol.Version2}), *expired.BuildExpiryMarker(0, false))...)
	if !activation.Configuration.IsVersion2() {
		t.Fatalf("the protocol version is %d, expected 2", activation.Configuration.ProtocolVersion)
	}
	for number := range uint64(2) {
		assertOutcomes(t, chain.CommitOperations(expired, newTransfer(10+number, 4, 1, 5)), protocol.OutcomeDuplicate, protocol.OutcomeApplied)
	}
}

func TestPolicyTimeoutIsBounded(t *testing.T) {
	chain := newAcceptingChain(t)
	maxSeconds := chain.Network.Timing.GetMaxReservationSeconds()
	diff := chain.CommitOperations(protocoltest.NewPolicy(1, 2, requireAcceptance(maxSeconds+1)), protocoltest.NewPolicy(2, 2, requireAcceptance(maxSeconds)))
	assertOutcomes(t, diff, protocol.OutcomeInvalidOperation, protocol.OutcomeApplied)
}

func TestStateHashCoversRecordsOfEarlierBlocks(t *testing.T) {
	computeStateHash := func(timeoutSeconds int64) protocol.Hash {
		chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
		chain.CommitOperations(protocoltest.NewPolicy(1, 2, requireAcceptance(timeoutSeconds)))
		return chain.CommitOperations(newTransfer(1, 0, 1, 5)).Checkpoint.StateHash
	}
	if computeStateHash(1) == computeStateHash(2) {
		t.Error("two different policies give one state hash in the next block, expected two")
	}
}
