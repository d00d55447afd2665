package ledger_test

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func requireAcceptance(timeoutSeconds int64) protocol.AccountPolicy {
	return protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: timeoutSeconds}
}

// newAcceptingChain returns a chain on which member 2 requires acceptance within 1 s. Its blocks are anchored
// at genesis, so finality counts as stalled after 12 s.
func newAcceptingChain(t *testing.T) *chaintest.Chain {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4))
	assertOutcomes(t, chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(1))), protocol.OutcomeApplied)
	return chain
}

func TestVersion1HasNoNewKindsOrExtensions(t *testing.T) {
	chain, extended := newChain(t), newTransfer(1, 1, 2, 5)
	extended.Extensions = extended.Extensions.ReplaceValue(protocol.ExtensionEntryProof, []byte{1})
	for _, operation := range []protocol.Operation{extended, protocoltest.NewPolicy(2, 2, requireAcceptance(1))} {
		if batch := chain.SignBatch(operation); batch.IsValidIn(&chain.Network.Configuration) {
			t.Errorf("the batch with a %s is valid in version 1", operation.Kind)
		}
		assertOutcomes(t, chain.CommitOperations(operation), protocol.OutcomeUnsupportedVersion)
	}
}

func TestReservationsAndTimeoutsAreBounded(t *testing.T) {
	chain := newAcceptingChain(t)
	transfers := make([]protocol.Operation, ledger.MaxReservationsPerPair)
	for index := range transfers {
		transfers[index] = newTransfer(uint64(2+index), 1, 2, 1)
	}
	var batches []*protocol.Batch
	for operations := range slices.Chunk(transfers, protocol.MaxBatchOperationCount) {
		batches = append(batches, chain.SignBatch(operations...))
	}
	chain.CommitBlock(1, batches...)
	assertOutcomes(t, chain.CommitOperations(newTransfer(1, 1, 2, 1), newTransfer(1, 3, 2, 1)), protocol.OutcomeReservationLimitExceeded, protocol.OutcomeReserved)
	for remainingCount := len(transfers) + 1; remainingCount > 0; remainingCount -= ledger.MaxTimeoutsPerBlock {
		if actual, expected := len(chain.CommitBlock(10).Timeouts), min(remainingCount, ledger.MaxTimeoutsPerBlock); actual != expected {
			t.Fatalf("%d timeouts of %d overdue reservations, expected %d", actual, remainingCount, expected)
		}
	}
	if account, _ := chain.State.GetAccount(1, []byte("usd")); account.Balance != openingBalance {
		t.Errorf("balance %d after all timeouts, expected %d", account.Balance, openingBalance)
	}
}

func TestReservationOutlastsAStallBeyondTheDuplicateWindow(t *testing.T) {
	chain, transfer := newAcceptingChain(t), newTransfer(1, 1, 2, 5)
	chain.CommitBlock(100)
	reserved := slices.Collect(chain.CommitOperations(transfer).GetEntries())[0]
	chain.CommitBlock(2 * chain.Network.Timing.CountSlots(chain.Network.Timing.DuplicateWindowMs))
	acceptance := protocoltest.NewLinked(1, protocol.KindAcceptance, protocol.NewOriginal(reserved.Operation, reserved.Position), nil)
	inflated := acceptance
	inflated.ID, inflated.Amount = newID(2), 6
	assertOutcomes(t, chain.CommitOperations(transfer, inflated, acceptance), protocol.OutcomeDuplicate, protocol.OutcomeInvalidOperation, protocol.OutcomeApplied)
}

func TestEvictedReturnedTotalAllowsNoFurtherReturn(t *testing.T) {
	ledger.SetMaxReturnedTotalCount(t, 2)
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4))
	entries := slices.Collect(chain.CommitOperations(newTransfer(1, 0, 1, 9), newTransfer(2, 0, 2, 9), newTransfer(3, 0, 2, 9)).GetEntries())
	var leaves []protocol.Hash
	for _, entry := range entries {
		leaves = append(leaves, protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, entry.Slot))
	}
	commitReturns := func(firstNumber uint64) *ledger.Diff {
		var returns []protocol.Operation
		for position, entry := range entries {
			proof := &protocol.EntryProof{Operation: *entry.Operation, Position: entry.Position, LeafSlot: entry.Slot, LedgerSize: 3, InclusionPath: computeAuditPath(leaves, position)}
			returns = append(returns, protocoltest.NewLinked(firstNumber+entry.Position, protocol.KindReturn, protocol.NewOriginal(entry.Operation, entry.Position), proof))
		}
		return chain.CommitOperations(returns...)
	}
	assertOutcomes(t, commitReturns(10), slices.Repeat([]protocol.Outcome{protocol.OutcomeApplied}, 3)...)
	chain.CommitBlock(chain.Network.Timing.CountSlots(chain.Network.Timing.MaxLifetimeMs))
	assertOutcomes(t, commitReturns(20), protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeOriginalTooOld, protocol.OutcomeReturnExceedsOriginal)
	// That block deleted the proofs' log root.
	assertOutcomes(t, commitReturns(30), slices.Repeat([]protocol.Outcome{protocol.OutcomeOriginalNotProven}, 3)...)
}

func TestIssuerRedeemsFoundingBalancesButNotAnotherIssuersMoney(t *testing.T) {
	fixture := protocoltest.NewVersion2Fixture(4, 4, 4)
	currency := &fixture.Genesis.Configuration.Currencies[0]
	currency.Issuers = append(currency.Issuers, protocol.Issuer{Member: "member-001", CapMinorUnits: 7})
	chain, otherIssuance := chaintest.NewChain(t, fixture), newIssuance(2, 0, 7)
	otherIssuance.Member = 1
	chain.CommitOperations(newIssuance(1, 0, 5), otherIssuance, newTransfer(1, 1, 0, openingBalance), newTransfer(1, 2, 0, openingBalance), newTransfer(1, 3, 0, openingBalance))
	diff := chain.CommitOperations(newRedemption(2, 4*openingBalance+6), newRedemption(3, 4*openingBalance+5))
	assertOutcomes(t, diff, protocol.OutcomeIssueLimitExceeded, protocol.OutcomeApplied)
	if diff.Supply[usd] != 7 {
		t.Errorf("supply %d, expected 7", diff.Supply[usd])
	}
}

func TestPolicyIsChargedOnceAndRefunded(t *testing.T) {
	chain := newAcceptingChain(t)
	charged := chain.State.GetHead().Records.GetAccountPoolBytes(2)
	replaced := chain.CommitOperations(protocoltest.NewPolicy(1, 2, protocol.AccountPolicy{Incoming: protocol.IncomingClosed})).Records.GetAccountPoolBytes(2)
	removed := chain.CommitOperations(protocoltest.NewPolicy(2, 2, protocol.AccountPolicy{})).Records.GetAccountPoolBytes(2)
	if charged == 0 || replaced != charged || removed != 0 {
		t.Errorf("the member uses %d, %d and %d bytes, expected two equal charges and then 0", charged, replaced, removed)
	}
}

func TestTransferOfVersion1IsReturnableAfterTheActivation(t *testing.T) {
	chain, change := newChain(t), governance.Change{ProtocolVersion: protocol.Version2}
	operations := append([]protocol.Operation{newTransfer(1, 0, 1, 9)}, newVotes(2, change)...)
	for member := range protocol.MemberIndex(4) {
		operations = append(operations, governance.Action{Type: governance.ActionReady, Change: &change}.BuildOperation(member, newID(3), 0))
	}
	entries := slices.Collect(chain.CommitOperations(operations...).GetEntries())
	var leaves []protocol.Hash
	for _, entry := range entries {
		leaves = append(leaves, protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, 0))
	}
	proof := &protocol.EntryProof{Operation: *entries[0].Operation, LedgerSize: uint64(len(leaves)), InclusionPath: computeAuditPath(leaves, 0)}
	chain.CommitOperations(newTransfer(4, 0, 1, 9))
	assertOutcomes(t, chain.CommitOperations(protocoltest.NewLinked(4, protocol.KindReturn, protocol.NewOriginal(entries[0].Operation, 0), proof)), protocol.OutcomeApplied)
}
