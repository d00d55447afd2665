package consensus

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// assertChainInvariants checks that the committed, final, anchor and best blocks are on one chain, in that order.
func (c *Core) assertChainInvariants() {
	chain, progress := &c.chain, &c.progress
	if !chain.containsBlock(chain.anchorBlock) || (chain.anchorBlock.Hash != chain.anchor.Block && !chain.isUncertified) {
		invariant.ReportViolation("the selected chain lacks block %s, the anchor of view %s", chain.anchor.Block, chain.anchor.View)
	}
	if len(chain.blocks) > 0 && chain.blocks[0].SelectedParent != chain.final {
		invariant.ReportViolation("the selected chain does not extend final block %s", chain.final.Hash)
	}
	if progress.finalSummary.Checkpoint.Block != chain.final.Hash || progress.committed.Height > progress.finalSummary.Height {
		invariant.ReportViolation("final block %s has the state of block %s at height %d, with height %d committed",
			chain.final.Hash, progress.finalSummary.Checkpoint.Block, progress.finalSummary.Height, progress.committed.Height)
	}
}

// assertCertificateInvariants checks that a commit equals its finalization, and that no certificate of an
// ended epoch is pending.
func (c *Core) assertCertificateInvariants() {
	for _, commit := range c.output.Commits {
		executed := commit.Diffs[len(commit.Diffs)-1].Checkpoint
		if commit.Certificate.Kind != protocol.VoteFinalize || commit.Certificate.Checkpoint != executed {
			invariant.ReportViolation("commit of %+v with the certificate %+v", executed, commit.Certificate.Statement)
		}
	}
	for _, certificates := range [...][]*protocol.Certificate{c.progress.waiting, c.anchors.unheld} {
		for _, certificate := range certificates {
			if c.hasEpochEnded(certificate.View.Epoch) {
				invariant.ReportViolation("the %s certificate of view %s is pending after the end of its epoch", certificate.Kind, certificate.View)
			}
		}
	}
}
