package apitest

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// FillGapsWithShiftedSlot is FillGapsWithDisputedSlots from a holder that states the slot of position 0 one too early.
func (l *Ledger) FillGapsWithShiftedSlot(node *Node) {
	l.fillGapsWith(node, func(page statestore.ProvenPage, certificate *protocol.Certificate) error {
		if page.Entries[0].Position == 0 {
			page.Entries[0].Slot--
		}
		return node.store.FillGapWithDisputedSlots(page, certificate, certificate.Checkpoint.Slot)
	})
}
