package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// The bodies of the next admitted segments download while earlier ones execute. Only headers
	// are held for the segments after those, so memory does not depend on the distance to catch up.
	maxAdmittedBytes  = 64 << 20
	maxQueuedBytes    = 256 << 20
	headerCostBytes   = 16 << 10 // What a block counts toward these limits beyond its body.
	idlePollInterval  = 500 * time.Millisecond
	retryPollInterval = 20 * time.Millisecond
)

type queuedSegment struct {
	Segment
	costBytes int
	supplier  protocol.MemberIndex
}

// history is the queue of finalized segments that this node has not executed.
type history struct {
	segments      []queuedSegment
	admittedCount int // The leading segments whose headers are in the pool.
	isQueued      map[protocol.Hash]bool
	finalSlot     protocol.Slot
	request       request
	// source, if hasSource, is the last peer that supplied old history, and has not failed since. Every peer has the recent one.
	source    protocol.MemberIndex
	hasSource bool
	filtered  filteredHistory
	lost      lostEnvelopes
}

func (h *history) getLastSlot() protocol.Slot {
	if len(h.segments) == 0 {
		return h.finalSlot
	}
	return h.segments[len(h.segments)-1].Certificate.Checkpoint.Slot
}

func sumCostBytes(segments []queuedSegment) (costBytes int) {
	for _, segment := range segments {
		costBytes += segment.costBytes
	}
	return costBytes
}

// PollHistory asks a peer for finalized history if no request is in flight, and returns when to call
// it again. Few peers may hold an old range, so every second request goes to the one that last supplied some.
// The others go to random peers, so a slow or Byzantine one cannot set the pace.
func (f *Fetcher) PollHistory(now time.Time) time.Time {
	f.updateHistoryAge(now)
	return slices.MinFunc([]time.Time{f.requestSegments(now), f.requestFilteredHistory(now), f.searchEnvelopes(now)}, time.Time.Compare)
}

func (f *Fetcher) updateHistoryAge(now time.Time) {
	f.peers.needsPrunableHistory = now.Sub(f.Network.GetSlotTime(f.history.finalSlot)).Milliseconds() > f.Network.Timing.MergeDepthMs
}

func (f *Fetcher) requestSegments(now time.Time) time.Time {
	segments, state := f.history.segments, &f.history.request
	if len(segments) > 0 && (segments[len(segments)-1].Certificate.Checkpoint.EndsEpoch() || sumCostBytes(segments) >= maxQueuedBytes) {
		return now.Add(idlePollInterval)
	}
	if !now.Before(state.dueAt) {
		h := &f.history
		peer := h.source
		if !h.hasSource || state.peer == h.source {
			h.hasSource = h.hasSource && !state.isInFlight // Its request has timed out.
			peer = f.peers.chooseLive(f.Network.GetPeerEpoch().Peers)
		}
		f.startRequest(now, state, peer, assumedHistorySizeBytes)
		f.outgoing = append(f.outgoing, protocol.NewEnvelope(peer, &HistoryRequest{AfterSlot: f.history.getLastSlot()}))
	}
	return state.dueAt
}

// handleHistory accepts a late response too: its content is authenticated, and a slow network must
// not starve the node.
func (f *Fetcher) handleHistory(now time.Time, from protocol.MemberIndex, segments []Segment) {
	previousSlot := f.history.getLastSlot()
	for _, segment := range segments {
		if segment.Certificate.Checkpoint.Slot <= f.history.getLastSlot() || sumCostBytes(f.history.segments) >= 2*maxQueuedBytes {
			continue
		}
		if !f.isSegmentComplete(segment) {
			f.statistics.RejectedHistoryCount++
			break
		}
		queued := queuedSegment{Segment: segment, supplier: from}
		for _, header := range segment.Headers {
			queued.costBytes += headerCostBytes + int(header.BodySizeBytes)
			f.history.isQueued[header.Hash] = true
		}
		f.history.segments = append(f.history.segments, queued)
		f.statistics.HistorySegmentCount++
	}
	if state := &f.history.request; state.isInFlight && state.peer == from {
		state.isInFlight, state.dueAt = false, now.Add(idlePollInterval)
		hasAdvanced := f.history.getLastSlot() > previousSlot
		if hasAdvanced || from == f.history.source {
			f.history.source, f.history.hasSource = from, hasAdvanced && now.Sub(f.Network.GetSlotTime(f.history.getLastSlot())) > protocol.MaxFinalityLag
		}
		// A node that is epochs behind can verify no live certificate, so isHistoryOnly may be false.
		if f.isHistoryOnly || hasAdvanced || f.history.hasSource || f.Network.IsBeforeProvenEpoch(f.epochNumber) {
			state.dueAt = now.Add(retryPollInterval)
		}
	}
	f.admitSegments(now)
}

// isSegmentComplete checks that the headers are in the certified block's past, and that they connect
// it to the blocks that are held or queued. The keys of an ended epoch certify nothing.
func (f *Fetcher) isSegmentComplete(segment Segment) bool {
	if segment.Certificate.Kind != protocol.VoteFinalize || segment.Certificate.View.Epoch < f.epochNumber {
		return false
	}
	isNeeded := map[protocol.Hash]bool{segment.Certificate.Checkpoint.Block: true}
	for _, header := range slices.Backward(segment.Headers) {
		if !isNeeded[header.Hash] {
			return false
		}
		delete(isNeeded, header.Hash)
		for _, parent := range header.Parents {
			isNeeded[parent] = true
		}
	}
	for hash := range isNeeded {
		if !f.history.isQueued[hash] && !f.Host.HasBlock(hash) {
			return false
		}
	}
	return true
}

func (f *Fetcher) admitSegments(now time.Time) {
	h := &f.history
	for h.admittedCount < len(h.segments) && sumCostBytes(h.segments[:h.admittedCount]) < maxAdmittedBytes {
		for _, header := range h.segments[h.admittedCount].Headers {
			if entry := f.requireBlock(now, header.Hash, &pendingBlock{isCertifiedAncestor: true, referenceSlot: header.Slot}); entry != nil {
				f.setHeader(now, entry, header)
			}
		}
		h.admittedCount++
	}
}

// GetHistoryRange returns the first and last finalizations of the queued history, or nil.
func (f *Fetcher) GetHistoryRange() (first, last *protocol.Certificate) {
	if segments := f.history.segments; len(segments) > 0 {
		return segments[0].Certificate, segments[len(segments)-1].Certificate
	}
	return nil, nil
}

// SetFinalSlot drops the history up to the node's new final block, and admits more.
func (f *Fetcher) SetFinalSlot(now time.Time, slot protocol.Slot) {
	h := &f.history
	for h.finalSlot = slot; len(h.segments) > 0 && h.segments[0].Certificate.Checkpoint.Slot <= slot; {
		for _, header := range h.segments[0].Headers {
			delete(h.isQueued, header.Hash)
		}
		h.segments, h.admittedCount = slices.Delete(h.segments, 0, 1), max(0, h.admittedCount-1)
	}
	f.updateHistoryAge(now)
	f.admitSegments(now)
}

// ResetHistory drops the queued history, because its next segment is too large to execute at once.
// Another peer then supplies the finalizations in between.
func (f *Fetcher) ResetHistory() {
	f.statistics.RejectedHistoryCount++
	f.history.dropSegments()
}

func (h *history) dropSegments() {
	h.segments, h.admittedCount = nil, 0
	clear(h.isQueued)
}
