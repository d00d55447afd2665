package finality

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// connectionDelay is the time after the start during which a signer that is not live may be completing its
// handshake. The nearest quorum can reply before that.
const connectionDelay = 2 * time.Second

// overrideQueryDelay is how long an overridden signer that has a quorum of replies waits for the nodes that are no signers.
// After a restore, the latest finalization may be at any of them.
const overrideQueryDelay = 3 * time.Second

// queryState tracks the restart query to the current epoch's signers. A new epoch starts it again.
type queryState struct {
	// replied lists the other signers that have replied, and reliable those of them not recovering.
	replied, reliable []protocol.MemberIndex
	// repliedOthers lists the nodes that have replied and are no signers.
	repliedOthers []protocol.MemberIndex
	retryDeadline time.Duration
	// lateReplyDeadline ends the wait for the signers beyond a quorum. It is 0 until a quorum has replied.
	lateReplyDeadline time.Duration
	// firstSafeView is above the votes that precede the restart. It is set when the query completes.
	firstSafeView protocol.View
}

// isQuerying reports whether the restart query is running. A member that is no signer queries only to
// recover or to confirm a copied log, so that it can vote from the first view of an epoch that lists it.
func (m *Machine) isQuerying() bool {
	return !m.isResumed && (m.isSigner || ((m.log.trust == trustRecovering || m.log.isCopy) && !m.epoch.IsSigner(m.config.Self)))
}

// isObserverWithCopy reports whether the log is a copy of a member that is no signer. Only the evidence that a recovery
// needs shows that no later epoch has listed it.
func (m *Machine) isObserverWithCopy() bool { return m.log.isCopy && !m.isSigner }

// getReplyProgress returns the signers whose replies count toward resuming, and how many are required.
func (m *Machine) getReplyProgress() (counted []protocol.MemberIndex, requiredCount int) {
	if m.log.trust == trustRecovering || m.isObserverWithCopy() {
		return m.query.reliable, m.epoch.Quorum
	}
	return m.query.replied, m.epoch.Quorum - 1
}

// countMissingWitnesses returns the number of further reliable replies that a copied log needs. If more than a third of the
// signers return to old copies, a quorum of replies can lack every later vote. The reliable signers must therefore
// intersect every certificate, unless all signers have replied. A log that has never held a vote may stand for a lost one,
// so it needs the quorum that a recovery needs.
func (m *Machine) countMissingWitnesses() int {
	if !m.log.isCopy || m.log.trust != trustComplete || len(m.query.replied) == len(m.epoch.Signers)-1 {
		return 0
	}
	if len(m.log.votes) == 0 && m.log.logState == (logState{}) {
		return max(0, m.epoch.Quorum-len(m.query.reliable))
	}
	return max(0, len(m.epoch.Signers)-m.epoch.Quorum+1-len(m.query.reliable))
}

func (m *Machine) advanceRestart() {
	counted, requiredCount := m.getReplyProgress()
	if m.countMissingWitnesses() > 0 {
		counted = m.query.reliable // The others may have become reliable since their reply.
	} else if len(counted) >= requiredCount && !m.awaitsLateReplies() && m.tryResume() {
		return
	}
	if m.clock.elapsed < m.query.retryDeadline {
		return
	}
	m.query.retryDeadline = m.clock.elapsed + requestRetryInterval
	recipients := slices.DeleteFunc(slices.Clone(m.epoch.Signers), func(signer protocol.MemberIndex) bool {
		return signer == m.config.Self || slices.Contains(counted, signer)
	})
	if recipients = append(recipients, m.listAwaitedOthers()...); len(recipients) > 0 {
		// As a synced message, the query also makes a change to the recovering state durable.
		query := &RestartQuery{Nonce: m.config.Nonce, Progress: m.getProgress()}
		m.output.SyncedMessages = append(m.output.SyncedMessages, protocol.Envelope{Recipients: recipients, Message: query})
	}
}

// listAwaitedOthers returns the nodes beyond the signers whose reply an overridden signer lacks.
func (m *Machine) listAwaitedOthers() []protocol.MemberIndex {
	if m.log.trust != trustOverridden {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.epoch.Peers), func(peer protocol.MemberIndex) bool {
		return peer == m.config.Self || m.epoch.IsSigner(peer) || slices.Contains(m.query.repliedOthers, peer)
	})
}

// IsOverridden reports whether the operator has overridden the recovery, and the signer has not resumed since.
func (m *Machine) IsOverridden() bool { return m.log.trust == trustOverridden }

// isOverriddenBelowFinal reports whether an overridden signer lacks the blocks of a finalization. It stays overridden until it has
// them, because a restart would forget that certificate.
func (m *Machine) isOverriddenBelowFinal() bool {
	return m.log.trust == trustOverridden && m.final != nil && m.config.GetFinalSlot != nil && m.final.Checkpoint.Slot > m.config.GetFinalSlot()
}

// awaitsLateReplies reports whether a live signer may still reveal a lost vote. A relayed vote is held
// by so few signers that the first quorum of replies can miss it. The wait covers one repeated query,
// and ends at the next Advance after that. Recovery needs none, because it closes the views.
func (m *Machine) awaitsLateReplies() bool {
	if m.query.lateReplyDeadline == 0 {
		m.query.lateReplyDeadline = m.clock.elapsed + requestRetryInterval + 2*m.delay.getBound()
	}
	if m.clock.elapsed < m.query.lateReplyDeadline+overrideQueryDelay && len(m.listAwaitedOthers()) > 0 {
		return true
	}
	return m.log.trust != trustRecovering && m.clock.elapsed < m.query.lateReplyDeadline &&
		slices.ContainsFunc(m.epoch.Signers, func(signer protocol.MemberIndex) bool {
			return signer != m.config.Self && !slices.Contains(m.query.replied, signer) && (m.clock.elapsed < connectionDelay || m.isLive(signer))
		})
}

// tryResume completes the restart once enough replies have arrived.
func (m *Machine) tryResume() bool {
	if (m.isObserverWithCopy() && m.mayEpochHaveEnded()) || m.isOverriddenBelowFinal() {
		return false
	}
	firstSafeView := m.qualifyView(m.view - 1 + recoveryViewMargin)
	firstSafeView.Number = slotvote.PackPosition(slotvote.GetView(m.view)+slotvote.RecoveryViewMargin, 0)
	m.slotVoter.pacer.RecordVotingStart(m.clock.now)
	switch m.log.trust {
	case trustRecovering:
		// If the epoch may have ended, the next one may be at any view, and its signers must be asked.
		// Otherwise this signer has cast no vote in a later epoch.
		if m.mayEpochHaveEnded() {
			return false
		}
		m.log.firstVotingView = selectLaterView(m.log.firstVotingView, firstSafeView)
		m.logTrust(trustComplete)
	case trustOverridden:
		m.log.adoptionEndView = selectLaterView(m.log.firstVotingView, firstSafeView)
		m.log.firstVotingView = m.qualifyView(m.view)
		m.logTrust(trustComplete)
	}
	if m.log.isCopy {
		m.log.isCopy = false
		m.appendRecord(encodeCopyFlagRecord(false))
	}
	// A member that is no signer queries again once it is one, like any member with an intact log.
	m.isResumed, m.query.firstSafeView = m.isSigner, firstSafeView
	return true
}

// mayEpochHaveEnded applies to the certificates of a quorum of reliable replies. A reply's
// sender may have forgotten a finalize vote of any earlier view, so only an anchor in the current view excludes it.
func (m *Machine) mayEpochHaveEnded() bool {
	anchor, _ := m.findNotarized(m.anchorView)
	return anchor.Checkpoint.EndsEpoch() || slotvote.GetView(m.anchorView) < slotvote.GetView(m.view)
}

func selectLaterView(a, b protocol.View) protocol.View {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

func (m *Machine) handleRestartQuery(from protocol.MemberIndex, query *RestartQuery) {
	if !m.admitRequest(&m.peers[from].nextQueryTime) {
		return
	}
	// Recovery needs the skip certificates even if the peer is no signer.
	certificates := m.collectMissingCertificates(query.Progress, true)
	if query.Progress.View.Epoch != m.epoch.Number {
		// The peer can verify no certificate of a later epoch. Without one that it can, an overridden signer would vote below this node's ledger.
		if m.config.FindEpochEnd != nil {
			if end := m.config.FindEpochEnd(query.Progress.View.Epoch); end != nil {
				certificates = []*protocol.Certificate{end}
			}
		}
		if len(certificates) > 0 {
			m.sendMessage([]protocol.MemberIndex{from}, NewCertificateMessage(certificates...))
		}
		return
	}
	// A recovering peer relies on this signer never having voted above its current view.
	view := m.qualifyView(m.view)
	isReliable := m.isSigner && m.log.trust == trustComplete && !m.log.isCopy && m.log.isViewOpen(view) && view.Compare(m.log.adoptionEndView) >= 0
	m.sendMessage([]protocol.MemberIndex{from}, &RestartReply{
		Nonce: query.Nonce, Epoch: m.epoch.Number, IsRecovering: !isReliable,
		Certificates: certificates, Votes: slices.Clone(m.peers[from].latestVotes),
	})
}

func (m *Machine) handleRestartReply(from protocol.MemberIndex, reply *RestartReply) {
	if reply.Nonce != m.config.Nonce || from == m.config.Self {
		return
	}
	for _, vote := range reply.Votes {
		if vote.Signer == m.config.Self && m.log.isMissingVote(vote.Statement) {
			m.handleMissingVote(vote)
		}
	}
	for _, certificate := range reply.Certificates {
		m.addCertificate(certificate, sourceLocal)
	}
	if m.isResumed || reply.Epoch != m.epoch.Number {
		return
	}
	if !m.epoch.IsSigner(from) {
		if !slices.Contains(m.query.repliedOthers, from) {
			m.query.repliedOthers, m.needsAdvance = append(m.query.repliedOthers, from), true
		}
		return
	}
	if !slices.Contains(m.query.replied, from) {
		m.query.replied = append(m.query.replied, from)
	}
	if !reply.IsRecovering && !slices.Contains(m.query.reliable, from) {
		m.query.reliable = append(m.query.reliable, from)
	}
	m.needsAdvance = true
}

// checkOwnSignature looks in certificate for an own vote that the log lacks. In a view that can precede
// the restart, that reveals a rollback. In a later one it reveals a second process with this key,
// which recovery cannot stop, so it is only counted for an alert.
func (m *Machine) checkOwnSignature(certificate *protocol.Certificate) {
	index, isFound := slices.BinarySearchFunc(certificate.Signatures, m.config.Self,
		func(signature protocol.VoteSignature, member protocol.MemberIndex) int {
			return cmp.Compare(signature.Signer, member)
		})
	if !isFound || !m.log.isMissingVote(certificate.Statement) {
		return
	}
	if m.isResumed && certificate.View.Compare(m.query.firstSafeView) >= 0 {
		m.statistics.UnloggedOwnVoteCount++
		return
	}
	m.handleMissingVote(protocol.Vote{Statement: certificate.Statement, VoteSignature: certificate.Signatures[index]})
}

// handleMissingVote reacts to proof that the log has lost an own vote, and therefore maybe others.
func (m *Machine) handleMissingVote(vote protocol.Vote) {
	switch {
	case m.config.Network.IsConsensusKeyRetired(vote.View.Epoch, m.config.Self): // Anyone may have signed it.
	case m.log.trust == trustRecovering:
		if proof := m.log.rollbackProofView; proof != nil && vote.View.Epoch > proof.Epoch {
			m.logRollbackProof(vote.View)
		}
	case m.log.isAdoptable(vote.View):
		if !m.log.hasConflict(vote.Statement) {
			m.logVote(vote)
		}
	default:
		m.statistics.UnloggedOwnVoteCount++
		m.logTrust(trustRecovering)
		m.logRollbackProof(vote.View)
		m.isResumed, m.query, m.needsAdvance = false, queryState{}, true
	}
}

// cancelUnprovenRecovery trusts the log again once the key of the votes that started its recovery is known to be
// retired. The restart query starts again, and reveals a lost vote of the new key as it does at any start.
func (m *Machine) cancelUnprovenRecovery() {
	if proof := m.log.rollbackProofView; proof != nil && m.config.Network.IsConsensusKeyRetired(proof.Epoch, m.config.Self) {
		m.logTrust(trustComplete)
		m.query = queryState{}
	}
}
