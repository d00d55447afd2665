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

// provingChain keeps the entries of a chain, so that it can prove them.
type provingChain struct {
	*chaintest.Chain
	entries    []ledger.Entry
	leaves     []protocol.Hash
	lastNumber uint64
}

func newProvingChain(t *testing.T, fixture *protocoltest.Fixture) *provingChain {
	return &provingChain{Chain: chaintest.NewChain(t, fixture), lastNumber: 1000}
}

func (c *provingChain) commitOperations(operations ...protocol.Operation) *ledger.Diff {
	diff := c.CommitOperations(operations...)
	c.Network.AddEpoch(diff.Configuration)
	for entry := range diff.GetEntries() {
		c.entries = append(c.entries, entry)
		c.leaves = append(c.leaves, protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, entry.Slot))
	}
	return diff
}

func (c *provingChain) newLinked(kind protocol.OperationKind, position int) protocol.Operation {
	entry := c.entries[position]
	original, _ := entry.Operation.GetOriginal(entry.Position)
	c.lastNumber++
	return protocoltest.NewLinked(c.lastNumber, kind, original, &protocol.EntryProof{
		Operation: *entry.Operation, Position: entry.Position, LeafSlot: entry.Slot,
		LedgerSize: uint64(len(c.leaves)), InclusionPath: computeAuditPath(c.leaves, position),
	})
}

// newReturn returns a return as a node at the head signs it.
func (c *provingChain) newReturn(position int, amount, returnedTotal uint64, origin byte) protocol.Operation {
	operation := c.newLinked(protocol.KindReturn, position)
	operation.Amount = amount
	operation.SetFingerprint(protocol.Fingerprint{Origin: protocol.Origin{origin}, CheckedSlot: c.State.GetHead().Checkpoint.Slot})
	operation.SetReturnedTotal(returnedTotal)
	return operation
}

func TestReturnIsAppliedBeyondTheLimitOfReturnedTotals(t *testing.T) {
	ledger.SetMaxReturnedTotalCount(t, 1)
	chain := newProvingChain(t, protocoltest.NewFixture(5, 4, 4))
	chain.commitOperations(newTransfer(1, 0, 2, 9), newTransfer(2, 0, 2, 9))
	diff := chain.commitOperations(chain.newReturn(0, 1, 0, 0), chain.newReturn(1, 1, 0, 0), chain.newReturn(0, 9, 0, 0))
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeOutdatedFingerprint)
	require.False(t, diff.Records.HasReturnedAmount(2, 0))

	assertOutcomes(t, chain.commitOperations(chain.newReturn(0, 9, 1, 0), chain.newReturn(0, 1, 1<<64-1, 0), chain.newLinked(protocol.KindReturn, 0)),
		protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeOriginalTooOld)
	assertOutcomes(t, chain.commitOperations(chain.newReturn(0, 5, 1, 0), chain.newReturn(0, 5, 1, 0)), protocol.OutcomeApplied, protocol.OutcomeOutdatedFingerprint)
	assertOutcomes(t, chain.commitOperations(chain.newReturn(0, 3, 6, 0)), protocol.OutcomeApplied)
	// A retained total overrides the stated one.
	assertOutcomes(t, chain.commitOperations(chain.newReturn(1, 9, 0, 0), chain.newReturn(1, 8, 9, 0)), protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeApplied)
}

func TestConcurrentReturnsOfDifferentOriginsPayOnce(t *testing.T) {
	chain := newProvingChain(t, protocoltest.NewFixture(5, 4, 4))
	chain.commitOperations(newTransfer(1, 0, 2, 9), newTransfer(2, 0, 2, 9), newTransfer(3, 0, 2, 9))
	assertOutcomes(t, chain.commitOperations(chain.newReturn(0, 1, 0, 'a'), chain.newReturn(0, 1, 0, 'b'), chain.newReturn(0, 1, 0, 0)),
		protocol.OutcomeApplied, protocol.OutcomeDuplicatePayment, protocol.OutcomeDuplicatePayment)
	assertOutcomes(t, chain.commitOperations(chain.newReturn(1, 1, 0, 0), chain.newReturn(1, 1, 0, 0), chain.newReturn(1, 1, 0, 'a')),
		protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeDuplicatePayment)
	clientSigned := chain.newLinked(protocol.KindReturn, 2)
	clientSigned.Amount = 1
	assertOutcomes(t, chain.commitOperations(clientSigned, chain.newReturn(2, 1, 0, 'a')), protocol.OutcomeApplied, protocol.OutcomeDuplicatePayment)
}

func TestTransferWithTheLargestLabelOfVersion2CanBeRecalledAndReturned(t *testing.T) {
	chain, transfer := newProvingChain(t, protocoltest.NewVersion2Fixture(5, 4, 4)), newTransfer(1, 0, 2, 9)
	transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionLabel, make([]byte, 12<<10-3))
	assertOutcomes(t, chain.commitOperations(transfer), protocol.OutcomeApplied)
	for _, version := range []uint32{protocol.Version3, protocol.Version4} {
		require.False(t, chain.SignBatch(chain.newLinked(protocol.KindReturn, 0)).IsValidIn(chain.State.GetHead().Configuration))
		change := governance.Change{ProtocolVersion: version}
		operations := newVotes(uint64(100+version), change)
		for member := range protocol.MemberIndex(4) {
			operations = append(operations, governance.Action{Type: governance.ActionReady, Change: &change}.BuildOperation(member, newID(uint64(200+version)), 0))
		}
		require.Equal(t, version, chain.commitOperations(operations...).Configuration.ProtocolVersion)
	}
	assertOutcomes(t, chain.commitOperations(chain.newLinked(protocol.KindRecall, 0)), protocol.OutcomeApplied)
	assertOutcomes(t, chain.commitOperations(chain.newLinked(protocol.KindRecallRefusal, len(chain.entries)-1)), protocol.OutcomeApplied)
	returned := chain.newReturn(0, 9, 0, 0)
	require.NoError(t, chain.SignBatch(returned).CheckUnusedExtensions())
	assertOutcomes(t, chain.commitOperations(returned), protocol.OutcomeApplied)
}
