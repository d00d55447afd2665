package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnyNumberOfColludingMembersLeavesTheOthersTheirGuarantee(t *testing.T) {
	const memberCount, ibanSizeBytes = 400, 34
	for pool, itemSizeBytes := range map[memoryPool]int{reservationPool: reservationSizeBytes, accountPool: accountOverheadBytes + ibanSizeBytes} {
		guaranteedItemCount := int(pool.capacityBytes) / guaranteedShareDivisor / memberCount / itemSizeBytes
		require.GreaterOrEqual(t, slices.Min(fillPool(pool, memberCount, itemSizeBytes)), guaranteedItemCount, "items of table %d", pool.table)
	}
}
