package node

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ReadCertificate implements catchup.Source. A committed finalization proves its anchor as a notarization does.
func (h storedHistory) ReadCertificate(view protocol.View) (*protocol.Certificate, error) {
	certificate, err := h.Store.ReadCertificate(view)
	if certificate != nil || err != nil {
		return certificate, err
	}
	certificate, err = h.state.FindFinalization(slotvote.GetSlot(view.Number))
	if certificate == nil || certificate.View != view {
		return nil, err
	}
	return certificate, nil
}

// discardNotarization spares the block log a certificate that ReadCertificate can replace with the committed
// finalization. Certificates are most of what an idle network stores.
func (h storedHistory) discardNotarization(finalization *protocol.Certificate) {
	if slotvote.GetSlot(finalization.View.Number) == finalization.Checkpoint.Slot {
		h.DiscardCertificate(finalization.View)
	}
}
