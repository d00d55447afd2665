package slotvote

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Times are multiples of Δ, the bound on the one-way delay. journal/decisions/consensus/slot-votes.md has their measurements.
const (
	// switchDelayFactor lets the last vote be notarized and finalized before a conflicting one prevents that.
	switchDelayFactor = 2
	// After nominationTimeoutFactor without a finalization, a signer tells the others. NoticeLeadSlots later, a nominator selects the chain.
	nominationTimeoutFactor = 20
	NoticeLeadSlots         = 4
	// A nominator's turn covers the delivery of the locks, the nomination, a fetch, the votes and their certificate.
	nominatorTurnFactor   = 6
	minNominatorTurnSlots = 2
	maxProgressDelay      = 4 * time.Second
)

// Pacer selects the slots at which a signer votes. It has no part in safety.
type Pacer struct {
	network *protocol.Network
	// progressTime is the later of finalTime, that of the last finalization, and the start of voting.
	progressTime, finalTime time.Time
	createdAt               time.Time
	lastVoteTime            time.Time
}

// NewPacer returns the pacer of a signer that starts at now.
func NewPacer(network *protocol.Network, now time.Time) Pacer {
	return Pacer{network: network, progressTime: now, createdAt: now}
}

// RecordVotingStart counts the time without a finalization from now. Signers that restart together thus cast regular
// votes, as those of release 0.2.0 do.
func (p *Pacer) RecordVotingStart(now time.Time) { p.progressTime = now }

// IsStallSlot reports whether a vote at slot shows that its signer ran in a stall that began before this signer started.
func (p *Pacer) IsStallSlot(slot protocol.Slot) bool {
	slotTime := p.network.GetSlotTime(slot)
	return slotTime.After(p.finalTime) && slotTime.Before(p.createdAt)
}

// JoinStall counts the time without a finalization from the last one, as the signers that kept running do.
func (p *Pacer) JoinStall() {
	if !p.finalTime.IsZero() {
		p.progressTime = p.finalTime
	}
}

// RecordProgress notes a new finalization at slot. One that other signers have had for long, as after a
// partition, must not end this signer's turns while theirs continue.
func (p *Pacer) RecordProgress(now time.Time, slot protocol.Slot) {
	progressTime := now.Add(min(0, p.network.GetSlotTime(slot).Add(maxProgressDelay).Sub(now)))
	if progressTime.After(p.finalTime) {
		p.finalTime = progressTime
	}
	if progressTime.After(p.progressTime) {
		p.progressTime = progressTime
	}
}

// RecordVote notes an own notarize vote.
func (p *Pacer) RecordVote(now time.Time) { p.lastVoteTime = now }

// GetSwitchTime returns when a vote may conflict with the last one. That vote's notarization needs the
// slowest honest signer, which may have to fetch the block first.
func (p *Pacer) GetSwitchTime(extendsAnchor bool, delayBound time.Duration) time.Time {
	if extendsAnchor {
		return p.lastVoteTime.Add(switchDelayFactor * delayBound)
	}
	return p.lastVoteTime.Add(delayBound)
}

// GetTimeoutSlot returns the slot after which this signer expects nominations.
func (p *Pacer) GetTimeoutSlot(delayBound time.Duration) protocol.Slot {
	return p.network.GetSlotAt(p.progressTime.Add(nominationTimeoutFactor*delayBound)) + NoticeLeadSlots
}

// GetNominatorTurn returns the first slot of the current and of the next turn.
func (p *Pacer) GetNominatorTurn(now time.Time, delayBound time.Duration) (firstSlot, nextSlot protocol.Slot) {
	interval, slot := p.computeInterval(minNominatorTurnSlots, nominatorTurnFactor*delayBound), p.network.GetSlotAt(now)
	firstSlot = slot - slot%interval
	return firstSlot, firstSlot + interval
}

// computeInterval doubles slotCount until it lasts duration. Signers that measure different delays thus still share slots.
func (p *Pacer) computeInterval(slotCount protocol.Slot, duration time.Duration) protocol.Slot {
	for time.Duration(slotCount)*p.network.GetSlotDuration() < duration {
		slotCount *= 2
	}
	return slotCount
}
