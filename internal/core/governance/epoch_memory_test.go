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

func TestEpochOfAnUpdateRetainsLittleMoreThanItsMembers(t *testing.T) {
	const memberCount, epochCount = 400, 30
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(memberCount, 50, memberCount).Genesis)
	initialBytes := measureLiveHeap()
	for member := range protocol.MemberIndex(epochCount) {
		session := governance.NewSession(governance.State{}, network.GetCurrentEpoch().Configuration, network, 1)
		update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: fmt.Sprintf("192.0.2.1:%d", 1+member)}}
		require.NoError(t, session.ApplyAction(member, 0, update.Encode()))
		_, next := session.Finish()
		network.AddEpoch(next)
	}
	epochSizeBytes, membersSizeBytes := (measureLiveHeap()-initialBytes)/epochCount, memberCount*int(unsafe.Sizeof(protocol.Member{}))
	t.Logf("an epoch retains %d bytes, and its members have %d", epochSizeBytes, membersSizeBytes)
	require.Less(t, epochSizeBytes, membersSizeBytes*5/4)
	runtime.KeepAlive(network)
}
