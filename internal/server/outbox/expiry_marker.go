package outbox

import (
	"fmt"
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An attempt that the node signed is reported as expired only once its expiry marker is final. A node
// that has lost its stored expiries thus still refuses to give that ID a default expiry. See
// journal/expiry-markers.md.

// maxMarkerCheckpointAge defers markers while the node catches up or a backlog is finalized. Their
// expiry derives from the last checkpoint, so they would expire in transit.
const maxMarkerCheckpointAge = 30 * time.Second

// hasMarker reports whether the final ledger has the expiry marker of key.
func (s *Service) hasMarker(key protocol.OperationKey) (bool, error) {
	_, isFound, err := s.config.Store.FindEntry(key.ToggleExpiryMarker())
	if statestore.IsPruned(err) {
		return true, nil
	}
	return isFound, err
}

// checkNeverExpiredLocked refuses a default expiry for an ID that has a marker and no stored expiry.
// It does not answer expired, because the node may also have forgotten a later attempt that can apply.
func (s *Service) checkNeverExpiredLocked(key protocol.OperationKey) error {
	switch hasMarker, err := s.hasMarker(key); {
	case err != nil:
		s.stopLocked(err)
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	case hasMarker:
		return fmt.Errorf("%w: an earlier attempt with id %s expired, so a new attempt needs an explicit expires_at", ErrInvalidExpiry, key.ID)
	}
	return nil
}

// canSendMarkersLocked reports whether a marker that is signed now can execute.
func (s *Service) canSendMarkersLocked() bool {
	configuration, self := s.final.Configuration, s.config.Self
	key := protocol.SelectSigner(s.config.PaymentSigner, configuration.GetMemberKeys(self).Payment).GetPublicKey()
	return ledger.HasAuthority(configuration, self, key, protocol.KindExpiryMarker) &&
		s.config.GetTime().Sub(s.config.Network.GetSlotTime(s.final.Checkpoint.Slot)) <= maxMarkerCheckpointAge
}

// requireMarkerLocked reports whether the expiry of passed may be reported. If not, it queues or defers
// the marker. Markers are not logged: after a restart, the logged attempt causes another.
func (s *Service) requireMarkerLocked(passed *record, canSendMarkers bool) (bool, error) {
	if !passed.isNodeSigned || s.config.PaymentSigner == nil { // Without the key, no request gets a default expiry.
		return true, nil
	}
	key := passed.operation.GetKey()
	if hasMarker, err := s.hasMarker(key); hasMarker || err != nil {
		return hasMarker, err
	}
	if passed.markerExpiryMs >= s.config.Network.GetSlotTimeMs(s.final.Checkpoint.Slot) {
		return false, nil
	}
	if !canSendMarkers {
		passed.markerExpiryMs, s.hasDeferredMarkers = deferredMarkerExpiryMs, true
		return false, nil
	}
	passed.markerExpiryMs = s.getLedgerTimesLocked().defaultExpiryMs
	s.unsentMarkers = append(s.unsentMarkers, logItem{operation: &protocol.Operation{
		Kind: protocol.KindExpiryMarker, Member: key.Member, Creditor: key.Member, ID: key.ToggleExpiryMarker().ID, ExpiresAtMs: passed.markerExpiryMs,
	}})
	return false, nil
}

// deferredMarkerExpiryMs is the record.markerExpiryMs of a marker that waits for canSendMarkersLocked.
const deferredMarkerExpiryMs = math.MaxInt64

// handleMarkerLocked makes the next sweep check the attempt whose marker is final.
func (s *Service) handleMarkerLocked(marker *protocol.Operation) {
	if pending := s.records[marker.GetKey().ToggleExpiryMarker()]; pending != nil {
		pending.markerExpiryMs, s.minExpiryMs = 0, 0
	}
}

func (s *Service) sendMarkers() {
	if len(s.unsentMarkers) > 0 {
		select {
		case <-s.stopped:
		case s.routerWork <- s.unsentMarkers:
		}
		s.unsentMarkers = nil
	}
}
