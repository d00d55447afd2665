package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newVersion3Chain(t *testing.T) *chaintest.Chain {
	return chaintest.NewChain(t, protocoltest.NewVersion3Fixture(5, 4, 4))
}

// newExpiredTransfer returns a transfer of member 1 that expired before genesis.
func newExpiredTransfer(number uint64) protocol.Operation {
	return protocoltest.NewTransfer(number, 1, 2, 5, 1)
}

func newMarker(attempt protocol.Operation) protocol.Operation {
	attempt.ExpiresAtMs = 1
	return *attempt.BuildExpiryMarker(0, true)
}

func toggleID(operation protocol.Operation) protocol.Operation {
	operation.ID = operation.GetKey().ToggleExpiryMarker().ID
	return operation
}

func followPosition(operation protocol.Operation, position uint64) protocol.Operation {
	operation.SetPredecessor(protocol.NewPredecessor(position))
	return operation
}

func getHeadReference(chain *chaintest.Chain) protocol.Reference {
	head := chain.State.GetHead().Checkpoint
	return protocol.Reference{Slot: head.Slot, Block: head.Block}
}

// commitEpochChange commits operations, and makes the epoch that they start known to the network.
func commitEpochChange(t *testing.T, chain *chaintest.Chain, operations ...protocol.Operation) {
	t.Helper()
	diff := chain.CommitOperations(operations...)
	require.True(t, diff.Checkpoint.EndsEpoch())
	chain.Network.AddEpoch(diff.Configuration)
}

func activateVersion3(t *testing.T, chain *chaintest.Chain) {
	t.Helper()
	change := governance.Change{ProtocolVersion: protocol.Version3}
	operations := newVotes(100, change)
	for member := range protocol.MemberIndex(4) {
		operations = append(operations, governance.Action{Type: governance.ActionReady, Change: &change}.BuildOperation(member, newID(101), 0))
	}
	commitEpochChange(t, chain, operations...)
}

// signProvenMarkers returns the markers of the operations of source at indexes, under the identity key of member 1.
func signProvenMarkers(t *testing.T, chain *chaintest.Chain, source *protocol.Batch, indexes ...int) *protocol.Batch {
	reference := getHeadReference(chain)
	batch, err := protocol.BuildMarkerBatch(chain.Network.GenesisHash, protocoltest.GetSigner(1, "identity"), reference, source, indexes,
		chain.Network.GetSlotTimeMs(reference.Slot)+chain.Network.Timing.MaxLifetimeMs)
	require.NoError(t, err)
	return batch
}

func commitAsIdentity(chain *chaintest.Chain, operations ...protocol.Operation) *ledger.Diff {
	return chain.CommitBlock(1, chain.SignBatchWith(protocoltest.GetSigner(1, "identity"), getHeadReference(chain), operations...))
}

func TestMarkerReplacesNoEntryInVersion3(t *testing.T) {
	for name, amount := range map[string]uint64{"paid": 5, "lack of funds": openingBalance + 1, "zero amount": 0} {
		transfer := newTransfer(1, 1, 2, amount)
		marker := followPosition(newMarker(toggleID(transfer)), 0)
		chain := newVersion3Chain(t)
		require.Equal(t, protocol.OutcomeDuplicate, chain.CommitOperations(transfer, marker).Outcomes[1], name)
		assertOutcomes(t, chain.CommitOperations(marker), protocol.OutcomeDuplicate)
	}
}

func TestMarkerDoesNotConsumeItsOwnIDInVersion3(t *testing.T) {
	chain := newVersion3Chain(t)
	first, second, unpaid := newTransfer(1, 1, 2, 5), newTransfer(2, 1, 2, 5), newTransfer(3, 1, 2, 5)
	assertOutcomes(t, chain.CommitOperations(newMarker(toggleID(first)), first, first), protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeDuplicate)
	assertOutcomes(t, chain.CommitOperations(newMarker(toggleID(second)), newMarker(toggleID(unpaid))), protocol.OutcomeApplied, protocol.OutcomeApplied)
	assertOutcomes(t, chain.CommitOperations(second, newMarker(unpaid)), protocol.OutcomeApplied, protocol.OutcomeApplied)
	// Each marker still cancels its own attempts.
	for _, canceled := range []protocol.Operation{toggleID(first), toggleID(second), toggleID(unpaid), unpaid, second} {
		assertOutcomes(t, chain.CommitOperations(canceled), protocol.OutcomeDuplicate)
	}
}

func TestChainsOfVersion2ContinueInVersion3(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4))
	expired, paid, unfunded := newTransfer(1, 1, 2, 5), newTransfer(2, 1, 2, 5), newTransfer(3, 1, 2, openingBalance+1)
	chain.CommitOperations(newMarker(expired), paid, unfunded)
	activateVersion3(t, chain)
	diff := chain.CommitOperations(newMarker(followPosition(expired, 0)), followPosition(newTransfer(3, 1, 2, 5), 2), expired, paid)
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeDuplicate, protocol.OutcomeDuplicate)
	assertOutcomes(t, chain.CommitOperations(followPosition(expired, diff.FirstPosition)), protocol.OutcomeApplied)

	// The ledger does not know the kind of the entry that this marker replaces, so that ID must stay consumed.
	assertOutcomes(t, chain.CommitOperations(newMarker(followPosition(toggleID(paid), 1)), paid), protocol.OutcomeApplied, protocol.OutcomeDuplicate)
	timing := chain.Network.Timing
	for number := uint64(10); !chain.State.GetHead().IgnoresMarkerKeys(timing); number++ {
		require.Less(t, number, uint64(40), "blocks until the entries of version 2 have left the window")
		chain.CommitBlock(timing.CountSlots(timing.DuplicateWindowMs) / 24)
		chain.CommitOperations(newTransfer(number, 3, 2, 1))
	}
	late := newTransfer(4, 1, 2, 5)
	assertOutcomes(t, chain.CommitOperations(newMarker(toggleID(late)), late), protocol.OutcomeApplied, protocol.OutcomeApplied)
}

func TestIdentityKeyWritesOnlyProvenIDsInVersion3(t *testing.T) {
	chain := newVersion3Chain(t)
	future := newTransfer(9, 1, 2, 5)
	plainRevocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: 1, Creditor: 1, ID: future.ID}
	ownID := protocol.Operation{Kind: protocol.KindExpiryMarker, Member: 1, Creditor: 1, ID: future.ID}
	for _, operation := range []protocol.Operation{newMarker(future), ownID, plainRevocation, toggleID(plainRevocation)} {
		assertOutcomes(t, commitAsIdentity(chain, operation), protocol.OutcomeUnauthorized)
	}
	for _, purpose := range []string{"identity", "administration"} {
		forged := chain.SignBatchWith(protocoltest.GetSigner(1, purpose), getHeadReference(chain), newExpiredTransfer(9))
		assertOutcomes(t, chain.CommitBlock(1, signProvenMarkers(t, chain, forged, 0)), protocol.OutcomeUnauthorized)
	}
	source := chain.SignBatch(newExpiredTransfer(1), newExpiredTransfer(2), future, newExpiredTransfer(3))
	assertOutcomes(t, chain.CommitBlock(1, signProvenMarkers(t, chain, source, 0, 2)), protocol.OutcomeApplied, protocol.OutcomeUnauthorized)
	assertOutcomes(t, commitAsIdentity(chain, protocol.BuildTokenRevocation(&chain.Network.Configuration, 1, future.ID, 0)), protocol.OutcomeApplied)
	assertOutcomes(t, chain.CommitOperations(future), protocol.OutcomeApplied)

	commitEpochChange(t, chain, governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, newID(50), 0))
	assertOutcomes(t, chain.CommitBlock(1, signProvenMarkers(t, chain, source, 3)), protocol.OutcomeApplied)
	unexpired := chain.SignBatch(newTransfer(5, 1, 2, 5)).Operations[0]
	assertOutcomes(t, commitAsIdentity(chain, newMarker(newExpiredTransfer(4)), *unexpired.BuildExpiryMarker(0, true)), protocol.OutcomeApplied, protocol.OutcomeUnauthorized)
}

func TestSuspendedMemberWritesOnlyMarkersInVersion3(t *testing.T) {
	transfer := newTransfer(1, 4, 2, 5)
	revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: 4, Creditor: 4, ID: newID(3)}
	for chain, expected := range map[*chaintest.Chain]protocol.Outcome{
		chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4)): protocol.OutcomeUnauthorized, newVersion3Chain(t): protocol.OutcomeApplied,
	} {
		commitEpochChange(t, chain, newVotes(10, governance.Change{Suspend: []string{"member-004"}})...)
		assertOutcomes(t, chain.CommitOperations(newMarker(transfer), newTransfer(2, 4, 2, 5), revocation), expected, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized)
		commitEpochChange(t, chain, newVotes(11, governance.Change{Remove: []string{"member-004"}})...)
		assertOutcomes(t, chain.CommitOperations(newMarker(newTransfer(4, 4, 2, 5))), protocol.OutcomeUnauthorized)
	}
}

func TestVersion3RejectsALabelThatNoReturnCouldHold(t *testing.T) {
	const overheadBytes = 3
	newLabeled := func(number uint64, sizeBytes int) protocol.Operation {
		transfer := newTransfer(number, 1, 2, 5)
		transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionLabel, make([]byte, sizeBytes-overheadBytes))
		return transfer
	}
	operations := []protocol.Operation{newLabeled(1, protocol.MaxUnusedExtensionBytes), newLabeled(2, protocol.MaxUnusedExtensionBytes+1), newMarker(newLabeled(3, protocol.MaxUnusedExtensionBytes))}
	assertOutcomes(t, newVersion3Chain(t).CommitOperations(operations...), protocol.OutcomeApplied, protocol.OutcomeInvalidOperation, protocol.OutcomeApplied)
	assertOutcomes(t, newAcceptingChain(t).CommitOperations(operations[1]), protocol.OutcomeReserved)
}

// Signers vote on these hashes, so two builds that compute different ones cannot share an epoch.
func TestVersion3ExecutionMatchesGoldenHashes(t *testing.T) {
	chain := newVersion3Chain(t)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(1)), newTransfer(1, 1, 2, 5), newTransfer(2, 1, 3, openingBalance+1), newMarker(newTransfer(3, 1, 3, 5)))
	chain.CommitBlock(1, signProvenMarkers(t, chain, chain.SignBatch(newExpiredTransfer(4), newExpiredTransfer(5)), 1))
	commitAsIdentity(chain, protocol.BuildTokenRevocation(&chain.Network.Configuration, 1, newID(6), 0))
	chain.CommitOperations(toggleID(newTransfer(3, 1, 3, 5)))
	stalled := chain.CommitBlock(chain.Network.Timing.CountSlots(20_000))
	chain.AnchorSlot = chain.CommitBlock(1).Checkpoint.Slot + chain.Network.Timing.CountSlots(2000)
	last := chain.CommitBlock(chain.Network.Timing.CountSlots(2000) + 1)
	require.Equal(t, []int{0, 1, 8}, []int{len(stalled.Timeouts), len(last.Timeouts), int(last.Checkpoint.LedgerSize)})
	require.Equal(t, []string{
		"f6f2b7bfae415aa928fad93b983b769e490ab9a46e9bb6255423063e51d50d55",
		"8c3a67a2b4303a75034ef7f17472fabf09c6cb898f0dff5406bd98ab15b7c4e3",
		"50f9fa7514d9d10e7fe20eae9ed373f5ab71c08c0f0b64d89f713ed366e11ab3",
	}, []string{last.Checkpoint.LogRoot.String(), last.Checkpoint.StateHash.String(), last.Checkpoint.RosterHash.String()})
}
