// Package broadcast disseminates each new block from its producer to every holder.
//
// The producer sends Reed-Solomon shards to a rotating set of relays in each region, and
// each relay forwards its shard within the region. Dissemination affects speed only: consensus pulls
// any block that it needs and lacks. docs/consensus.md has an overview.
//
// The producer signs the header hash, the coding and a Merkle root over the shards, so a relay can withhold a shard but not
// alter it. Relays are drawn anew for each producer and slot. If too few shards arrive in time, some relays request a
// missing one from the producer, which then uses more relays in that region. Blocks and shards are limited per producer and
// slot, so an equivocator exhausts only its own allowance.
package broadcast

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Timer is the part of *time.Timer that a driver provides.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Config holds the dependencies of a Broadcaster. Its functions are called from several goroutines,
// with no lock held.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	Signer  protocol.Signer // The consensus key.
	Peers   protocol.PeerView
	Send    func(protocol.Envelope)
	// StartTimer is time.AfterFunc for as long as the node runs.
	StartTimer func(delay time.Duration, run func()) Timer
	// Coder is nil for Reed-Solomon.
	Coder Coder
	// RunReconstruction, if set, calls run once CPU time is available for decoding and delivering a block.
	RunReconstruction func(run func())
	// Deliver receives another producer's block, whose header is verified and whose body matches it.
	// The batch signatures are unchecked. Only a block replayed after recordLifetime is repeated.
	Deliver func(from protocol.MemberIndex, block *protocol.Block)
	// Announce receives a verified header whose body is overdue, and a peer that probably has it.
	Announce func(from protocol.MemberIndex, header *protocol.Header)
	// Registerer and Logger may be nil.
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// GetTime returns the node's time. Only that may be compared with ledger time.
	GetTime func() time.Time
}

const pruneInterval = time.Second

// Broadcaster is one member's sender, relay and receiver. Its methods are safe for concurrent use.
type Broadcaster struct {
	config    Config
	metrics   *metrics
	producers sync.Map // From protocol.MemberIndex to *producerState.
	published publishedBlocks

	growthPercent atomic.Int64
	queueDelay    atomic.Int64
	absentSigners atomic.Value // A []protocol.MemberIndex.
}

// New returns a running broadcaster.
func New(config Config) *Broadcaster {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Coder = cmp.Or[Coder](config.Coder, reedSolomonCoder{})
	if config.RunReconstruction == nil {
		config.RunReconstruction = func(run func()) { run() }
	}
	b := &Broadcaster{config: config, metrics: newMetrics(config.Registerer), published: publishedBlocks{repairScores: map[string]int{}}}
	config.StartTimer(pruneInterval, b.pruneState)
	return b
}

func (b *Broadcaster) pruneState() {
	now := b.config.GetTime()
	b.published.pruneBlocks(now)
	for _, state := range b.producers.Range {
		state.(*producerState).pruneRecords(now)
	}
	b.config.StartTimer(pruneInterval, b.pruneState)
}

// HandleMessage processes one message of this package. The caller defers it after
// protocol.ErrUnknownEpoch. Any other error proves that the sender is faulty; a message beyond a limit
// is dropped without one.
func (b *Broadcaster) HandleMessage(from protocol.MemberIndex, decoded protocol.Message) (err error) {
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
	if reason, isDropped := errors.AsType[dropReason](err); isDropped {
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
