package subscription

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// certificateState has the highest views of a Client's certificates.
type certificateState struct {
	// deliveredViews are those of CertificateMessage, by the kinds notarize and finalize.
	deliveredViews [protocol.VoteFinalize + 1]protocol.View
	// finalView is that of the finalizations that consensus holds.
	finalView protocol.View
	// isRequestScheduled bounds the timers to one per holder.
	isRequestScheduled map[protocol.MemberIndex]bool
}

// handleCertificate verifies only ascending views, so the rate of real certificates bounds the work that a holder can cause.
func (c *Client) handleCertificate(from protocol.MemberIndex, certificate *protocol.Certificate) error {
	c.mutex.Lock()
	isNew := c.admitSenderLocked(from) && certificate.Kind.HasCheckpoint() && certificate.View.Compare(c.certificates.deliveredViews[certificate.Kind]) > 0
	c.mutex.Unlock()
	if !isNew {
		return nil
	}
	if err := c.config.DeliverCertificate(from, certificate); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if deliveredView := &c.certificates.deliveredViews[certificate.Kind]; certificate.View.Compare(*deliveredView) > 0 {
		*deliveredView = certificate.View
	}
	if certificate.Kind == protocol.VoteFinalize && c.isSourceLocked(from) {
		c.source.finalizationMissScore = max(0, c.source.finalizationMissScore-1)
	}
	return nil
}

// handleFinalizationNotice requests the finalization from its sender if it does not arrive in time.
func (c *Client) handleFinalizationNotice(from protocol.MemberIndex, view protocol.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.certificates
	if !c.admitSenderLocked(from) || state.hasFinalization(view) || state.isRequestScheduled[from] {
		return
	}
	state.isRequestScheduled[from] = true
	c.config.RunAfter(deliveryTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(state.isRequestScheduled, from)
		// A notice of a later epoch needs the end of this one, which consensus pulls by itself.
		if !state.hasFinalization(view) && view.Epoch == c.config.Network.GetCurrentEpoch().Number {
			progress := finality.Progress{View: view, FinalView: view.Number - min(1, view.Number), AnchorView: view.Number}
			c.config.Send(protocol.NewEnvelope(from, &finality.CertificateRequest{Progress: progress}))
		}
	})
}

func (s *certificateState) hasFinalization(view protocol.View) bool {
	return view.Compare(s.finalView) <= 0 || s.isDelivered(view)
}

func (s *certificateState) isDelivered(view protocol.View) bool {
	return view.Compare(s.deliveredViews[protocol.VoteFinalize]) <= 0
}

// AddCertificate reports a certificate that consensus has received. A finalization counts against a source that has not delivered it.
func (c *Client) AddCertificate(certificate *protocol.Certificate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, view := &c.certificates, certificate.View
	if certificate.Kind != protocol.VoteFinalize || view.Compare(state.finalView) <= 0 {
		return
	}
	state.finalView = view
	if !state.isDelivered(view) && !c.config.Network.GetSlotTime(certificate.Checkpoint.Slot).Before(c.source.selectedAt) {
		c.scheduleMissCheckLocked(deliveryTimeout, &c.source.finalizationMissScore, func() bool { return state.isDelivered(view) })
	}
}
