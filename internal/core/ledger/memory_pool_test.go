package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// fillPool lets the first memberCount of 400 members take all that they can in turn, and returns the item count of each.
func fillPool(pool memoryPool, memberCount, itemSizeBytes int) []int {
	const stepItemCount = 50
	configuration := &protocol.Configuration{Members: slices.Repeat(protocol.NewMemberList(protocoltest.NewMember(0)), 400)}
	e := execution{layer: &layer{Diff: &Diff{Summary: &Summary{Configuration: configuration}}}}
	itemCounts := make([]int, memberCount)
	for member := range itemCounts {
		for e.chargeMemory(pool, protocol.MemberIndex(member), stepItemCount*itemSizeBytes) {
			itemCounts[member] += stepItemCount
		}
	}
	return itemCounts
}

func TestTenColludingMembersLeaveRoomForAPayrollFile(t *testing.T) {
	const colluderCount, payrollRowCount, ibanSizeBytes = 10, 20_000, 34
	for pool, itemSizeBytes := range map[memoryPool]int{reservationPool: reservationSizeBytes, accountPool: accountOverheadBytes + ibanSizeBytes} {
		itemCounts := fillPool(pool, 134, itemSizeBytes)
		t.Logf("table %d: %d items alone, %d after 10 members, %d after 20, %d after 133", pool.table, itemCounts[0], itemCounts[10], itemCounts[20], itemCounts[133])
		require.GreaterOrEqual(t, itemCounts[colluderCount], payrollRowCount)
	}
}

func TestTwentyColludingMembersStillLeaveNoRoomForAPayrollFile(t *testing.T) {
	const colluderCount, payrollRowCount = 20, 20_000
	testtier.RequireKnownIssue(t, "colluders-exhaust-pools", fillPool(reservationPool, colluderCount+1, reservationSizeBytes)[colluderCount] < payrollRowCount)
}
