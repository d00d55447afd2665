// Package broadcast disseminates each new block from its producer to every member.
//
// By default the producer sends Reed-Solomon shards to a rotating set of relays in each region, and
// each relay forwards its shard within the region. Dissemination affects speed only: consensus pulls
// any block that it needs and lacks. docs/network.md describes the protocol.
package broadcast

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Mode selects how this node sends its own blocks. Every node receives and relays in both modes.
type Mode uint8

// The modes.
const (
	// ModeShards sends erasure-coded shards through regional relays.
	ModeShards Mode = iota
	// ModeTree pushes whole blocks down a tree in each region. It receives a third fewer bytes, but
	// is off because it takes more hops and one silent node delays its whole subtree. Select it where
	// bandwidth is scarcer than time. See journal/broadcast.md.
	ModeTree
)

// Config holds the dependencies of a Broadcaster. Its functions are called from several goroutines,
// with no lock held.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	Signer  protocol.Signer // The consensus key.
	Mode    Mode
	Peers   protocol.PeerView
	Send    func(protocol.Envelope)
	// Deliver receives another producer's block, whose header is verified and whose body matches it.
	// The batch signatures are unchecked. Only a block replayed after recordLifetime is repeated.
	Deliver func(from protocol.MemberIndex, block *protocol.Block)
	// Announce receives a verified header whose body is overdue, and a peer that probably has it.
	Announce func(from protocol.MemberIndex, header *protocol.Header)
	// Defer, unless nil, receives the messages of an epoch that this node has not reached.
	Defer func(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte)
	// Registerer and Logger may be nil.
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// GetTime returns the node's time. Only that may be compared with ledger time.
	GetTime func() time.Time
}

const (
	// maxQueuedBlockCount bounds the blocks that await Run. Publish drops and counts any more.
	maxQueuedBlockCount = 16
	pruneInterval       = time.Second
)

// Broadcaster is one member's sender, relay and receiver. Its methods are safe for concurrent use.
type Broadcaster struct {
	config    Config
	metrics   *metrics
	queue     chan *protocol.Block
	isStopped atomic.Bool
	producers sync.Map // From protocol.MemberIndex to *producerState.
	published publishedBlocks
}

// New returns a broadcaster. It sends published blocks while Run runs.
func New(config Config) *Broadcaster {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Broadcaster{
		config: config, metrics: newMetrics(config.Registerer), queue: make(chan *protocol.Block, maxQueuedBlockCount),
		published: publishedBlocks{repairScores: map[string]int{}},
	}
}

// Run sends the published blocks and discards old state until ctx ends, and then returns nil.
func (b *Broadcaster) Run(ctx context.Context) error {
	defer b.isStopped.Store(true)
	ticker := time.NewTicker(pruneInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case block := <-b.queue:
			if err := b.sendBlock(block); err != nil {
				return err
			}
		case now := <-ticker.C:
			b.published.pruneBlocks(now)
			for _, state := range b.producers.Range {
				state.(*producerState).pruneRecords(now)
			}
		}
	}
}

// Publish queues a block of this node for dissemination. It never blocks, and does not call Deliver.
func (b *Broadcaster) Publish(block *protocol.Block) {
	select {
	case b.queue <- block:
	default:
		b.metrics.countDrop(dropPublishQueueFull)
	}
}

func (b *Broadcaster) sendBlock(block *protocol.Block) error {
	epoch, err := b.config.Network.GetEpoch(block.Anchor.View.Epoch)
	if err != nil {
		return err
	}
	if b.config.Mode == ModeTree {
		b.publishToTrees(epoch, block)
		return nil
	}
	return b.publishShards(epoch, block)
}

// HandleMessage processes one message of this package and retains payload. An error proves that the
// sender is faulty; a message of an unknown epoch, or beyond a limit, is dropped without one.
func (b *Broadcaster) HandleMessage(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	decoded, err := DecodeMessage(messageType, payload)
	if err != nil {
		return err
	}
	switch message := decoded.(type) {
	case *ShardMessage:
		err = b.handleShard(from, message)
	case *BlockMessage:
		err = b.handleBlock(from, message)
	case *AnnounceMessage:
		err = b.handleAnnounce(from, message)
	case *RepairRequest:
		b.handleRepairRequest(from, message)
	}
	if b.config.Defer != nil && errors.Is(err, protocol.ErrUnknownEpoch) {
		b.config.Defer(from, messageType, payload)
		return nil
	}
	var reason dropReason
	if errors.As(err, &reason) {
		b.metrics.countDrop(reason)
		return nil
	}
	return err
}

func (b *Broadcaster) sendMessage(recipients []protocol.MemberIndex, message protocol.Message) {
	if len(recipients) > 0 {
		b.config.Send(protocol.Envelope{Recipients: recipients, Message: message})
	}
}
