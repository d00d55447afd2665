package finality

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Mode is a node's part in voting.
type Mode uint8

// The modes.
const (
	// ModeObserving is a node that is no signer of the current epoch, or lacks its key.
	ModeObserving Mode = iota
	// ModeQuerying is a signer that waits for replies to its restart query.
	ModeQuerying
	// ModeRecovering is a signer that has lost votes and has not reached its first voting view, or that lacks the proven end of its epoch.
	ModeRecovering
	ModeVoting
)

func (m Mode) String() string { return [...]string{"observing", "querying", "recovering", "voting"}[m] }

// Statistics counts events since the start.
type Statistics struct {
	// TieBreakViewCount counts the nominators' turns in which a quorum was live.
	TieBreakViewCount uint64
	// FinalizationCount and SkippedViewCount count certificates of open views.
	FinalizationCount, SkippedViewCount   uint64
	CastVoteCount, RetransmittedVoteCount uint64
	ForwardedCertificateCount             uint64
	CertificateRequestCount               uint64
	CompactionCount                       uint64
	// ConflictCount counts the anchors that conflicted with the previous one.
	ConflictCount uint64
	// DoubleVoteCount counts conflicting votes of any signer.
	DoubleVoteCount uint64
	// UnloggedOwnVoteCount counts proofs of a rolled-back log or of a second process with this key.
	UnloggedOwnVoteCount uint64
	// FutureMessageDropCount counts votes and nominations too far above the current view.
	FutureMessageDropCount uint64
	// RequestDropCount counts requests above a peer's rate limit.
	RequestDropCount uint64
}

// Status is a snapshot of a Machine for operators. It shares no mutable memory with the machine.
type Status struct {
	// These are packed positions.
	View, AnchorView, FinalView, FirstVotingView protocol.View
	// ViewNumber is the current view without a slot. NotarizedSlot is the slot of the anchor's block.
	ViewNumber     uint64
	NotarizedSlot  protocol.Slot
	IsTieBreakView bool
	Mode           Mode
	// Reason says why a signer does not vote. It is empty if it votes, and for other members.
	Reason string
	// NeedsRecovery means that the vote log is not trusted, whether or not this node is a signer.
	NeedsRecovery bool
	// LastLoggedEpoch is the latest epoch in the vote log at the start, which can be ahead of the ledger.
	LastLoggedEpoch uint32
	// DelayBound is the current Δ.
	DelayBound          time.Duration
	SignerCount, Quorum int
	// HeardSigners sent a message in the last 10 seconds, and include Self. Only a signer hears all.
	HeardSigners []protocol.MemberIndex
	// Evidence has the first double vote of each member since the start.
	Evidence   []Evidence
	Statistics Statistics
}

// GetStatistics returns the counters.
func (m *Machine) GetStatistics() Statistics { return m.statistics }

// GetStatus returns a snapshot as of the last event.
func (m *Machine) GetStatus() Status {
	status := Status{
		View: m.qualifyView(m.view), AnchorView: m.qualifyView(m.anchorView), FinalView: m.qualifyView(m.finalView),
		FirstVotingView: m.log.firstVotingView,
		DelayBound:      m.delay.getBound(), SignerCount: len(m.epoch.Signers), Quorum: m.epoch.Quorum,
		Evidence: slices.Clone(m.evidence), Statistics: m.statistics, NeedsRecovery: m.log.trust == trustRecovering,
		LastLoggedEpoch: m.log.restoredEpoch,
	}
	anchor, _ := m.findNotarized(m.anchorView)
	status.ViewNumber, status.NotarizedSlot = removeSlot(status.View).Number, anchor.Checkpoint.Slot
	status.IsTieBreakView = m.slotVoter.turn.isActive
	status.Mode, status.Reason = m.describeMode()
	for _, signer := range m.epoch.Signers {
		if signer == m.config.Self || m.peers[signer].heardUntil > m.clock.elapsed {
			status.HeardSigners = append(status.HeardSigners, signer)
		}
	}
	return status
}

// removeSlot returns the view of a position.
func removeSlot(view protocol.View) protocol.View {
	view.Number = slotvote.GetView(view.Number)
	return view
}

func (m *Machine) describeMode() (Mode, string) {
	counted, requiredCount := m.getReplyProgress()
	switch {
	case !m.epoch.IsSigner(m.config.Self):
		return ModeObserving, ""
	case m.epoch.IsReadOnly():
		return ModeObserving, fmt.Sprintf("epoch %d has protocol version %d, which this build only replays", m.epoch.Number, m.epoch.ProtocolVersion)
	case !m.isSigner:
		return ModeObserving, fmt.Sprintf("the consensus key is %s, but epoch %d lists %s",
			m.config.Signer.GetPublicKey(), m.epoch.Number, m.epoch.Members[m.config.Self].Keys.Consensus)
	case m.config.Network.IsBeforeProvenEpoch(m.epoch.Number) && !m.isEpochEnded():
		return ModeRecovering, fmt.Sprintf("epoch %d is proven to have ended: recovery waits for its remaining history, and no override resumes voting in it", m.epoch.Number)
	case m.log.trust == trustRecovering && len(counted) < requiredCount:
		return ModeRecovering, fmt.Sprintf("the vote log is missing, corrupt or outdated: recovery needs replies from %d other signers "+
			"that are not recovering, and has %d; if too few remain, only an operator override resumes voting", requiredCount, len(counted))
	case m.log.trust == trustRecovering:
		return ModeRecovering, "the vote log is missing, corrupt or outdated: recovery waits for missing certificates or the next epoch"
	case m.isOverriddenBelowFinal():
		return ModeQuerying, fmt.Sprintf("another node has finalized %d entries, and an overridden signer votes only once it has them", m.final.Checkpoint.LedgerSize)
	case !m.isResumed && len(counted) >= requiredCount && m.countMissingWitnesses() > 0:
		return ModeQuerying, fmt.Sprintf("the vote log is a copy, has lost its watermark or was created after the ledger's start, so it may be outdated: the restart query needs replies from every signer, or from %d more "+
			"whose log is neither lost nor a copy; if too few remain, only an operator override resumes voting", m.countMissingWitnesses())
	case !m.isResumed && len(counted) >= requiredCount:
		return ModeQuerying, "the restart query has a quorum, and waits briefly for the other connected signers"
	case !m.isResumed:
		return ModeQuerying, fmt.Sprintf("the restart query needs replies from %d other signers, and has %d", requiredCount, len(counted))
	case !m.log.isViewOpen(m.qualifyView(m.view)):
		return ModeRecovering, fmt.Sprintf("the current view %s is below the first voting view %s",
			removeSlot(m.qualifyView(m.view)), removeSlot(selectLaterView(m.log.firstVotingView, m.log.truncationView)))
	case m.anchorView < m.log.getLowestLock(m.epoch.Number):
		return ModeRecovering, "recovery waits for a notarization by the other signers; if too few remain, only an operator override resumes voting"
	case m.isEpochEnded():
		return ModeVoting, fmt.Sprintf("epoch %d has ended and its last block is not yet executed", m.epoch.Number)
	}
	return ModeVoting, ""
}
