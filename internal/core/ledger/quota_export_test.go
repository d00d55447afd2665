package ledger

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SetPoolCapacity gives both memory pools capacityBytes until test ends.
func SetPoolCapacity(test *testing.T, capacityBytes int64) {
	accounts, reservations := accountPool, reservationPool
	test.Cleanup(func() { accountPool, reservationPool = accounts, reservations })
	accountPool.capacityBytes, reservationPool.capacityBytes = capacityBytes, capacityBytes
}

// SetEntryAllowance modifies s as if member had used all but entryCount entries at timeMs.
func (s *Summary) SetEntryAllowance(member protocol.MemberIndex, entryCount, timeMs int64) {
	e := execution{layer: &layer{Diff: &Diff{Summary: s}}, timeMs: timeMs}
	*e.loadEntryBucket(member) = entryBucket{usedTokens: (entryBucketCapacity - entryCount) * tokensPerEntry, isCharged: true}
	e.storeEntryBuckets()
}
