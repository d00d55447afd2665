package consensus

import (
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxOldBytes bounds, at the default capacity, the old blocks that a chain merges above the anchor. No broadcast or repair delivers those,
// so Byzantine producers can give any amount to some signers only, and then merge it at once. The others must fetch it before they can vote.
const maxOldBytes = 16 << 20

// A producer of release 0.4.0 has no such limit. It is lifted for the current anchor if the chains beyond it are longer by maxExcludedLead.
const maxExcludedLead = 4 * time.Second

// oldBlockLimit excludes the blocks beyond maxOldBytes from every choice of this node, until its anchor has advanced.
type oldBlockLimit struct {
	freshSlots protocol.Slot
	// remainingBytes has what each admitted block leaves of the limit.
	remainingBytes map[*dag.Block]uint64
}

func newOldBlockLimit(config *Config, epoch *protocol.Epoch, anchorBlock *dag.Block) oldBlockLimit {
	limitBytes := uint64(epoch.Parameters.ScaleLimit(maxOldBytes))
	if needsSignerWithoutLimit(config, epoch) {
		limitBytes = math.MaxUint64
	}
	return oldBlockLimit{
		freshSlots:     config.Network.Timing.CountSlots(reportedBlockAge.Milliseconds()),
		remainingBytes: map[*dag.Block]uint64{anchorBlock: limitBytes},
	}
}

// needsSignerWithoutLimit reports whether every quorum of the connected signers includes a release without maxOldBytes, which is one
// without finality.StallNotice. Such a signer votes for the chains that the limit excludes. Byzantine signers cannot make that true beside an honest quorum.
func needsSignerWithoutLimit(config *Config, epoch *protocol.Epoch) bool {
	connectedCount, unlimitedCount := 0, 0
	for _, signer := range epoch.Signers {
		if signer == config.Self {
			connectedCount++
		} else if _, isConnected := config.Peers.GetRoundTripTime(signer); isConnected {
			connectedCount++
			if capabilities, isKnown := protocol.GetCapabilities(config.Peers, signer); isKnown && !capabilities.MessageTypes.Contains(finality.TypeStallNotice) {
				unlimitedCount++
			}
		}
	}
	return unlimitedCount > 0 && connectedCount-unlimitedCount < epoch.Quorum
}

// admitBlock reports whether the selected parent of block is admitted, and block stays within the limit.
func (l *oldBlockLimit) admitBlock(block *dag.Block) bool {
	remainingBytes, isAdmitted := l.remainingBytes[block.SelectedParent]
	sizeBytes := block.CountOldBytes(l.freshSlots)
	if isAdmitted = isAdmitted && sizeBytes <= remainingBytes; isAdmitted {
		l.remainingBytes[block] = remainingBytes - sizeBytes
	}
	return isAdmitted
}

// recordExcludedBlock lifts the limit if an honest producer extends the chains beyond it, none extends another chain, or signers have
// failed since the anchor was set. Finality could otherwise never pass them.
func (s *selectedChain) recordExcludedBlock(config *Config, block *dag.Block) {
	if s.excludedSlots == nil {
		s.excludedSlots = map[protocol.MemberIndex]protocol.Slot{}
	}
	s.excludedSlots[block.Producer] = max(s.excludedSlots[block.Producer], block.Slot)
	var admittedSlot protocol.Slot
	for _, admitted := range s.descendants {
		admittedSlot = max(admittedSlot, admitted.Slot)
	}
	producerCount := 0
	for _, slot := range s.excludedSlots {
		if slot+s.oldBlocks.freshSlots >= admittedSlot {
			producerCount++
		}
	}
	hasLead := block.Slot >= admittedSlot+config.Network.Timing.CountSlots(maxExcludedLead.Milliseconds())
	if hasLead || producerCount > s.epoch.GetMaxFaultyProducerCount(0) || needsSignerWithoutLimit(config, s.epoch) {
		s.oldBlocks.remainingBytes[s.anchorBlock] = math.MaxUint64
		s.descendants, s.contenders = s.listChainDescendants(s.descendants, s.anchorBlock), nil
		s.version++
	}
}
