package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

// The node and the two Byzantine signers of 7 are a minute behind, so they agree that an old checkpoint is new.
func TestBarrierNeedsAQuorumOfSignersAndNoCorrectClock(t *testing.T) {
	for name, self := range map[string]protocol.MemberIndex{"signer": 6, "plain member": 7} {
		t.Run(name, func(t *testing.T) {
			offsets := []time.Duration{-time.Minute, -time.Minute, 0, 0, 0, 0, 0, 0, -time.Minute}
			offsets[self] = -time.Minute
			cluster := newCluster(t, 7, offsets...)
			node := cluster.nodes[self]
			var samples []clock.Sample
			for index, peer := range cluster.nodes {
				offset := peer.GetReportedTime().Sub(node.GetReferenceTime())
				samples = append(samples, clock.Sample{Member: protocol.MemberIndex(index), Offset: offset, MaxError: 500 * time.Millisecond})
			}
			countMissing := func(samples []clock.Sample, slotOffset time.Duration) int {
				return node.CountMissingBarrierSigners(cluster.network.GetPeerEpoch(), self, samples, node.GetReferenceTime(), cluster.getTrueTime().Add(slotOffset))
			}
			require.Positive(t, countMissing(samples, -30*time.Second), "a checkpoint that is new only by the wrong clocks")
			require.Positive(t, countMissing(samples, clock.Tolerance+400*time.Millisecond), "a checkpoint within the samples' error")
			require.Positive(t, countMissing(samples[:3], time.Hour), "fewer signers than a quorum")
			require.Zero(t, countMissing(samples, 2*time.Second))
			samples[0].Offset, samples[1].Offset = year, year
			require.Zero(t, countMissing(samples, 2*time.Second), "Byzantine signers that report a late time")
		})
	}
}
