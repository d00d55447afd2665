package consensus

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// permanentSlot marks an anchor that is never pruned.
	permanentSlot = protocol.Slot(math.MaxUint64)
	// maxUnheldAnchorCount bounds the notarizations that wait for their block. The lowest is dropped.
	maxUnheldAnchorCount = 16
)

type anchorEntry struct {
	// lastUsedSlot is the highest slot that cites it. A stall keeps an old anchor in use.
	lastUsedSlot protocol.Slot
	// isForgeable means that its only known certificate may be the work of retired keys.
	isForgeable bool
}

// anchorRegistry holds the anchors that are known to be notarized, from a certificate or because an
// accepted block cites them.
type anchorRegistry struct {
	entries     map[protocol.Anchor]anchorEntry
	highestView protocol.View
	highestSlot protocol.Slot
	// unheld lists the certificates above the node's anchor, in ascending view order.
	unheld []*protocol.Certificate
}

// addAnchor reports whether anchor is new.
func (r *anchorRegistry) addAnchor(anchor protocol.Anchor, usedSlot protocol.Slot) bool {
	entry, isKnown := r.entries[anchor]
	entry.lastUsedSlot = max(entry.lastUsedSlot, usedSlot)
	r.entries[anchor] = entry
	r.highestSlot = max(r.highestSlot, anchor.Slot)
	if anchor.View.Compare(r.highestView) > 0 {
		r.highestView = anchor.View
	}
	return !isKnown
}

func (r *anchorRegistry) hasAnchor(anchor protocol.Anchor) bool {
	_, isKnown := r.entries[anchor]
	return isKnown
}

func (r *anchorRegistry) pruneAnchors(retentionSlot protocol.Slot) {
	maps.DeleteFunc(r.entries, func(_ protocol.Anchor, entry anchorEntry) bool { return entry.lastUsedSlot < retentionSlot })
}

// getEpochAnchor returns view 0 of the epoch that follows finalization.
func getEpochAnchor(finalization *protocol.Certificate) protocol.Anchor {
	anchor := finalization.GetAnchor()
	anchor.View = protocol.View{Epoch: anchor.View.Epoch + 1}
	return anchor
}

// registerCertificate makes the anchor of a genuine certificate known, and stores the certificate for peers.
func (c *Core) registerCertificate(now time.Time, certificate *protocol.Certificate) {
	anchor := certificate.GetAnchor()
	if c.anchors.entries[anchor].isForgeable {
		delete(c.anchors.entries, anchor)
	}
	isNew := c.anchors.addAnchor(anchor, max(anchor.Slot, c.network.GetSlotAt(now)))
	if isNew {
		c.config.Blocks.AddCertificate(certificate)
		c.fetcher.RetryBlocked(now)
	}
}

// handleCertificate takes a notarization, or a finalization, which implies one.
func (c *Core) handleCertificate(now time.Time, certificate *protocol.Certificate) {
	if c.hasEpochEnded(certificate.View.Epoch) {
		c.handleEndedEpochCertificate(now, certificate)
		return
	}
	c.registerCertificate(now, certificate)
	anchor := certificate.GetAnchor()
	if certificate.Kind == protocol.VoteFinalize {
		c.addFinalization(now, certificate)
		c.selector.RecordFinalization(certificate)
	}
	if anchor.View.Compare(c.chain.anchor.View) <= 0 {
		return
	}
	c.fetcher.RequireCertified(now, certificate)
	unheld := c.anchors.unheld
	if index, isFound := slices.BinarySearchFunc(unheld, anchor.View, func(other *protocol.Certificate, view protocol.View) int {
		return other.View.Compare(view)
	}); !isFound {
		unheld = slices.Insert(unheld, index, certificate)
		c.anchors.unheld = unheld[max(0, len(unheld)-maxUnheldAnchorCount):]
	}
}

// adoptHighestAnchor moves the anchor to the highest notarization whose block is in the DAG.
func (c *Core) adoptHighestAnchor() {
	for index, certificate := range slices.Backward(c.anchors.unheld) {
		if c.adoptAnchor(certificate.GetAnchor()); certificate.View.Compare(c.chain.anchor.View) <= 0 {
			c.anchors.unheld = slices.Delete(c.anchors.unheld, 0, index+1)
			return
		}
	}
}

// adoptAnchor makes a notarized anchor the node's, if it is higher and its block is in the DAG.
func (c *Core) adoptAnchor(anchor protocol.Anchor) {
	if anchor.View.Compare(c.chain.anchor.View) <= 0 {
		return
	}
	block := c.dag.GetBlock(anchor.Block)
	if block == nil || (c.chain.isUncertified && !block.HasOnChain(c.chain.final)) {
		return
	}
	if !block.HasOnChain(c.chain.final) {
		c.recordFatalError(newSafetyError("the notarization of view %s names block %s, which does not extend the final block %s", anchor.View, block.Hash, c.chain.final.Hash))
		return
	}
	if !c.chain.getBest().HasOnChain(block) {
		c.statistics.AnchorOverrideCount++
	}
	c.chain.setAnchor(&c.config, anchor, block)
}
