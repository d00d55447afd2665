package outbox

import (
	"maps"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node tells the other nodes of its member of each attempt that follows a rejection or an expiry, before it acknowledges the
// attempt. They would otherwise report the earlier outcome, on which a client may refund its customer.

const (
	// maxAnnouncementCount holds the full outboxes of the member's other nodes.
	maxAnnouncementCount = protocol.MaxSecondaryCount * maxBacklogCount
	// announcementPruningIntervalMs is the ledger time between two deletions of the passed announcements.
	announcementPruningIntervalMs = 10_000
)

// Announcement identifies an attempt of the node's member that names a predecessor, or has SubmitOptions.ReplacesRejected.
type Announcement struct {
	ID          protocol.OperationID
	Predecessor protocol.Predecessor
	ExpiresAtMs int64
}

// NewAnnouncement returns the Announcement of attempt.
func NewAnnouncement(attempt *protocol.Operation) Announcement {
	return Announcement{attempt.ID, attempt.GetPredecessor(), attempt.ExpiresAtMs}
}

// announcements holds the latest Announcement of each ID from the member's other nodes.
type announcements struct {
	byID       map[protocol.OperationID]Announcement
	prunedAtMs int64
	surpluses  map[string]announcedSurplus // By account.
}

// ListAnnouncements returns those of the attempts of member in w. The driver delivers them before Machine.CompleteWrite.
// It may run concurrently with the machine.
func (w *Write) ListAnnouncements(member protocol.MemberIndex) (list []Announcement) {
	addAttempt := func(attempt *protocol.Operation, replacesRejected bool) {
		if (attempt.GetPredecessor() != protocol.NoPredecessor || replacesRejected) && attempt.Member == member {
			list = append(list, NewAnnouncement(attempt))
		}
	}
	for _, item := range w.items {
		if item.batch == nil {
			addAttempt(item.operation, item.replacesRejected)
		}
		for _, index := range item.indexes {
			addAttempt(&item.batch.Operations[index], false)
		}
	}
	return list
}

// announceRepeat makes RequestSync wait for another announcement of pending, if that is a retry of the node's member.
// A restart or a lost connection may have prevented the earlier ones. pending may be nil.
func (m *Machine) announceRepeat(pending *record, replacesRejected bool) {
	if pending == nil {
		return
	}
	if replacesRejected {
		pending.replacesRejected, m.retries[pending] = true, true
	}
	if m.retries[pending] && pending.announcementGroup != m.openGroup {
		pending.announcementGroup = m.openGroup
		m.appendItem(Item{operation: pending.operation, replacesRejected: pending.replacesRejected, isRepeat: true, isHeld: true})
	}
}

// ListPendingAnnouncements returns those of up to limit durable attempts of the node's member, in no order.
func (m *Machine) ListPendingAnnouncements(limit int) (list []Announcement) {
	for retry := range m.retries {
		if attempt := retry.operation; retry.group.isDurable() && !m.isPassed(attempt) {
			list = append(list, NewAnnouncement(attempt))
		}
		if len(list) == limit {
			break
		}
	}
	return list
}

// AddAnnouncements reports attempts that another node of the member has stored. It returns the new ones, and how many exceeded maxAnnouncementCount.
func (m *Machine) AddAnnouncements(list []Announcement) (newList []Announcement, droppedCount int) {
	if m.announced.byID == nil {
		m.announced.byID = map[protocol.OperationID]Announcement{}
	}
	maxExpiryMs := m.config.GetTime().UnixMilli() + m.config.Network.Timing.MaxLifetimeMs
	for _, added := range list {
		added.ExpiresAtMs = min(added.ExpiresAtMs, maxExpiryMs)
		switch known, isKnown := m.announced.byID[added.ID]; {
		case !isKnown && len(m.announced.byID) >= maxAnnouncementCount:
			droppedCount++
		case added.Predecessor > known.Predecessor || (added.Predecessor == known.Predecessor && added.ExpiresAtMs > known.ExpiresAtMs):
			m.announced.byID[added.ID], newList = added, append(newList, added)
		}
	}
	return newList, droppedCount
}

// isAnnounced reports whether another node has an attempt of key that follows latest and can still execute.
func (m *Machine) isAnnounced(key protocol.OperationKey, latest protocol.Predecessor) bool {
	announced, isKnown := m.announced.byID[key.ID]
	return isKnown && key.Member == m.config.Self && announced.Predecessor >= latest && announced.ExpiresAtMs >= m.getFinalTimeMs() && !m.isRemoved(key.Member)
}

func (m *Machine) pruneAnnouncements() {
	if finalTimeMs := m.getFinalTimeMs(); finalTimeMs >= m.announced.prunedAtMs+announcementPruningIntervalMs {
		m.announced.prunedAtMs = finalTimeMs
		maps.DeleteFunc(m.announced.byID, func(_ protocol.OperationID, announced Announcement) bool { return announced.ExpiresAtMs < finalTimeMs })
	}
}
