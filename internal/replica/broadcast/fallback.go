package broadcast

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// baseTimeout and timeoutPerKilobyte allow for a hop within the region and for its senders' upload.
	baseTimeout        = 100 * time.Millisecond
	timeoutPerKilobyte = 100 * time.Microsecond
	// maxRoundTripTime caps a measurement, which the measured peer can inflate.
	maxRoundTripTime = time.Second
)

// restartTimerLocked schedules the next fallback of an incomplete block, counted from its latest
// progress: a relay first requests a repair, and any node finally announces the header.
func (b *Broadcaster) restartTimerLocked(state *producerState, record *blockRecord) {
	roundTrip, _ := b.config.Peers.GetRoundTripTime(record.id.producer)
	roundTrip = min(roundTrip, maxRoundTripTime)
	var timeout time.Duration
	if record.commitment == nil {
		timeout = computeTransferTimeout(int(record.header.BodySizeBytes), roundTrip)
	} else {
		timeout = computeTransferTimeout(record.commitment.SizeBytes, roundTrip)
		switch {
		case !record.isRepairDue:
			timeout += roundTrip // The repair that this node requested.
		case len(record.relayedIndexes) == 0:
			timeout += timeout + roundTrip // The relays' timeout, then their repair.
		}
	}
	if timeout += time.Duration(b.queueDelay.Load()); record.timer == nil {
		record.timer = b.config.StartTimer(timeout, func() { b.handleTimeout(state, record) })
	} else {
		record.timer.Reset(timeout)
	}
}

func computeTransferTimeout(sizeBytes int, roundTrip time.Duration) time.Duration {
	return baseTimeout + roundTrip/2 + time.Duration(sizeBytes>>10)*timeoutPerKilobyte
}

func (b *Broadcaster) handleTimeout(state *producerState, record *blockRecord) {
	state.mutex.Lock()
	if record.isFinished || record.isAnnounced {
		state.mutex.Unlock()
		return
	}
	if record.isRepairDue && len(record.relayedIndexes) > 0 {
		record.isRepairDue = false
		index, isSelected := record.selectRepairIndexLocked()
		b.restartTimerLocked(state, record)
		state.mutex.Unlock()
		if isSelected {
			b.metrics.repairRequests.Inc()
			b.config.Send(protocol.NewEnvelope(record.id.producer, &RepairRequest{Block: record.id.hash, Index: index}))
		}
		return
	}
	header, source := record.header, record.id.producer
	if len(record.sources) > 0 {
		// The members of a region spread their pulls over the sources.
		source = record.sources[int(b.config.Self)%len(record.sources)]
	}
	record.isAnnounced = header != nil
	state.mutex.Unlock()
	if header != nil && b.verifyHeader(record, header) == nil {
		b.metrics.announcedBlocks.Inc()
		b.config.Announce(source, header)
	}
}

// selectRepairIndexLocked returns the shard that this relay requests. The relays of a region hold
// the same shards, so they agree without messages: the i-th of them requests the i-th missing shard
// from the end, until the requests cover the deficit twice.
func (r *blockRecord) selectRepairIndexLocked() (int, bool) {
	if r.shards == nil || r.slot.forwardCount == maxForwardCount {
		return 0, false
	}
	var heldIndexes, missingIndexes []int
	for index, shard := range r.shards {
		if shard != nil {
			heldIndexes = append(heldIndexes, index)
		} else {
			missingIndexes = append(missingIndexes, index)
		}
	}
	rank, deficit := slices.Index(heldIndexes, r.relayedIndexes[0]), r.commitment.DataShardCount-r.shardCount
	if rank < 0 || rank > 2*deficit {
		return 0, false
	}
	return missingIndexes[len(missingIndexes)-1-rank], true
}
