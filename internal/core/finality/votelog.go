package finality

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// voteLog is the in-memory image of the vote log. It is independent of the current epoch, because
// the log can be ahead of the committed ledger.
type voteLog struct {
	logState
	// votes has every logged vote from truncationView on.
	votes map[voteKey]protocol.Vote
	// pendingCertificates were read from the log and wait for their epoch.
	pendingCertificates []*protocol.Certificate
	// rollbackProofView is set during a recovery that revealed own votes have started, and is the view of one in their latest epoch.
	rollbackProofView *protocol.View
	// isCopy is set from the start on a copy of the log's files until a restart query has completed.
	isCopy bool
	// restoredEpoch is the result of getLastEpoch at the start.
	restoredEpoch uint32

	// recordCount is the size of the log, and compactedRecordCount its size after the last compaction.
	recordCount, compactedRecordCount int
	needsCompaction                   bool
}

type voteKey struct {
	kind protocol.VoteKind
	view protocol.View
}

// isViewOpen reports whether the log holds every own vote of view.
func (l *voteLog) isViewOpen(view protocol.View) bool {
	return view.Compare(l.firstVotingView) >= 0 && view.Compare(l.truncationView) >= 0
}

// getLowestLock returns a position of epoch at or above every finalize vote that compaction or a lost log has
// removed. An override accepts the risk of the lost ones.
func (l *voteLog) getLowestLock(epoch uint32) (lock uint64) {
	if l.truncationView.Epoch == epoch {
		lock = l.truncationView.Number
	}
	if l.firstVotingView.Epoch == epoch && l.firstVotingView.Compare(l.adoptionEndView) >= 0 {
		lock = max(lock, l.firstVotingView.Number)
	}
	return lock
}

// isAdoptable reports whether an override makes the log take an own vote of view from a peer.
func (l *voteLog) isAdoptable(view protocol.View) bool {
	return l.trust == trustOverridden || view.Compare(l.adoptionEndView) < 0
}

// getLastEpoch returns the latest epoch of which the log shows that it has started.
func (l *voteLog) getLastEpoch() uint32 {
	epoch := max(l.firstVotingView.Epoch, l.truncationView.Epoch)
	for key := range l.votes {
		epoch = max(epoch, key.view.Epoch)
	}
	for _, certificate := range l.pendingCertificates {
		epoch = max(epoch, certificate.View.Epoch)
	}
	return epoch
}

// hasConflict reports whether the view of statement has a vote of its kind, or of the kind it excludes.
func (l *voteLog) hasConflict(statement protocol.Statement) bool {
	if _, hasVoted := l.votes[voteKey{statement.Kind, statement.View}]; hasVoted {
		return true
	}
	excludedKind, isExclusive := findExcludedKind(statement.Kind)
	_, hasExcludedVote := l.votes[voteKey{excludedKind, statement.View}]
	return isExclusive && hasExcludedVote
}

func (l *voteLog) permitsVote(statement protocol.Statement) bool {
	return l.trust == trustComplete && l.isViewOpen(statement.View) && !l.hasConflict(statement)
}

func (l *voteLog) hasVote(statement protocol.Statement) bool {
	vote, isLogged := l.votes[voteKey{statement.Kind, statement.View}]
	return isLogged && vote.Statement == statement
}

// isMissingVote reports whether an own vote for statement proves a rollback. Anyone can replay a vote
// from a closed view, and a tie-break vote names a view far above the one in which it was cast.
func (l *voteLog) isMissingVote(statement protocol.Statement) bool {
	return statement.Kind != protocol.VoteTieBreak && l.isViewOpen(statement.View) && !l.hasVote(statement)
}

func (m *Machine) restoreLog(records [][]byte, isIntact bool) error {
	m.log = voteLog{logState: logState{trust: trustRecovering}, votes: map[voteKey]protocol.Vote{}}
	if !isIntact || len(records) == 0 {
		m.log.needsCompaction = true
		return nil
	}
	m.log.recordCount = len(records)
	member := m.config.Network.GetPeerEpoch().GetOwner(m.config.Self)
	for index, data := range records {
		record, err := codec.Decode(data, readRecord)
		if err != nil {
			return fmt.Errorf("vote log record %d: %w", index, err)
		}
		switch record.recordType {
		case recordState:
			m.log.logState, m.log.rollbackProofView = record.state, nil
		case recordOverride:
			m.log.trust, m.log.rollbackProofView = trustOverridden, nil
		case recordRollbackProof:
			m.log.rollbackProofView = &record.view
		case recordCopyFlag:
			m.log.isCopy = record.isCopy
		case recordCertificate:
			m.log.pendingCertificates = append(m.log.pendingCertificates, record.certificate)
		case recordVote:
			// A secondary node keeps the votes that it cast as its member's primary.
			if record.vote.Signer != member {
				return fmt.Errorf("vote log record %d is a vote of member %d, but this node is member %d", index, record.vote.Signer, member)
			}
			m.log.votes[voteKey{record.vote.Kind, record.vote.View}] = record.vote
		}
	}
	m.log.restoredEpoch = m.log.getLastEpoch()
	return nil
}

// replayLoggedCertificates adds the logged certificates up to the current epoch.
func (m *Machine) replayLoggedCertificates() {
	m.log.pendingCertificates = slices.DeleteFunc(m.log.pendingCertificates, func(certificate *protocol.Certificate) bool {
		isDue := certificate.View.Epoch <= m.epoch.Number
		if isDue {
			m.addCertificate(certificate, sourceLog)
		}
		return isDue
	})
}

func (m *Machine) appendRecord(record []byte) {
	m.output.LogRecords = append(m.output.LogRecords, record)
	m.log.recordCount++
	// The factor keeps the cost of compaction linear if it cannot shrink the log.
	if m.log.recordCount >= 2*m.log.compactedRecordCount+m.config.CompactionRecordCount {
		m.log.needsCompaction = true
	}
}

func (m *Machine) logVote(vote protocol.Vote) {
	m.log.votes[voteKey{vote.Kind, vote.View}] = vote
	m.appendRecord(encodeVoteRecord(vote))
	if vote.View.Epoch == m.epoch.Number {
		m.slotVoter.recordVote(vote.Statement, m.log.isAdoptable(vote.View))
		m.slotVoter.applyAdoptedLock(m.anchorView)
	}
}

func (m *Machine) logTrust(trust logTrust) {
	m.log.trust, m.log.rollbackProofView = trust, nil
	m.appendRecord(encodeStateRecord(m.log.logState))
}

func (m *Machine) logRollbackProof(view protocol.View) {
	m.log.rollbackProofView = &view
	m.appendRecord(encodeRollbackProofRecord(view))
}

// compactLog replaces the pending records with a complete log of the open views.
func (m *Machine) compactLog() {
	// During a restart the truncation point stays, so that catching up hides no proof of a rollback.
	if m.isResumed {
		m.log.truncationView = selectLaterView(m.log.truncationView, m.qualifyView(m.lowestView))
		maps.DeleteFunc(m.log.votes, func(key voteKey, _ protocol.Vote) bool { return key.view.Compare(m.log.truncationView) < 0 })
	}
	records := [][]byte{encodeStateRecord(m.log.logState)}
	if m.log.rollbackProofView != nil {
		records = append(records, encodeRollbackProofRecord(*m.log.rollbackProofView))
	}
	if m.log.isCopy {
		records = append(records, encodeCopyFlagRecord(true))
	}
	for _, vote := range slices.SortedFunc(maps.Values(m.log.votes), func(a, b protocol.Vote) int {
		return cmp.Or(a.View.Compare(b.View), cmp.Compare(a.Kind, b.Kind))
	}) {
		records = append(records, encodeVoteRecord(vote))
	}
	certificates := []*protocol.Certificate{m.transition}
	if m.finalView < m.lowestView {
		certificates = append(certificates, m.final)
	}
	for _, number := range slices.Sorted(maps.Keys(m.views)) {
		certificates = append(certificates, m.views[number].certificates[:]...)
	}
	for _, certificate := range append(certificates, m.log.pendingCertificates...) {
		if certificate != nil {
			records = append(records, encodeCertificateRecord(certificate))
		}
	}
	m.output.LogRecords, m.output.ReplacesLog = records, true
	m.log.recordCount, m.log.compactedRecordCount, m.log.needsCompaction = len(records), len(records), false
	m.statistics.CompactionCount++
}
