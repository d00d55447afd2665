package finality

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Machine is the checkpoint protocol of one node. A node that is no signer of the current epoch only
// accepts, serves and pulls certificates, and recovers from a lost log. It is not safe for concurrent use.
type Machine struct {
	config     Config
	clock      monotonicClock
	delay      delayEstimator
	log        voteLog
	announced  statementSet
	peers      []peerState // By member index.
	evidence   []Evidence
	statistics Statistics

	// isResumed means that the restart query is complete.
	isResumed bool
	// needsAdvance means that an event may have enabled a vote.
	needsAdvance bool

	epochState

	output        Output
	outgoingVotes []protocol.Vote
}

// epochState is the part of a Machine that each epoch replaces. Its view numbers are of that epoch.
type epochState struct {
	epoch     *protocol.Epoch
	committee committee
	// isSigner means that the epoch lists Self as a signer with the configured key.
	isSigner bool
	signer   protocol.Signer // The key that the epoch lists, if this node holds it.
	// transition is the finalization that is view 0. It is nil in epoch 0, and after a restart from a
	// later finalization.
	transition *protocol.Certificate
	// final is the highest finalization of this epoch, if any.
	final *protocol.Certificate

	// lowestView <= anchorView < view, and finalView <= lowestView. view is one above the highest
	// view with a notarization, finalization or skip certificate.
	finalView, lowestView, anchorView, view uint64
	views                                   map[uint64]*viewState // From lowestView on.

	slotVoter *slotVoter
	pull      pullState
	query     queryState
}

// peerState is what a machine remembers of one member across epochs.
type peerState struct {
	heardUntil                     time.Duration
	nextRequestTime, nextQueryTime time.Duration
	// stallSlot is that of its latest vote that was cast in a stall before this node started, or 0.
	stallSlot protocol.Slot
	// votedAt is when its latest notarize or finalize vote arrived.
	votedAt time.Duration
	// latestVotes has the member's highest notarize, finalize and skip vote, for restart replies.
	latestVotes      []protocol.Vote
	latestNomination *Nomination
	stallNotice      *StallNotice
}

// NewMachine restores a machine. final is the latest committed finalization, or nil at genesis; if it
// ends an epoch, Network must hold the next one. log holds the records of the vote log, and
// isLogIntact is false if its file was missing or corrupt.
func NewMachine(config Config, now time.Time, final *protocol.Certificate, log [][]byte, isLogIntact bool) (*Machine, error) {
	if config.Network == nil || config.Signer == nil || config.Chain == nil || config.Peers == nil {
		return nil, errors.New("finality.Config requires Network, Signer, Chain and Peers")
	}
	if config.CompactionRecordCount <= 0 {
		config.CompactionRecordCount = defaultCompactionRecordCount
	}
	m := &Machine{config: config, clock: monotonicClock{now: now}, delay: delayEstimator{measured: minDelayBound}}
	if err := m.restoreLog(log, isLogIntact); err != nil {
		return nil, err
	}
	var epochNumber uint32
	var transition *protocol.Certificate
	if final != nil {
		if final.Kind != protocol.VoteFinalize {
			return nil, fmt.Errorf("final is a %s certificate, expected a finalization", final.Kind)
		}
		if epochNumber = final.View.Epoch; final.Checkpoint.EndsEpoch() {
			epochNumber, transition = epochNumber+1, final
		}
		m.announced.addStatement(final.Statement)
	}
	epoch, err := config.Network.GetEpoch(epochNumber)
	if err != nil {
		return nil, fmt.Errorf("restore finality: %w", err)
	}
	m.enterEpoch(epoch, transition)
	if final != nil {
		m.addCertificate(final, sourceLocal)
	}
	m.pull.silenceDeadline = 0
	return m, nil
}

// StartEpoch enters the epoch that follows finalization, whose configuration must be in Network. It
// ignores an epoch that the machine has already reached.
func (m *Machine) StartEpoch(now time.Time, finalization *protocol.Certificate) {
	m.clock.advanceTo(now)
	if finalization.View.Epoch < m.epoch.Number {
		return
	}
	epoch, err := m.config.Network.GetEpoch(finalization.View.Epoch + 1)
	if err != nil || finalization.Kind != protocol.VoteFinalize || !finalization.Checkpoint.EndsEpoch() {
		panic(fmt.Sprintf("the %s certificate for view %s does not start a known epoch", finalization.Kind, finalization.View))
	}
	m.enterEpoch(epoch, finalization)
	m.log.needsCompaction = true
}

func (m *Machine) enterEpoch(epoch *protocol.Epoch, transition *protocol.Certificate) {
	self := m.config.Self
	key := epoch.GetMemberKeys(self).Consensus
	signer := protocol.SelectSigner(m.config.Signer, key)
	m.epochState = epochState{
		epoch:      epoch,
		committee:  newCommittee(m.config.Network.GenesisHash, epoch),
		isSigner:   !epoch.IsReadOnly() && epoch.IsSigner(self) && signer.GetPublicKey() == key,
		signer:     signer,
		transition: transition,
		view:       1,
		views:      map[uint64]*viewState{},
		pull:       pullState{lagDeadline: never, finalizationDeadline: never},
	}
	m.peers = append(m.peers, make([]peerState, len(epoch.Members)-len(m.peers))...)
	m.slotVoter = m.newSlotVoter()
	m.outgoingVotes = nil
	m.recordProgress()
	m.replayLoggedCertificates()
}

// HandleMessage records a message from an authenticated peer, or from Self. Votes follow in Advance.
func (m *Machine) HandleMessage(now time.Time, from protocol.MemberIndex, message protocol.VerifiedMessage) {
	m.clock.advanceTo(now)
	if int(from) >= len(m.peers) {
		return // The sender joined in an epoch that this node has not reached.
	}
	m.peers[from].heardUntil = m.clock.elapsed + recentPeerDuration
	switch message := message.GetMessage().(type) {
	case *VoteMessage:
		m.handleVotes(from, message)
	case *CertificateMessage:
		m.addPeerCertificates(message.Certificates)
	case *NominationMessage:
		m.handleNomination(from, message)
	case *StallNotice:
		m.peers[from].stallNotice, m.needsAdvance = message, true
	case *ViewRequest:
		m.handleViewRequest(from, message)
	case *CertificateRequest:
		m.handleCertificateRequest(from, message)
	case *RestartQuery:
		m.handleRestartQuery(from, message)
	case *RestartReply:
		m.handleRestartReply(from, message)
	}
}

func (m *Machine) handleNomination(from protocol.MemberIndex, message *NominationMessage) {
	m.addPeerCertificates(message.Certificates)
	if from == message.Nomination.Nominator {
		m.peers[from].latestNomination, m.needsAdvance = new(message.Nomination), true
	}
}

// AddCertificate records a verified certificate from catch-up or a fetch, without forwarding it.
func (m *Machine) AddCertificate(now time.Time, certificate *protocol.Certificate) {
	m.clock.advanceTo(now)
	m.addCertificate(certificate, sourceLocal)
}

// Advance runs the due timers and casts the votes that have become possible. Call it after every
// batch of events, including changes of the Chain. It allocates nothing when idle.
func (m *Machine) Advance(now time.Time) {
	m.clock.advanceTo(now)
	m.delay.updateEstimate(m.clock.elapsed, m.config, m.epoch)
	m.cancelUnprovenRecovery()
	if !m.isEpochEnded() {
		if m.isQuerying() {
			m.advanceRestart()
		}
		if m.isSigner && m.isResumed {
			m.advanceSlotVoting()
		}
		m.advancePull()
	}
	m.needsAdvance = false
}

// GetDeadline returns when Advance is next needed without any event, or the zero time if never.
func (m *Machine) GetDeadline() time.Time {
	switch {
	case m.isEpochEnded():
		return time.Time{}
	case m.needsAdvance:
		return m.clock.now
	case m.isQuerying():
		return m.clock.convertToTime(min(m.pull.getDeadline(), m.query.retryDeadline))
	case !m.isSigner:
		return m.clock.convertToTime(m.pull.getDeadline())
	}
	return m.clock.convertToTime(min(m.pull.getDeadline(), m.slotVoter.deadline))
}

// TakeOutput returns and clears the pending effects. The votes since the last call share one message.
func (m *Machine) TakeOutput() Output {
	if m.log.needsCompaction {
		m.compactLog()
	}
	if len(m.outgoingVotes) > 0 {
		m.flushVotes()
	}
	if invariant.IsEnabled() {
		m.assertViewInvariants()
		m.assertOutputInvariants()
	}
	output := m.output
	m.output = Output{}
	return output
}

// isEpochEnded reports whether the machine only waits for StartEpoch.
func (m *Machine) isEpochEnded() bool { return m.final != nil && m.final.Checkpoint.EndsEpoch() }

func (m *Machine) qualifyView(number uint64) protocol.View {
	return protocol.View{Epoch: m.epoch.Number, Number: number}
}

// sendMessage queues message for recipients other than Self. It takes ownership of recipients.
func (m *Machine) sendMessage(recipients []protocol.MemberIndex, message protocol.Message) {
	recipients = slices.DeleteFunc(recipients, func(member protocol.MemberIndex) bool { return member == m.config.Self })
	if len(recipients) > 0 {
		m.output.Messages = append(m.output.Messages, protocol.Envelope{Recipients: recipients, Message: message})
	}
}

func (m *Machine) isLive(member protocol.MemberIndex) bool {
	if member == m.config.Self {
		return true
	}
	_, isLive := m.config.Peers.GetRoundTripTime(member)
	return isLive
}
