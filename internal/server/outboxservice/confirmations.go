package outboxservice

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	// confirmationTimeout bounds how long a node that is down or cut off delays a write. It then delays none
	// until it has confirmed a message again.
	confirmationTimeout = time.Second
	// confirmationRetention is the minimum time for which a sent message and a confirmed attempt are tracked. A request
	// announces an untracked attempt again.
	confirmationRetention = replacementDelay
)

// sentMessage is an announcement message with a sequence of its own.
type sentMessage struct {
	sendTime      time.Time
	announcements []outbox.Announcement
	awaited       []protocol.MemberIndex // The recipients that were not silent at sendTime and have not confirmed it.
	complete      chan struct{}          // Closed when awaited is empty.
}

type confirmedAttempt struct {
	node         protocol.MemberIndex
	announcement outbox.Announcement
}

// confirmations tracks which attempts each of the member's other nodes has stored. A confirmation covers only its own
// message, because a lost connection drops earlier ones.
type confirmations struct {
	// sendMutex makes the messages leave in the order of their sequences, and guards nextSequence.
	sendMutex sync.Mutex
	// nextSequence starts at a random value, so that no confirmation from before a restart matches a message.
	nextSequence uint64

	mutex sync.Mutex
	sent  map[uint64]*sentMessage // By sequence.
	// confirmed holds the attempts of the current and the previous confirmationRetention.
	confirmed [2]map[confirmedAttempt]bool
	rotatedAt time.Time
	// silent are the nodes that have missed a confirmationTimeout since their last confirmation. No request waits for their confirmations.
	silent   map[protocol.MemberIndex]bool
	contacts contacts
}

func newConfirmations(firstSequence uint64) *confirmations {
	return &confirmations{
		nextSequence: firstSequence, sent: map[uint64]*sentMessage{},
		confirmed: [2]map[confirmedAttempt]bool{{}}, silent: map[protocol.MemberIndex]bool{},
		contacts: contacts{byNode: map[protocol.MemberIndex]contact{}},
	}
}

func (c *confirmations) trackMessage(message *announcementMessage, nodes []protocol.MemberIndex) *sentMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sent := &sentMessage{sendTime: time.Now(), announcements: message.announcements, complete: make(chan struct{})}
	sent.awaited = slices.DeleteFunc(slices.Clone(nodes), func(node protocol.MemberIndex) bool { return c.silent[node] })
	if len(sent.awaited) == 0 {
		close(sent.complete)
	}
	c.sent[message.sequence] = sent
	return sent
}

func (c *confirmations) recordTimeout(sent *sentMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range sent.awaited {
		c.silent[node] = true
	}
}

func (c *confirmations) recordConfirmation(sender protocol.MemberIndex, sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.silent, sender)
	sent := c.sent[sequence]
	if sent == nil {
		return
	}
	c.contacts.recordRoundTrip(sender, sent.sendTime)
	for _, announcement := range sent.announcements {
		c.confirmed[0][confirmedAttempt{sender, announcement}] = true
	}
	if index := slices.Index(sent.awaited, sender); index >= 0 {
		if sent.awaited = slices.Delete(sent.awaited, index, index+1); len(sent.awaited) == 0 {
			close(sent.complete)
		}
	}
}

// isConfirmed reports whether each of nodes has confirmed a message with announcement.
func (c *confirmations) isConfirmed(announcement outbox.Announcement, nodes []protocol.MemberIndex) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool {
		attempt := confirmedAttempt{node, announcement}
		return !c.confirmed[0][attempt] && !c.confirmed[1][attempt]
	})
}

// pruneEntries applies confirmationRetention.
func (c *confirmations) pruneEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.Sub(c.rotatedAt) >= confirmationRetention {
		c.confirmed, c.rotatedAt = [2]map[confirmedAttempt]bool{{}, c.confirmed[0]}, now
		maps.DeleteFunc(c.sent, func(_ uint64, sent *sentMessage) bool { return now.Sub(sent.sendTime) >= confirmationRetention })
	}
}

// sendTrackedMessage gives message the next sequence, and sends it to nodes.
func (s *Service) sendTrackedMessage(message *announcementMessage, nodes []protocol.MemberIndex) *sentMessage {
	s.confirmations.sendMutex.Lock()
	defer s.confirmations.sendMutex.Unlock()
	message.messageType, message.sequence = TypeAnnouncements, s.confirmations.nextSequence
	s.confirmations.nextSequence++
	sent := s.confirmations.trackMessage(message, nodes)
	s.config.Send(protocol.Envelope{Recipients: nodes, Message: message})
	return sent
}

// deliverMessages returns once each of nodes has confirmed all messages or is silent.
func (s *Service) deliverMessages(messages []*announcementMessage, nodes []protocol.MemberIndex) {
	if len(messages) == 0 {
		return
	}
	sentMessages := make([]*sentMessage, len(messages))
	for index, message := range messages {
		sentMessages[index] = s.sendTrackedMessage(message, nodes)
	}
	timeout := time.After(confirmationTimeout)
	for _, sent := range sentMessages {
		select {
		case <-sent.complete:
		case <-timeout:
			s.confirmations.recordTimeout(sent)
			return
		case <-s.stopped:
			return
		}
	}
}
