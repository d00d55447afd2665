package outbox

import (
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An attempt is reported as expired only once its expiry marker is final. A node that has lost its
// stored expiries thus still refuses to give that ID a default expiry. Only the debtor's node can sign
// the marker, so another node forwards the batch to it. See journal/expiry-markers.md.

const (
	// A batch is forwarded every forwardIntervalMs of ledger time, at most maxForwardCount times. Its
	// attempts then end with ErrUnconfirmedExpiry.
	forwardIntervalMs = 5000
	maxForwardCount   = 120
	// untilNextEpochMs is the deadline of a marker that the node's key has no authority to sign.
	untilNextEpochMs = math.MaxInt64
)

// requestMarkerLocked asks for the marker of passed, unless the last request can still succeed. It
// reports false once no request is left. Requests are not logged: after a restart, the attempt causes another.
func (s *Service) requestMarkerLocked(passed *record) bool {
	key, finalTimeMs := passed.operation.GetKey(), s.getFinalTimeMsLocked()
	switch {
	case passed.markerDeadlineMs >= finalTimeMs && passed.markerDeadlineMs != untilNextEpochMs:
	case key.Member == s.config.Self && !ledger.HasAuthority(s.final.Configuration, key.Member, s.getPaymentKeyLocked(), protocol.KindExpiryMarker):
		passed.markerDeadlineMs = untilNextEpochMs
	case key.Member == s.config.Self:
		passed.markerDeadlineMs = s.getLedgerTimesLocked().defaultExpiryMs
		s.unrouted = append(s.unrouted, logItem{operation: &protocol.Operation{
			Kind: protocol.KindExpiryMarker, Member: key.Member, Creditor: key.Member, ID: key.ToggleExpiryMarker().ID, ExpiresAtMs: passed.markerDeadlineMs,
		}})
	case passed.forwardCount == maxForwardCount:
		return false
	default:
		passed.forwardCount++
		passed.markerDeadlineMs = finalTimeMs + forwardIntervalMs
		s.unforwarded[passed.batch.Digest] = passed.batch
	}
	return true
}

// handleMarkerLocked makes the next sweep check the attempt whose marker is final.
func (s *Service) handleMarkerLocked(marker *protocol.Operation) {
	if pending := s.records[marker.GetKey().ToggleExpiryMarker()]; pending != nil {
		pending.markerDeadlineMs, s.minExpiryMs = 0, 0
	}
}

// forwardBatches names a slot that has begun, so that a producer's queue discards the message.
func (s *Service) forwardBatches() {
	for _, batch := range s.unforwarded {
		slot := s.config.Network.GetSlotAt(s.config.GetTime())
		s.config.Send(protocol.NewEnvelope(batch.Member, &submission.BatchMessage{Slot: slot, Batches: []*protocol.Batch{batch}}))
	}
	clear(s.unforwarded)
}

// HandleBatches reports batches from a peer, whose signatures are verified. The service writes the
// markers of its member's expired attempts among them. It does not block.
func (s *Service) HandleBatches(batches []*protocol.Batch) {
	nowMs := s.config.GetTime().UnixMilli()
	isPassed := func(operation protocol.Operation) bool { return operation.ExpiresAtMs < nowMs }
	for _, batch := range batches {
		if batch.Member == s.config.Self && slices.ContainsFunc(batch.Operations, isPassed) {
			offerEvent(s, s.forwarded, batch)
		}
	}
}

// adoptForwardedLocked stores the passed attempts of the forwarded batches. It runs with the commit
// that follows their arrival, because the sender may have been one commit ahead.
func (s *Service) adoptForwardedLocked() {
	for range len(s.forwarded) {
		batch, head := <-s.forwarded, s.config.Store.GetHead()
		results, indexes, _ := s.classifyBatchLocked(batch, head)
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return !s.isPassedLocked(&batch.Operations[index]) })
		if len(indexes) > 0 && s.checkBatchLocked(batch, head, indexes, nil) == nil {
			s.storeBatchLocked(batch, indexes, results)
		}
	}
}
