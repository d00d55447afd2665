package outbox

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Until protocol version 4 is active, a node of release 0.3.0 can retry a lack of funds or an expiry under the same ID. It first
// announces that to its member's other nodes. This file keeps such a node from reporting the earlier outcome, on which a
// client may refund its customer. It can go with the live operation of version 3.

const (
	// maxAnnouncementCount holds the full outboxes of the member's other nodes.
	maxAnnouncementCount = protocol.MaxSecondaryCount * maxBacklogCount
	// announcementPruningIntervalMs is the ledger time between two deletions of the passed announcements.
	announcementPruningIntervalMs = 10_000
	// maxUnannouncedAge is below the age of its entry at which release 0.3.0 acknowledges a retry that it could not announce.
	maxUnannouncedAge = 5 * time.Second
	// minRetryAge is the age from which every current checkpoint has an entry.
	minRetryAge = protocol.MaxFinalityLag + time.Second
)

// Announcement identifies a retry that another node of the member has stored. That of a payment file can have a new ID and no Predecessor.
type Announcement struct {
	ID          protocol.OperationID
	Predecessor protocol.Predecessor
	ExpiresAtMs int64
}

// announcements holds the latest Announcement of each ID from the member's other nodes.
type announcements struct {
	byID       map[protocol.OperationID]Announcement
	prunedAtMs int64
	// firstTimeMs is when the node joined, or lost its outbox. It may lack the announcements before that time.
	firstTimeMs int64
}

// SetFirstAnnouncementTime reports that the node may lack the announcements before timeMs.
func (m *Machine) SetFirstAnnouncementTime(timeMs int64) { m.ids.announced.firstTimeMs = timeMs }

// AddAnnouncements reports attempts that another node of the member has stored. It returns the new ones, and how many exceeded maxAnnouncementCount.
func (m *Machine) AddAnnouncements(list []Announcement) (newList []Announcement, droppedCount int) {
	if m.ids.announced.byID == nil {
		m.ids.announced.byID = map[protocol.OperationID]Announcement{}
	}
	maxExpiryMs := m.config.GetTime().UnixMilli() + m.config.Network.Timing.MaxLifetimeMs
	for _, added := range list {
		added.ExpiresAtMs = min(added.ExpiresAtMs, maxExpiryMs)
		switch known, isKnown := m.ids.announced.byID[added.ID]; {
		case !isKnown && len(m.ids.announced.byID) >= maxAnnouncementCount:
			droppedCount++
		case added.Predecessor > known.Predecessor || (added.Predecessor == known.Predecessor && added.ExpiresAtMs > known.ExpiresAtMs):
			m.ids.announced.byID[added.ID], newList = added, append(newList, added)
		}
	}
	return newList, droppedCount
}

// isAnnounced reports whether another node has an attempt of key that follows latest and can still execute.
func (c *idClassifier) isAnnounced(key protocol.OperationKey, latest protocol.Predecessor) bool {
	announced, isKnown := c.announced.byID[key.ID]
	return isKnown && key.Member == c.config.Self && announced.Predecessor >= latest && announced.ExpiresAtMs >= c.getFinalTimeMs() && !c.isRemoved(key.Member)
}

func (c *idClassifier) pruneAnnouncements() {
	if finalTimeMs := c.getFinalTimeMs(); finalTimeMs >= c.announced.prunedAtMs+announcementPruningIntervalMs {
		c.announced.prunedAtMs = finalTimeMs
		maps.DeleteFunc(c.announced.byID, func(_ protocol.OperationID, announced Announcement) bool { return announced.ExpiresAtMs < finalTimeMs })
	}
}

// isRetriable reports whether protocol version 3 admits an attempt after state.
func (c *idClassifier) isRetriable(state State) bool {
	if state.Status != StatusRejected {
		return state.Status == StatusExpired && !state.HasPosition()
	}
	head := c.config.Store.GetHead()
	return ledger.Entry{Operation: state.Operation, Outcome: state.Outcome}.IsRetriable() && head.Configuration.IsVersion2() &&
		(head.Records.IsRetriable(state.Position) || state.Slot < head.GetWindowStart(c.config.Network.Timing))
}

func (v *ledgerView) hasOtherNodes(member protocol.MemberIndex) bool {
	return member == v.config.Self && !v.isRemoved(member) && len(v.final.Configuration.ListIdentityKeys(member)) > 1
}

func (c *idClassifier) measureAge(slot protocol.Slot) time.Duration {
	return c.config.GetTime().Sub(c.config.Network.GetSlotTime(slot))
}

// mayMissRetry reports whether another node may have acknowledged a retry, unknown to this one, of an outcome of member at slot.
func (c *idClassifier) mayMissRetry(member protocol.MemberIndex, slot protocol.Slot) bool {
	network, firstTimeMs := c.config.Network, c.announced.firstTimeMs
	mayLackAnnouncement := network.GetSlotTimeMs(slot) < firstTimeMs && c.getFinalTimeMs() <= firstTimeMs+network.Timing.MaxLifetimeMs
	return !c.isCurrent(member) || (c.hasOtherNodes(member) && (mayLackAnnouncement || c.measureAge(max(slot, c.final.Checkpoint.Slot)) > maxUnannouncedAge))
}

// checkVersion3Report fails if a node of release 0.3.0 can contradict state, which may be empty.
func (c *idClassifier) checkVersion3Report(state State, entries *idEntries) error {
	if entries.IsPermanent {
		return nil
	}
	key, isRetriable := entries.Key, c.isRetriable(state)
	switch {
	case isRetriable && c.mayMissRetry(key.Member, state.Slot):
		return ErrNotCurrent
	case isRetriable || state.Operation == nil:
		if c.isAnnounced(key, max(entries.Entry.ConvertToPredecessor(), entries.getLastMarker())) {
			return ErrAnnounced
		}
	case state.Status == StatusRejected || state.Operation.GetPredecessor() == protocol.NoPredecessor || !needsMarker(state.Operation.Kind):
	case c.hasOtherNodes(key.Member) && (!state.Status.IsTerminal() || c.measureAge(state.Slot) < minRetryAge):
		return ErrAnnounced // This node announces nothing, so another one may still report the earlier outcome.
	}
	return nil
}

// checkVersion3Resolution is checkVersion3Report for the requests that waited until resolved ended with state.
func (c *idClassifier) checkVersion3Resolution(resolved *record, state State) error {
	switch {
	case state.IsPermanent || !c.isRetriable(state):
	case resolved.isRepeatedWhileBehind && c.mayMissRetry(state.Operation.Member, state.Slot): // That repeat may follow a paid retry.
		return ErrNotCurrent
	case c.isAnnounced(state.Operation.GetKey(), max(state.Marker, protocol.NewPredecessor(state.Position))):
		return ErrAnnounced
	}
	return nil
}

// checkRetryOf refuses an operation that names a predecessor, unless it repeats a retry that an earlier release accepted, or the ID is paid.
func checkRetryOf(operation *protocol.Operation, stored State, entries *idEntries) error {
	predecessor := operation.GetPredecessor()
	switch {
	case predecessor == protocol.NoPredecessor || stored.Status == StatusFinal || (stored.Operation != nil && stored.Operation.GetPredecessor() >= predecessor):
		return nil
	case entries.IsPermanent:
		return fmt.Errorf("id %s: %w", operation.ID, ErrInvalidPredecessor)
	}
	return fmt.Errorf("id %s: %w", operation.ID, ErrAwaitsVersion4)
}

// nameToggledEntry makes operation, which pays nothing, follow the entry that protocol version 3 takes for its marker.
// Otherwise a token could block its revocation with a payment.
func nameToggledEntry(operation *protocol.Operation, entries *idEntries) {
	if toggled := max(entries.getLastMarker(), entries.Collision.ConvertToPredecessor()); toggled != protocol.NoPredecessor {
		operation.SetPredecessor(toggled)
		operation.Hash = sha256.Sum256(operation.AppendTo(nil))
	}
}
