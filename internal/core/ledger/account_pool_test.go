package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newPoolExecution(poolMiB int) *execution {
	configuration := &protocol.Configuration{
		Members: slices.Repeat(protocol.NewMemberList(protocoltest.NewMember(0)), 400), Parameters: protocol.Parameters{AccountPoolMiB: poolMiB},
	}
	return &execution{layer: &layer{Diff: &Diff{Summary: &Summary{Configuration: configuration}}}}
}

// Member 0 opens a quarter of the accounts, for as long as it can.
func TestGovernedAccountPoolHolds100MillionAccounts(t *testing.T) {
	const stepAccountCount, nameSizeBytes = 1000, 12
	countAccounts := func(poolMiB int) (accountCount int) {
		e := newPoolExecution(poolMiB)
		for step, rejectionCount := 0, 0; rejectionCount < 1000; step++ {
			member := protocol.MemberIndex(min(step%4, 1) * (1 + step%399))
			if rejectionCount++; e.chargeMemory(e.layer.getAccountPool(), member, stepAccountCount*(accountOverheadBytes+nameSizeBytes)) {
				accountCount, rejectionCount = accountCount+stepAccountCount, 0
			}
		}
		return accountCount
	}
	require.InDelta(t, 17e6, countAccounts(0), 1e6)
	require.Greater(t, countAccounts(protocol.MaxAccountPoolMiB), 130_000_000)
}

func TestAccountPoolUsagePredictsTheFirstRejection(t *testing.T) {
	const stepSizeBytes = 10_000
	e := newPoolExecution(64)
	require.True(t, e.chargeMemory(e.layer.getAccountPool(), 1, 5<<20))
	expectedBytes := e.layer.GetAccountPoolUsage(0).MemberLimitBytes
	for e.chargeMemory(e.layer.getAccountPool(), 0, stepSizeBytes) {
		require.InDelta(t, expectedBytes, e.layer.GetAccountPoolUsage(0).MemberLimitBytes, 1)
	}
	usage := e.layer.GetAccountPoolUsage(0)
	require.InDelta(t, expectedBytes, usage.MemberUsedBytes, stepSizeBytes)
	require.Equal(t, int64(64<<20), usage.CapacityBytes)
	require.Equal(t, usage.MemberUsedBytes+5<<20, usage.UsedBytes)
}
