package catchup

import (
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that is late because links are full is requested by everyone, and each response makes the next block later still.
// So responses get only a share of the uplink (journal/decisions/network/full-links.md).
const (
	// These are the uplink's time per second for all peers, and the reserve for those that ask for little.
	uplinkSharedTime  = 250 * time.Millisecond
	uplinkReserveTime = 100 * time.Millisecond
	// maxTransitCount bounds uplinkBudget.transitEnds. Further responses are not recorded.
	maxTransitCount = 4096
	// minTransitTime covers the way of a response and of a repeated request within a region.
	minTransitTime = 100 * time.Millisecond
)

// uplinkBudget limits the responses by the time for which they occupy the uplink. Its unit is the microsecond.
type uplinkBudget struct {
	// recent and bulk are separate, so that a node that catches up takes nothing from the repairs of live blocks.
	recent, bulk fairBudget
	// transitEnds holds until when a response is probably still queued or on its way.
	transitEnds map[servedBlock]time.Time
	prunedAt    time.Time
}

type servedBlock struct {
	peer protocol.MemberIndex
	hash protocol.Hash
}

func newUplinkBudget() uplinkBudget {
	return uplinkBudget{
		recent:      newFairBudget(int(uplinkSharedTime.Microseconds()), int(uplinkReserveTime.Microseconds())),
		bulk:        newFairBudget(int(uplinkSharedTime.Microseconds()), int(uplinkReserveTime.Microseconds())),
		transitEnds: map[servedBlock]time.Time{},
	}
}

func (b *uplinkBudget) trySpend(now time.Time, peer protocol.MemberIndex, isBulk bool, sizeBytes int, uplink protocol.Uplink) bool {
	budget := &b.recent
	if isBulk {
		budget = &b.bulk
	}
	return sizeBytes <= minResponseCostBytes || budget.trySpend(now, peer, int(uplink.GetUploadTime(sizeBytes).Microseconds()))
}

func (b *uplinkBudget) isInTransit(now time.Time, peer protocol.MemberIndex, hash protocol.Hash) bool {
	return now.Before(b.transitEnds[servedBlock{peer, hash}])
}

func (b *uplinkBudget) recordResponse(now time.Time, peer protocol.MemberIndex, hash protocol.Hash, sizeBytes int, uplink protocol.Uplink) {
	if now.Sub(b.prunedAt).Abs() > time.Second {
		maps.DeleteFunc(b.transitEnds, func(_ servedBlock, endTime time.Time) bool { return endTime.Before(now) })
		b.prunedAt = now
	}
	if uploadTime := uplink.GetUploadTime(sizeBytes); uploadTime > 0 && len(b.transitEnds) < maxTransitCount {
		b.transitEnds[servedBlock{peer, hash}] = now.Add(minTransitTime + uplink.Lateness + uploadTime*(time.Second/uplinkSharedTime))
	}
}
