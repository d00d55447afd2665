package main

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// falseAnchorAge exceeds maxAnchorAgeMs of package ledger.
const falseAnchorAge = 14 * time.Second

func init() { modes["false-anchors"] = newFalseAnchorsMode }

// newFalseAnchorsMode replaces the anchor of each own block by a chain block of falseAnchorAge ago, under a view that follows
// the anchors of its parents. No certificate exists for that pair. With -control the anchor is unchanged.
func newFalseAnchorsMode(m *member) mode {
	return mode{selectBody: func(header *protocol.Header, batches []*protocol.Batch) []*protocol.Batch {
		if !isTriggered() || *isControl {
			return batches
		}
		var view protocol.View
		for _, hash := range header.Parents {
			if parentView := m.core.GetDAG().GetBlock(hash).Anchor.View; parentView.Compare(view) > 0 {
				view = parentView
			}
		}
		view.Number++
		block, maxSlot := m.core.GetDAG().GetBlock(header.Parents[0]), m.network.GetSlotAt(time.Now().Add(-falseAnchorAge))
		for block.Slot > maxSlot && block.SelectedParent != nil {
			block = block.SelectedParent
		}
		fmt.Printf("false anchor in slot %d: view %d, the true one has %d\n", header.Slot, view.Number, header.Anchor.View.Number)
		header.Anchor = protocol.Anchor{View: view, Block: block.Hash, Slot: block.Slot}
		return batches
	}}
}
