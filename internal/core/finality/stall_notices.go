package finality

import (
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A signer that follows nominators casts no regular vote, so an exact quorum must start the turns together, and with one length.
// Each signer has its own Δ. They therefore exchange their timers, and apply those that more than a third have stated.

// noticeIntervalWithoutQuorum is below the age up to which the transport keeps a message for a paused signer.
const noticeIntervalWithoutQuorum = 4 * time.Second

// StallNotice states that its sender has seen no finalization after FinalView for its timeout.
type StallNotice struct {
	protocol.Unsigned
	FinalView protocol.View
	turnTimers
}

// turnTimers determine the nominators' turns, which start after TimeoutSlot.
type turnTimers struct {
	TimeoutSlot protocol.Slot
	DelayBound  time.Duration
}

// GetType implements protocol.Message.
func (*StallNotice) GetType() protocol.MessageType { return TypeStallNotice }

// AppendTo implements protocol.Message.
func (n *StallNotice) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(n.FinalView.AppendTo(buffer), n.TimeoutSlot), uint64(n.DelayBound.Milliseconds()))
}

func readStallNotice(reader *codec.Reader) *StallNotice {
	return &StallNotice{FinalView: protocol.ReadView(reader), turnTimers: turnTimers{
		protocol.Slot(reader.ReadBounded("timeout slot", math.MaxInt64)), time.Duration(reader.ReadBounded("delay bound", math.MaxInt32)) * time.Millisecond,
	}}
}

// findStallNotice returns the notice of signer for the current stall, or nil.
func (m *Machine) findStallNotice(signer protocol.MemberIndex) *StallNotice {
	if notice := m.peers[signer].stallNotice; notice != nil && notice.FinalView.Compare(m.qualifyView(m.finalView)) >= 0 {
		return notice
	}
	return nil
}

// agreeOnTurns returns the timers of the turns, and whether this signer follows them. It does once no more than a third of the
// signers can still be casting regular votes. It joins the notices of more than a third, so then all others follow too.
func (m *Machine) agreeOnTurns(delayBound time.Duration) (agreed turnTimers, isAgreed bool) {
	own := turnTimers{m.slotVoter.pacer.GetTimeoutSlot(delayBound), delayBound.Truncate(time.Millisecond)}
	var timeoutSlots []protocol.Slot
	var delayBounds []time.Duration
	for _, signer := range m.epoch.Signers {
		if notice := m.findStallNotice(signer); notice != nil && signer != m.config.Self {
			timeoutSlots, delayBounds = append(timeoutSlots, notice.TimeoutSlot), append(delayBounds, notice.DelayBound)
		}
	}
	faultyCount := len(m.epoch.Signers) - m.epoch.Quorum
	if slices.Sort(timeoutSlots); len(timeoutSlots) > faultyCount {
		own.TimeoutSlot = min(own.TimeoutSlot, timeoutSlots[faultyCount])
	}
	if noticeTime := m.config.Network.GetSlotTime(own.TimeoutSlot - min(own.TimeoutSlot, slotvote.NoticeLeadSlots)); m.clock.now.Before(noticeTime) {
		m.scheduleSlotVoting(noticeTime)
		return own, false
	}
	m.sendStallNotice(own)

	regularVoterCount := 0
	for _, signer := range m.epoch.Signers {
		switch {
		case signer != m.config.Self && (m.findStallNotice(signer) != nil || !m.isLive(signer)):
		case signer != m.config.Self && m.sendsStallNotices(signer):
			regularVoterCount++
		default: // A release without notices follows its own timers, which are presumably these.
			timeoutSlots, delayBounds = append(timeoutSlots, own.TimeoutSlot), append(delayBounds, own.DelayBound)
		}
	}
	if agreed = own; len(timeoutSlots) > faultyCount { // Both values are within those of the honest signers, unless few are live.
		slices.Sort(timeoutSlots)
		slices.Sort(delayBounds)
		agreed = turnTimers{timeoutSlots[faultyCount], max(minDelayBound, delayBounds[len(delayBounds)-1-faultyCount])}
	}
	// A signer that returns is about to join, and a regular vote in the meantime would cost this one the current turn.
	return agreed, regularVoterCount <= faultyCount || (m.slotVoter.turn.isActive && len(timeoutSlots) > faultyCount)
}

func (m *Machine) sendsStallNotices(signer protocol.MemberIndex) bool {
	capabilities, _ := protocol.GetCapabilities(m.config.Peers, signer)
	return capabilities.MessageTypes.Contains(TypeStallNotice)
}

// sendStallNotice sends the first notice of a stall at once, and repeats it for the signers that restart or lose it.
func (m *Machine) sendStallNotice(own turnTimers) {
	interval := retransmissionInterval
	if m.countLiveSigners() < m.epoch.Quorum {
		interval = noticeIntervalWithoutQuorum
	}
	if m.findStallNotice(m.config.Self) != nil && m.clock.elapsed < m.slotVoter.noticeSentAt+interval {
		return
	}
	notice := &StallNotice{FinalView: m.qualifyView(m.finalView), turnTimers: own}
	m.peers[m.config.Self].stallNotice, m.slotVoter.noticeSentAt = notice, m.clock.elapsed
	m.sendMessage(slices.Clone(m.epoch.Signers), notice)
}
