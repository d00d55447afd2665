package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// requestBulk spreads old bodies over many peers, certified ones first and then oldest first.
// The charged peers take turns, or one could keep a producer's backfill budget from the blocks that others cite.
func (f *Fetcher) requestBulk(current *pass) {
	if len(current.bulk) == 0 {
		return
	}
	slices.SortFunc(current.bulk, func(a, b *pendingBlock) int {
		if a.isCertifiedAncestor != b.isCertifiedAncestor {
			if a.isCertifiedAncestor {
				return -1
			}
			return 1
		}
		return cmp.Or(f.getBackfillTurn(a).Compare(f.getBackfillTurn(b)), compareSlots(a, b))
	})
	peers := f.peers.listBulkPeers(current.now, f.isHistoryOnly)
	for _, entry := range current.bulk {
		peers = slices.DeleteFunc(peers, func(peer protocol.MemberIndex) bool {
			state := f.peers.getState(peer)
			return state.inFlightBytes >= maxPeerInFlightBytes
		})
		// A block that few peers hold is not among the nearest ones, so retries go to its sources.
		isFromSource := entry.request.attemptCount%3 == 2 && len(entry.sources) > 0
		// An unhedged request skips the holders: each Byzantine one would cost it a whole timeout.
		var next *holder
		if (entry.request.attemptCount > 0 && !f.isUnhedged(entry)) || f.mayBeRare(current.now, entry) {
			next = f.findBestHolder(current.now, entry)
		}
		if f.bulkInFlightBytes >= f.getBulkWindowBytes(current.now) || (len(peers) == 0 && !isFromSource && next == nil) {
			continue
		}
		costBytes := max(f.getResponseSizeBytes(entry.header), minBulkCostBytes)
		if !f.trySpendBackfill(current.now, entry) {
			continue
		}
		var peer protocol.MemberIndex
		switch {
		case next != nil:
			peer, next.isAsked = next.member, true
		case entry.request.attemptCount >= minAnyPeerAttemptCount && entry.request.attemptCount%anyPeerAttemptInterval == 0:
			peer = f.peers.chooseAnyPeer()
		case isFromSource:
			peer = f.peers.chooseForAttempt(entry.sources, entry.request.attemptCount/3)
		default:
			peer = slices.MinFunc(peers, f.peers.compareDeliveryTimes)
		}
		state := f.peers.getState(peer)
		state.inFlightBytes += costBytes
		f.bulkInFlightBytes += costBytes
		entry.request.bulkBytes = costBytes
		f.sendRequest(current, entry, requestKey{peer: peer, isCertifiedAncestor: entry.isCertifiedAncestor, isBulk: true}, assumedBytesPerSecond/2+state.inFlightBytes)
	}
}

func (f *Fetcher) getBackfillTurn(entry *pendingBlock) time.Time {
	if entry.isCertifiedAncestor {
		return time.Time{}
	}
	return f.peers.getState(entry.chargedPeer).backfilledAt
}

// trySpendBackfill reports whether entry may be downloaded. It charges the producer once per block, or
// peers that never respond would use up the budget for a branch that honest blocks wait for. If that budget is empty, the member whose
// block needs entry pays, so the slices that all honest producers merge do not wait for the budget of one Byzantine producer.
func (f *Fetcher) trySpendBackfill(now time.Time, entry *pendingBlock) bool {
	if entry.isCertifiedAncestor || entry.isBudgeted {
		return true
	}
	sizeBytes := int(entry.header.BodySizeBytes)
	if !f.mayBeRare(now, entry) {
		if f.requestDelay > 0 && f.bulkInFlightBytes >= minBulkWindowBytes {
			return false // A saturated node needs its link and its CPU for live blocks.
		}
		sizeBytes *= oldBranchCostFactor
	}
	budgetBytes := max(sizeBytes, minBulkCostBytes) * len(f.Network.GetCurrentEpoch().Producers) / backfillProducerCount
	entry.isBudgeted = f.backfillBudget.trySpend(now, entry.header.Producer, budgetBytes) || f.backfillBudget.trySpend(now, entry.chargedPeer, budgetBytes)
	if entry.isBudgeted {
		f.peers.getState(entry.chargedPeer).backfilledAt = now
	}
	return entry.isBudgeted
}
