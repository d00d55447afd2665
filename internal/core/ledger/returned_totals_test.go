package ledger_test

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// This test is expected to fail with a limit of 1. The known issue return-refused-for-good runs it.
func TestReturnIsAppliedBeyondTheLimitOfReturnedTotals(t *testing.T) {
	limit, err := strconv.Atoi(os.Getenv("LINDQVIST_RETURNED_TOTAL_LIMIT"))
	if err != nil {
		t.Skip("LINDQVIST_RETURNED_TOTAL_LIMIT is not a number")
	}
	ledger.SetMaxReturnedTotalCount(t, limit)
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4))
	entries := slices.Collect(chain.CommitOperations(newTransfer(1, 0, 2, 9), newTransfer(2, 0, 2, 9)).GetEntries())
	var leaves []protocol.Hash
	for _, entry := range entries {
		leaves = append(leaves, protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, entry.Slot))
	}
	newPartialReturn := func(number uint64, position int) protocol.Operation {
		entry := entries[position]
		proof := &protocol.EntryProof{Operation: *entry.Operation, Position: entry.Position, LeafSlot: entry.Slot, LedgerSize: 2, InclusionPath: computeAuditPath(leaves, position)}
		operation := protocoltest.NewLinked(number, protocol.KindReturn, protocol.NewOriginal(entry.Operation, entry.Position), proof)
		operation.Amount = 1
		return operation
	}
	assertOutcomes(t, chain.CommitOperations(newPartialReturn(10, 0), newPartialReturn(11, 1)), protocol.OutcomeApplied, protocol.OutcomeApplied)
	if outcome := slices.Collect(chain.CommitOperations(newPartialReturn(12, 0)).GetEntries())[0].Outcome; outcome != protocol.OutcomeApplied {
		t.Errorf("the second return has the outcome %v, expected %v", outcome, protocol.OutcomeApplied)
	}
}
