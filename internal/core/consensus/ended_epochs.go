package consensus

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// hasEpochEnded reports whether the end of an epoch is final at this node. Anyone may hold its keys from then on.
func (c *Core) hasEpochEnded(number uint32) bool {
	return number < c.progress.finalSummary.Configuration.Number
}

// handleEndedEpochCertificate lets the blocks that cite certificate as their anchor enter the DAG, after all
// their signature checks. The certificate finalizes nothing, and replaces no check.
func (c *Core) handleEndedEpochCertificate(now time.Time, certificate *protocol.Certificate) {
	if c.network.GetCurrentEpoch().Number < c.progress.finalSummary.Configuration.Number {
		return // The commit that publishes the current keys is in progress. A block that needs it repeats its request.
	}
	if !c.isForgeable(certificate) {
		c.registerCertificate(now, certificate)
		return
	}
	if anchor := certificate.GetAnchor(); !c.anchors.hasAnchor(anchor) && c.fetcher.IsAnchorAwaited(anchor) {
		c.anchors.entries[anchor] = anchorEntry{lastUsedSlot: c.network.GetSlotAt(now), isForgeable: true}
		c.fetcher.RetryBlocked(now)
	}
}

// isForgeable reports whether retired keys and Byzantine signers of the current epoch suffice to sign certificate.
func (c *Core) isForgeable(certificate *protocol.Certificate) bool {
	epoch, currentKeyCount := c.network.GetCurrentEpoch(), 0
	for _, signature := range certificate.Signatures {
		if epoch.IsSigner(signature.Signer) && !c.network.IsConsensusKeyRetired(certificate.View.Epoch, signature.Signer) {
			currentKeyCount++
		}
	}
	return currentKeyCount <= len(epoch.Signers)-epoch.Quorum
}

// dropEndedEpoch forgets the certificates that arrived before this node finalized end. One that names a
// later block is forged, and would keep the node waiting for that block.
func (c *Core) dropEndedEpoch(end *protocol.Certificate) {
	c.progress.waiting, c.progress.highest, c.anchors.unheld = nil, end, nil
	c.fetcher.EnterEpoch(end.View.Epoch + 1)
}
