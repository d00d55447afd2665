package subscription

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	selectionInterval = 250 * time.Millisecond
	// deliveryTimeout is how much later than another holder the source may be, beyond the time of a transfer.
	deliveryTimeout = 150 * time.Millisecond
	// A miss adds missPenalty to a score, and a delivery subtracts 1. Three consecutive misses
	// thus replace the source, and so does a lasting loss of more than one item in five.
	missPenalty  = 4
	maxMissScore = 3 * missPenalty

	dropUnsubscribed = "subscription_unrequested"
)

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Config
	Peers protocol.PeerView
	// DeliverBlock receives a block whose header is verified, and whose body matches it and has the envelopes
	// of this node's member. The batch signatures are unchecked.
	DeliverBlock func(from protocol.MemberIndex, block *protocol.Block)
	// AnnounceBlock receives a verified header whose body is overdue, and a peer that claims to have it.
	AnnounceBlock func(from protocol.MemberIndex, header *protocol.Header)
	// DeliverCertificate verifies a certificate, and passes it on unless it returns an error.
	DeliverCertificate func(from protocol.MemberIndex, certificate *protocol.Certificate) error
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Client keeps a node's subscriptions while it is a subscriber, and is idle otherwise. It is safe for concurrent use.
type Client struct {
	config                           ClientConfig
	deliveredBlocks, replacedHolders prometheus.Counter
	// mode is the Mode for the source. It changes under mutex.
	mode atomic.Uint32

	mutex        sync.Mutex
	holders      []protocol.MemberIndex // The first is the source.
	failureTimes map[protocol.MemberIndex]time.Time
	renewedAt    time.Time
	source       *sourceState
	blocks       map[protocol.Turn][]*trackedBlock
	// recentSizeBytes is a decaying maximum of the delivered bodies' sizes.
	recentSizeBytes int
	certificates    certificateState
}

// sourceState is the record of one subscription to a source.
type sourceState struct {
	selectedAt, deliveredAt time.Time
	// The scores are separate, or timely blocks would hide that every finalization is missing.
	blockMissScore, finalizationMissScore int
}

// NewClient returns a client in ModeNone.
func NewClient(config ClientConfig) *Client {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "lindqvist_subscription_" + name, Help: help})
	}
	return &Client{
		config: config, failureTimes: map[protocol.MemberIndex]time.Time{}, blocks: map[protocol.Turn][]*trackedBlock{}, source: &sourceState{},
		certificates:    certificateState{isRequestScheduled: map[protocol.MemberIndex]bool{}},
		deliveredBlocks: newCounter("blocks_total", "Filtered blocks that the source delivered."),
		replacedHolders: newCounter("replaced_holders_total", "Holders that were replaced for a refusal, an invalid block, or omitted blocks or finalizations."),
	}
}

// StartOrUpdate sets what the source sends. A node that is catching up has no use for live blocks.
func (c *Client) StartOrUpdate(needsBlocks bool) {
	mode := ModeCertificates
	if needsBlocks {
		mode = ModeBlocks
	}
	if c.getMode() == mode {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if Mode(c.mode.Swap(uint32(mode))) == ModeNone {
		c.config.RunAfter(selectionInterval, c.runSelection)
	}
	c.source, c.renewedAt = &sourceState{selectedAt: c.config.GetTime()}, time.Time{}
	c.updateSubscriptionsLocked()
}

func (c *Client) getMode() Mode { return Mode(c.mode.Load()) }

func (c *Client) runSelection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.blocks, func(turn protocol.Turn, _ []*trackedBlock) bool { return !c.config.isRecent(turn.Slot) })
	c.updateSubscriptionsLocked()
	c.config.RunAfter(selectionInterval, c.runSelection)
}

func (c *Client) isSourceLocked(node protocol.MemberIndex) bool {
	return len(c.holders) > 0 && c.holders[0] == node
}

// admitSenderLocked reports whether this node has a subscription at from, and counts a drop otherwise.
func (c *Client) admitSenderLocked(from protocol.MemberIndex) bool {
	isSubscribed := slices.Contains(c.holders, from)
	if !isSubscribed {
		c.config.CountDrop(dropUnsubscribed)
	}
	return isSubscribed
}

func (c *Client) updateSubscriptionsLocked() {
	now := c.config.GetTime()
	holders := selectHolders(now, c.config.Network.GetPeerEpoch(), c.config.Self, c.config.Peers, c.failureTimes)
	if slices.Equal(holders, c.holders) && now.Sub(c.renewedAt).Abs() < renewalInterval {
		return
	}
	for _, previous := range c.holders {
		if !slices.Contains(holders, previous) {
			c.config.Send(protocol.NewEnvelope(previous, &Request{Mode: ModeNone}))
		}
	}
	if len(holders) > 0 {
		if !c.isSourceLocked(holders[0]) {
			c.source = &sourceState{selectedAt: now}
		}
		c.config.Send(protocol.NewEnvelope(holders[0], &Request{Mode: c.getMode()}))
		c.config.Send(protocol.Envelope{Recipients: holders[1:], Message: &Request{Mode: ModeNotices}})
	}
	c.holders, c.renewedAt = holders, now
}

// HandleMessage processes a message of this package other than a Request. An error is
// protocol.ErrUnknownEpoch, or proves that the sender is faulty.
func (c *Client) HandleMessage(from protocol.MemberIndex, message protocol.Message) error {
	switch message := message.(type) {
	case *BlockMessage:
		return c.handleBlock(from, message)
	case *BlockNotice:
		return c.handleBlockNotice(from, message.Header)
	case *CertificateMessage:
		return c.handleCertificate(from, message.Certificate)
	case *FinalizationNotice:
		c.handleFinalizationNotice(from, message.View)
	case *Refusal:
		c.replaceHolder(from)
	}
	return nil
}

// replaceHolder ends the subscription at node, if there is one, and selects another holder.
func (c *Client) replaceHolder(node protocol.MemberIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.holders, node) {
		c.replaceHolderLocked(node)
	}
}

func (c *Client) replaceHolderLocked(node protocol.MemberIndex) {
	c.replacedHolders.Inc()
	c.failureTimes[node] = c.config.GetTime()
	c.updateSubscriptionsLocked()
}

// scheduleMissCheckLocked counts a miss toward score of the current source, unless isDelivered after timeout. An item that
// this node got elsewhere may only have been queued behind it. isDelivered runs under the mutex.
func (c *Client) scheduleMissCheckLocked(timeout time.Duration, score *int, isDelivered func() bool) {
	source := c.source
	c.config.RunAfter(timeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.source != source || len(c.holders) == 0 || isDelivered() {
			return
		}
		if *score += missPenalty; *score >= maxMissScore {
			*score = 0
			c.replaceHolderLocked(c.holders[0])
		}
	})
}
