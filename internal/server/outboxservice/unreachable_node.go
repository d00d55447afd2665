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

// Nodes of one member that cannot exchange announcements agree through the ledger. One acknowledges a retry only once its entry is
// acknowledgmentDelay old, and the other reports an earlier outcome only at a checkpoint that is younger. See journal/bug-unpaid-report-after-retry.md.

const (
	// contactTimeout is the longest interval between two announcement messages of a reachable node.
	contactTimeout = time.Second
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

// contact is the latest period in which a node's announcement messages arrived without a contactTimeout.
type contact struct {
	startTime, endTime time.Time
	hasRepeat          bool // The node has repeated its pending announcements since this one started.
}

// contacts tracks the messages of the member's other nodes. The zero value has none.
type contacts struct {
	mutex  sync.Mutex
	byNode map[protocol.MemberIndex]contact
}

func (c *contacts) recordMessage(sender protocol.MemberIndex, isRepeat bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, latest := time.Now(), c.byNode[sender]
	if now.Sub(latest.endTime) > contactTimeout {
		latest.startTime = now
	}
	if c.byNode == nil {
		c.byNode = map[protocol.MemberIndex]contact{}
	}
	c.byNode[sender] = contact{latest.startTime, now, latest.hasRepeat || isRepeat}
}

func (c *contacts) hasRepeats(nodes []protocol.MemberIndex) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool { return !c.byNode[node].hasRepeat })
}

// hasContact reports whether each of nodes has been reachable for the last minDuration.
func (c *contacts) hasContact(nodes []protocol.MemberIndex, minDuration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool {
		return time.Since(c.byNode[node].endTime) > contactTimeout || time.Since(c.byNode[node].startTime) < minDuration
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
		s.confirmations.contacts.hasContact(s.listOtherNodes(), minContactDuration)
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
	case result.Status.IsTerminal() && s.measureAge(result.Slot) >= start.getDelay():
		return false
	}
	nodes := s.listOtherNodes()
	return s.confirmations.isAnySilent(nodes) || !s.confirmations.contacts.hasContact(nodes, 0)
}

// confirmResults returns once the member's other nodes cannot contradict results. It replaces those for which it cannot
// ensure that. waitTimeout is how long the request has already waited for them.
func (s *Service) confirmResults(ctx context.Context, results []outbox.Result, start requestStart, waitTimeout time.Duration) {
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
	for offset, result := range delayed {
		if s.needsDelay(&result, start) && !s.waitForDelay(ctx, result.State, start.getDelay()) {
			result = outbox.Result{Err: fmt.Errorf("%w: the retry is stored, but another node of this member is unreachable", outbox.ErrInterrupted)}
		}
		results[indexes[offset]] = result
	}
}

// waitForDelay reports whether state has a final entry that has become delay old.
func (s *Service) waitForDelay(ctx context.Context, state outbox.State, delay time.Duration) bool {
	if !state.Status.IsTerminal() {
		return false
	}
	select {
	case <-time.After(min(delay, delay-s.measureAge(state.Slot))):
		return true
	case <-ctx.Done():
	case <-s.stopped:
	}
	return false
}
