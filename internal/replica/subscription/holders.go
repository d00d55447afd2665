package subscription

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// holderCount is the source and the holders that send notices.
	holderCount = 3
	// For exclusionTime after its failure, a holder ranks below those of every region. Afterwards it is the last of its own.
	exclusionTime = 30 * time.Second
	// Regions whose round trips round to the same multiple of distanceResolution are equally near.
	distanceResolution = 50 * time.Millisecond
)

// selectHolders returns the best live holders for the subscriber self. failureTimes has each one's latest failure.
func selectHolders(now time.Time, epoch *protocol.Epoch, self protocol.MemberIndex, peers protocol.PeerView, failureTimes map[protocol.MemberIndex]time.Time) []protocol.MemberIndex {
	var holders []protocol.MemberIndex
	distances := map[string]time.Duration{epoch.Members[self].Region: 1}
	for _, node := range epoch.Holders {
		if roundTrip, isLive := peers.GetRoundTripTime(node); isLive && node != self {
			region := epoch.Members[node].Region
			distances[region] = min(cmp.Or(distances[region], time.Hour), distanceResolution+roundTrip.Round(distanceResolution))
			holders = append(holders, node)
		}
	}
	getRemainingExclusion := func(node protocol.MemberIndex) time.Duration {
		return max(0, failureTimes[node].Add(exclusionTime).Sub(now))
	}
	slices.SortFunc(holders, func(a, b protocol.MemberIndex) int {
		return cmp.Or(
			cmp.Compare(getRemainingExclusion(a), getRemainingExclusion(b)),
			cmp.Compare(distances[epoch.Members[a].Region], distances[epoch.Members[b].Region]),
			failureTimes[a].Compare(failureTimes[b]),
			cmp.Compare(computeRank(self, a), computeRank(self, b)))
	})
	return holders[:min(len(holders), holderCount)]
}
