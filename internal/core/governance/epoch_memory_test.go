package governance_test

import (
	"fmt"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestEpochsShareUnchangedMembers(t *testing.T) {
	const memberCount, epochCount = 400, 40
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(memberCount, 50, memberCount).Genesis)
	initialBytes := measureLiveHeap()
	for member := range protocol.MemberIndex(epochCount) {
		session := governance.NewSession(governance.State{}, network.GetCurrentEpoch().Configuration, network, 1)
		update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: fmt.Sprintf("192.0.2.1:%d", 1+member)}}
		require.NoError(t, session.ApplyAction(member, 0, update.Encode()))
		require.NoError(t, session.ApplyAction(epochCount+member, 1, governance.Action{Type: governance.ActionRevokePaymentKey}.Encode()))
		_, next := session.Finish()
		next.Members = append(next.Members, new(protocoltest.NewMember(memberCount+member)))
		network.AddEpoch(next)
	}
	epochSizeBytes, membersSizeBytes := (measureLiveHeap()-initialBytes)/epochCount, memberCount*int(unsafe.Sizeof(protocol.Member{}))
	t.Logf("an epoch retains %d bytes, and its members have %d", epochSizeBytes, membersSizeBytes)
	require.Less(t, epochSizeBytes, membersSizeBytes/4)
	for number := range uint32(epochCount + 1) {
		epoch, err := network.GetEpoch(number)
		require.NoError(t, err)
		require.Equal(t, epoch.Hash, epoch.ComputeHash(), "a later change modified epoch %d", number)
		for expectedIndex, member := range network.GetCurrentEpoch().Members {
			index, isFound := epoch.FindMember(member.Name)
			require.True(t, isFound == (expectedIndex < len(epoch.Members)) && (!isFound || int(index) == expectedIndex), "%s in epoch %d", member.Name, number)
		}
	}
}

func TestNullMemberIsInvalid(t *testing.T) {
	var configuration protocol.Configuration
	require.NoError(t, protocol.DecodeJSON([]byte(`{"members": [null]}`), &configuration))
	require.Error(t, configuration.ValidateMembers())
}
