package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// countOutcomes commits the operations numbered firstNumber and up in one block, and counts those with the outcome.
func countOutcomes(chain *chaintest.Chain, outcome protocol.Outcome, firstNumber, operationCount uint64, build func(number uint64) protocol.Operation) int {
	var operations []protocol.Operation
	for offset := range operationCount {
		operations = append(operations, build(firstNumber+offset))
	}
	outcomes := slices.Clone(chain.CommitBlock(1, chain.SignBatch(operations...)).Outcomes)
	return len(slices.DeleteFunc(outcomes, func(actual protocol.Outcome) bool { return actual != outcome }))
}

func TestEmptyEntryBucketKeepsTheIDAndRefills(t *testing.T) {
	chain := newAcceptingChain(t)
	reserved := slices.Collect(chain.CommitOperations(newTransfer(1, 1, 2, 5)).GetEntries())[0]
	head, original := chain.State.GetHead(), protocol.NewOriginal(reserved.Operation, reserved.Position)
	head.SetEntryAllowance(2, 1, chain.Network.GetSlotTimeMs(head.Checkpoint.Slot+1))
	diff := chain.CommitOperations(newTransfer(1, 2, 3, 1), newTransfer(1, 2, 3, 1), newTransfer(10, 2, 3, 1), newTransfer(10, 3, 1, 1),
		protocoltest.NewLinked(2, protocol.KindAcceptance, original, nil), protocoltest.NewLinked(3, protocol.KindAcceptance, original, nil))
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeDuplicate, protocol.OutcomeEntryQuotaExceeded, protocol.OutcomeApplied,
		protocol.OutcomeApplied, protocol.OutcomeEntryQuotaExceeded)
	expectedBytes := 0
	for _, index := range []int{1, 2, 5} {
		expectedBytes += len(diff.Blocks[0].Batches[index].Operations[0].AppendTo(nil))
	}
	if actual := maps.Collect(diff.IterateUnpositionedBytes()); actual[0] != expectedBytes {
		t.Errorf("bytes without a position are %v, expected %d of producer 0", actual, expectedBytes)
	}
	// One slot of 200 ms refills 400 entries at the default weight.
	if actual := countOutcomes(chain, protocol.OutcomeApplied, 10, 500, func(number uint64) protocol.Operation { return newTransfer(number, 2, 3, 1) }); actual != 400 {
		t.Errorf("%d transfers applied after one slot, expected 400", actual)
	}
	head = chain.State.GetHead()
	head.SetEntryAllowance(2, 0, chain.Network.GetSlotTimeMs(head.Checkpoint.Slot+1))
	assertOutcomes(t, chain.CommitOperations(newTransfer(10, 2, 3, 1), governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(2, newID(4), 0)),
		protocol.OutcomeDuplicate, protocol.OutcomeApplied)
}

// An account costs 25 bytes, so the pool holds 400 and guarantees 20 to each of five members.
// A member stops at a third of the sum of its guarantee and the free space, which starts at 300.
func TestEachMemberTakesAThirdOfTheRemainingAccountPool(t *testing.T) {
	ledger.SetPoolCapacity(t, 10_000)
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4))
	for member, expected := range []int{107, 78, 59, 46, 37} {
		actual := countOutcomes(chain, protocol.OutcomeApplied, 100_000, 400, func(number uint64) protocol.Operation {
			return newOpening(number, protocol.MemberIndex(member), fmt.Sprint(number), protocoltest.EUR)
		})
		if actual != expected {
			t.Errorf("member %d opened %d accounts, expected %d", member, actual, expected)
		}
	}
}

func TestTimeoutsRefundTheReservationPool(t *testing.T) {
	ledger.SetPoolCapacity(t, 400*256)
	chain := newAcceptingChain(t)
	for _, firstNumber := range []uint64{1000, 2000} {
		if actual := countOutcomes(chain, protocol.OutcomeMemoryQuotaExceeded, firstNumber, 200, func(number uint64) protocol.Operation { return newTransfer(number, 1, 2, 1) }); actual != 164 {
			t.Errorf("%d of 200 reservations are rejected, expected 164", actual)
		}
		chain.CommitBlock(10)
		assertBalance(t, chain, 1, "usd", openingBalance)
	}
}
