package memberprobe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// occasionalPeer is connected only for the sample after a dial.
type occasionalPeer struct{ isRunning, isConnected bool }

func (p *occasionalPeer) DialMember(protocol.MemberIndex) { p.isConnected = p.isRunning }

func (p *occasionalPeer) GetState(protocol.MemberIndex) (isConnected, isExpected bool) {
	isConnected, p.isConnected = p.isConnected, false
	return isConnected, false
}

func TestProbesDetectTheLossAndReturnOfAnUnconnectedMember(t *testing.T) {
	var tracker Tracker
	for _, isRunning := range []bool{true, false, true} {
		peer := &occasionalPeer{isRunning: isRunning}
		for range resultLifetimeSamples + probeSpacingSamples + probeTimeoutSamples {
			tracker.SampleMembers([]protocol.MemberIndex{7}, peer)
		}
		isReachable, isKnown := tracker.GetReachability(7)
		require.True(t, isKnown)
		require.Equal(t, isRunning, isReachable)
	}
}
