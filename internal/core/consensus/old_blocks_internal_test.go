package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// mixedReleasePeers lists the members that run release 0.4.0, and those without a connection.
type mixedReleasePeers struct{ released, down []protocol.MemberIndex }

func (p mixedReleasePeers) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, !slices.Contains(p.down, member)
}

func (p mixedReleasePeers) GetCapabilities(member protocol.MemberIndex) (protocol.Capabilities, bool) {
	if slices.Contains(p.released, member) {
		return protocol.NewCapabilities(protocol.LatestVersion), true
	}
	return protocol.NewCapabilities(protocol.LatestVersion, finality.TypeStallNotice), true
}

func TestOldBlockLimitIsLiftedOnlyIfTheQuorumNeedsAnEarlierRelease(t *testing.T) {
	type members = []protocol.MemberIndex
	network, anchorBlock := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), &dag.Block{}
	for name, test := range map[string]struct {
		peers         mixedReleasePeers
		expectedBytes uint64
	}{
		"one release":                        {mixedReleasePeers{}, maxOldBytes},
		"one release without a quorum":       {mixedReleasePeers{down: members{2, 3}}, maxOldBytes},
		"a third claims the earlier release": {mixedReleasePeers{released: members{1}}, maxOldBytes},
		"half run the earlier release":       {mixedReleasePeers{released: members{1, 2}}, math.MaxUint64},
		"an exact quorum includes it":        {mixedReleasePeers{released: members{1}, down: members{2}}, math.MaxUint64},
	} {
		limit := newOldBlockLimit(&Config{Network: network, Peers: test.peers}, network.GetCurrentEpoch(), anchorBlock)
		require.Equal(t, test.expectedBytes, limit.remainingBytes[anchorBlock], name)
	}
}

func TestOldBlockLimitFollowsTheSignersThatFailAfterTheAnchor(t *testing.T) {
	network, anchorBlock := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), &dag.Block{}
	peers := mixedReleasePeers{released: []protocol.MemberIndex{1}}
	config, chain := &Config{Network: network, Peers: peers}, selectedChain{final: anchorBlock}
	chain.epoch, chain.anchorBlock, chain.oldBlocks = network.GetCurrentEpoch(), anchorBlock, newOldBlockLimit(config, network.GetCurrentEpoch(), anchorBlock)
	chain.recordExcludedBlock(config, &dag.Block{Producer: 1, Slot: 1})
	require.EqualValues(t, maxOldBytes, chain.oldBlocks.remainingBytes[anchorBlock])
	peers.down = []protocol.MemberIndex{2}
	config.Peers = peers
	chain.recordExcludedBlock(config, &dag.Block{Producer: 1, Slot: 2})
	require.Equal(t, uint64(math.MaxUint64), chain.oldBlocks.remainingBytes[anchorBlock])
}
