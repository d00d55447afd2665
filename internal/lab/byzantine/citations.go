package byzantine

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// citedVariantCounts are the choices of sponsor-equivocations, from one block to nearly a peer's whole import budget.
var citedVariantCounts = []int{1, 4, 16, 120, 120, 120}

// inventParents fills the parent list of header with hashes that no block has.
func (m *machine) inventParents(header *protocol.Header) {
	for len(header.Parents) < m.getEpoch().Parameters.MaxParents {
		header.Parents = append(header.Parents, m.drawHash())
	}
}

// citeEquivocations is sponsor-equivocations. It adds new blocks for one slot of the first Byzantine member to the
// parents of header. The citing producer does not equivocate itself, so honest nodes keep accepting its blocks.
func (m *machine) citeEquivocations(header *protocol.Header) {
	epoch, equivocator := m.getEpoch(), m.config.Members[0]
	slot := header.Slot - 1
	for epoch.IsProducer(equivocator) && slot > 0 && !slices.Contains(epoch.GetSlotProducers(slot), equivocator) {
		slot--
	}
	base := m.core.GetDAG().GetBlock(header.Parents[0])
	for base != nil && base.Slot >= slot {
		base = base.SelectedParent
	}
	if base == nil || base.Anchor.View.Epoch != epoch.Number || !epoch.IsProducer(equivocator) {
		return
	}
	signer := protocol.SelectSigner(m.config.Keys[equivocator].Consensus, epoch.GetMemberKeys(equivocator).Consensus)
	variantHeader := protocol.Header{Producer: equivocator, Slot: slot, Anchor: base.Anchor, Parents: []protocol.Hash{base.Hash}, PreferredStride: header.PreferredStride}
	variantCount := citedVariantCounts[m.random.IntN(len(citedVariantCounts))]
	for range min(variantCount, epoch.Parameters.MaxParents-len(header.Parents)) {
		variant := protocol.SignBlock(m.node.Network.GenesisHash, signer, variantHeader, []*protocol.Batch{m.signFillerBatch(1)})
		m.node.Blocks.AddBlock(variant)
		header.Parents = append(header.Parents, variant.Hash)
	}
}

// selectImportingProducer returns the first honest producer of a later group of slots, or none. It has the time
// to import what the Byzantine producers of this group cite, each on its own budget.
func (m *machine) selectImportingProducer(slot protocol.Slot) []protocol.MemberIndex {
	const groupSlotCount, importSlotCount, searchedSlotCount = 3, 12, 16
	firstSlot := slot - slot%groupSlotCount + importSlotCount
	for offset := range protocol.Slot(searchedSlotCount) {
		if producers := m.selectHonest(m.getEpoch().GetSlotProducers(firstSlot + offset)); len(producers) > 0 {
			return producers[:1]
		}
	}
	return nil
}
