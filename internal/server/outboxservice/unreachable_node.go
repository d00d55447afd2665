package outboxservice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// Nodes of one member that cannot exchange announcements in time agree through the ledger. One acknowledges an unconfirmed retry only once its entry is
// acknowledgmentDelay old, and the other reports an earlier outcome only at a checkpoint that is younger. See journal/bug-unpaid-report-after-retry.md.

const (
	// contactTimeout is the longest interval between two announcement messages of a reachable node.
	contactTimeout = time.Second
	// maxRoundTripAge bounds the age of the latest message that a reachable node has confirmed. A connection delivers in
	// order, so no earlier announcement of that node is still in transit.
	maxRoundTripAge = 2500 * time.Millisecond
	// contactExpiryDelay is the time after an announcement at which its recipient has it or has lost contact. It exceeds
	// maxRoundTripAge by a margin for the duration of a look-up.
	contactExpiryDelay = maxRoundTripAge + 500*time.Millisecond
	// minContactDuration is the greatest age of a current checkpoint. A node with shorter contact may have missed a retry that its checkpoint lacks.
	minContactDuration = 12 * time.Second
	// maxUnannouncedAge bounds the age of the checkpoint at which such a node reports an outcome that a retry can follow.
	maxUnannouncedAge = 5 * time.Second
	// acknowledgmentDelay exceeds maxUnannouncedAge by a margin for the difference between the nodes' clocks.
	acknowledgmentDelay = maxUnannouncedAge + time.Second
	// replacementDelay is the acknowledgmentDelay of a retry under another ID, which is unknown at any current checkpoint that lacks it.
	replacementDelay = minContactDuration + time.Second
)

var errMissedAnnouncements = fmt.Errorf("%w, through another node of this member that was unreachable", outbox.ErrNotCurrent)

// contact is the latest period in which a node's announcement messages arrived without a contactTimeout or a gap in their sequences.
type contact struct {
	startTime, endTime time.Time
	nextSequence       uint64
	// confirmedSendTime is when this node sent the latest message that the other has confirmed.
	confirmedSendTime time.Time
	hasRepeat         bool // The node has repeated its pending announcements since this one started.
}

// contacts tracks the messages of the member's other nodes.
type contacts struct {
	mutex  sync.Mutex
	byNode map[protocol.MemberIndex]contact
}

func (c *contacts) recordMessage(sender protocol.MemberIndex, sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, latest, isRepeat := time.Now(), c.byNode[sender], sequence == repeatSequence
	if now.Sub(latest.endTime) > contactTimeout || (!isRepeat && sequence != latest.nextSequence) {
		latest.startTime = now
	}
	if !isRepeat {
		latest.nextSequence = sequence + 1
	}
	latest.endTime, latest.hasRepeat = now, latest.hasRepeat || isRepeat
	c.byNode[sender] = latest
}

func (c *contacts) recordRoundTrip(node protocol.MemberIndex, sendTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := c.byNode[node]
	latest.confirmedSendTime = sendTime
	c.byNode[node] = latest
}

func (c *contacts) hasRepeats(nodes []protocol.MemberIndex) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool { return !c.byNode[node].hasRepeat })
}

// hasContact reports whether each of nodes has been reachable for the last minContactDuration.
func (c *contacts) hasContact(nodes []protocol.MemberIndex) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool {
		latest := c.byNode[node]
		return time.Since(latest.endTime) > contactTimeout || time.Since(latest.startTime) < minContactDuration || time.Since(latest.confirmedSendTime) > maxRoundTripAge
	})
}

func (s *Service) listOtherNodes() []protocol.MemberIndex {
	if s.config.ListOtherNodes == nil {
		return nil
	}
	return s.config.ListOtherNodes()
}

func (s *Service) measureAge(slot protocol.Slot) time.Duration {
	return s.config.GetTime().Sub(s.config.Network.GetSlotTime(slot))
}

// requestStart is the node's time and checkpoint before a request reads any state.
type requestStart struct {
	time      time.Time
	finalSlot protocol.Slot
	// These are those of outbox.SubmitOptions.
	replacesRejected, defersAcknowledgment bool
}

func (r requestStart) getDelay() time.Duration {
	if r.replacesRejected {
		return replacementDelay
	}
	return acknowledgmentDelay
}

func (s *Service) startRequest() requestStart {
	return requestStart{time: s.config.GetTime(), finalSlot: s.config.Store.GetHead().Checkpoint.Slot}
}

// checkMissedAnnouncements fails if, before start, another node may have acknowledged an attempt that follows state.
func (s *Service) checkMissedAnnouncements(state outbox.State, start requestStart) error {
	isRetriable := state.Status == outbox.StatusExpired ||
		(state.Status == outbox.StatusRejected && state.Outcome == protocol.OutcomeInsufficientFunds && state.Operation.Kind == protocol.KindTransfer)
	if !isRetriable || state.Operation.Member != s.config.Self || s.config.Store.GetHead().Configuration.Members[s.config.Self].State == protocol.MemberRemoved {
		return nil
	}
	isInformed := start.time.Sub(s.config.Network.GetSlotTime(max(start.finalSlot, state.Slot))) <= maxUnannouncedAge ||
		s.confirmations.contacts.hasContact(s.listOtherNodes())
	if isInformed && !s.mayLackAnnouncement(state, start) {
		return nil
	}
	return fmt.Errorf("id %s: %w", state.Operation.ID, errMissedAnnouncements)
}

// mayLackAnnouncement reports whether a retry of state may have been announced before firstAnnouncementTimeMs, and can still execute.
func (s *Service) mayLackAnnouncement(state outbox.State, start requestStart) bool {
	network := s.config.Network
	return network.GetSlotTimeMs(state.Slot) < s.firstAnnouncementTimeMs &&
		network.GetSlotTimeMs(start.finalSlot) <= s.firstAnnouncementTimeMs+network.Timing.MaxLifetimeMs &&
		!s.confirmations.contacts.hasRepeats(s.listOtherNodes())
}

// needsDelay reports whether result would acknowledge a retry while another node may report the outcome before it.
func (s *Service) needsDelay(result *outbox.Result, start requestStart) bool {
	switch {
	case result.Err != nil || result.Operation.Member != s.config.Self || (result.Operation.GetPredecessor() == protocol.NoPredecessor && !start.replacesRejected):
		return false
	case start.defersAcknowledgment || result.Status == outbox.StatusRejected || result.Status == outbox.StatusExpired:
		return false
	case result.Status.IsTerminal() && s.measureAge(result.Slot) >= replacementDelay: // Every current checkpoint has the entry.
		return false
	}
	return !s.confirmations.isConfirmed(outbox.NewAnnouncement(result.Operation), s.listOtherNodes())
}

// announceResults announces the attempts of the results that need a delay, and waits for the nodes that are not silent. No write
// has announced one that is already on the ledger or was accepted elsewhere, and an earlier announcement may have been lost.
func (s *Service) announceResults(results []outbox.Result, start requestStart) {
	var announcements []outbox.Announcement
	for index := range results {
		if result := &results[index]; s.needsDelay(result, start) {
			announcements = append(announcements, outbox.NewAnnouncement(result.Operation))
		}
	}
	if len(announcements) > 0 {
		s.deliverMessages(buildAnnouncementMessages(announcements), s.listOtherNodes())
	}
}

// confirmResults returns once the member's other nodes cannot contradict results. It replaces those for which it cannot
// ensure that. waitTimeout is how long the request has already waited for them.
func (s *Service) confirmResults(ctx context.Context, results []outbox.Result, start requestStart, waitTimeout time.Duration) {
	s.announceResults(results, start)
	var indexes []int
	var delayed []outbox.Result
	for index := range results {
		if result := &results[index]; s.needsDelay(result, start) {
			indexes, delayed = append(indexes, index), append(delayed, *result)
		} else if err := s.checkMissedAnnouncements(result.State, start); err != nil {
			*result = outbox.Result{Err: err}
		}
	}
	if len(delayed) == 0 {
		return
	}
	s.WaitUntilTerminal(ctx, delayed, time.After(acknowledgmentDelay-waitTimeout))
	announcementTime := time.Now()
	s.announceResults(delayed, start)
	for offset, result := range delayed {
		if s.needsDelay(&result, start) && !s.waitForDelay(ctx, result.State, start.getDelay(), announcementTime) {
			result = outbox.Result{Err: fmt.Errorf("%w: the retry is stored, but another node of this member is unreachable", outbox.ErrInterrupted)}
		}
		results[indexes[offset]] = result
	}
}

// WaitForConfirmation returns once the member's other nodes cannot report the outcome before state, which a look-up found, or ctx
// has ended. It returns at once unless state is a terminal retry, and outlasts ctx by at most confirmationTimeout.
func (s *Service) WaitForConfirmation(ctx context.Context, state outbox.State) {
	if !state.Status.IsTerminal() || ctx.Err() != nil {
		return
	}
	results, announcementTime := []outbox.Result{{State: state}}, time.Now()
	s.announceResults(results, requestStart{})
	if s.needsDelay(&results[0], requestStart{}) {
		s.waitForDelay(ctx, state, acknowledgmentDelay, announcementTime)
	}
}

// waitForDelay reports whether state has a final entry that has become delay old. While a current checkpoint can lack the
// entry, it also waits for contactExpiryDelay after announcementTime, at which the attempt was last announced.
func (s *Service) waitForDelay(ctx context.Context, state outbox.State, delay time.Duration, announcementTime time.Time) bool {
	if !state.Status.IsTerminal() {
		return false
	}
	age := max(0, s.measureAge(state.Slot))
	select {
	case <-time.After(max(delay-age, min(replacementDelay-age, contactExpiryDelay-time.Since(announcementTime)))):
		return true
	case <-ctx.Done():
	case <-s.stopped:
	}
	return false
}
