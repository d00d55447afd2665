// Package repair gets a block that the broadcast did not deliver from the signers, one Reed-Solomon shard from each.
//
// Each signer codes the block itself, so its producer has no influence on the shards. A requester decodes only shards whose
// Merkle root more signers have sent than can be Byzantine, so it decodes once, and that succeeds. Repair affects
// speed only: consensus pulls any block that it needs and lacks. docs/consensus.md has an overview.
package repair

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A turn is repaired from maxTurnLead before its slot, which allows for clock offsets, until maxTurnAge after it.
// The schedule thus bounds the state of a Repairer.
const (
	maxTurnLead = 2 * time.Second
	maxTurnAge  = 8 * time.Second
)

// The reasons that Config.CountDrop receives. They are metric labels.
const (
	dropUnscheduled   = "repair_unscheduled"
	dropUplinkLimit   = "repair_uplink_limit"
	dropShardLimit    = "repair_shard_limit"
	dropNeedlessLimit = "repair_needless_limit"
	dropCoding        = "repair_coding"
)

// Config holds the dependencies of a Repairer. Its functions are called from several goroutines.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	Peers   protocol.PeerView
	GetTime func() time.Time
	Send    func(protocol.Envelope)
	// ReadBlock returns a block that AddBlock has reported. Holding those of maxTurnAge would triple the live heap.
	ReadBlock func(protocol.Hash) (*protocol.Block, error)
	// StartTask calls run outside the caller's goroutine.
	StartTask func(run func())
	// RunCoding, if set, calls run once CPU time is available for encoding or decoding a block.
	RunCoding func(run func())
	// Deliver receives a block whose header is verified and whose body matches it. The batch signatures are unchecked.
	// At least one of holders is honest, and has accepted the block.
	Deliver   func(block *protocol.Block, holders []protocol.MemberIndex)
	CountDrop func(reason string)
	// Coder is nil for Reed-Solomon. Registerer may be nil.
	Coder      Coder
	Registerer prometheus.Registerer
}

func (c *Config) isRepairable(now time.Time, slot protocol.Slot) bool {
	return slot >= c.Network.GetSlotAt(now.Add(-maxTurnAge)) && slot <= c.Network.GetSlotAt(now.Add(maxTurnLead))
}

// Repairer is one member's requester and server of shards. Its methods are safe for concurrent use.
type Repairer struct {
	requester requester
	server    server
}

// New returns a repairer that holds no block.
func New(config Config) *Repairer {
	config.Coder = cmp.Or[Coder](config.Coder, reedSolomonCoder{})
	if config.RunCoding == nil {
		config.RunCoding = func(run func()) { run() }
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "lindqvist_repair_" + name, Help: help})
	}
	return &Repairer{
		requester: requester{
			Config: &config, turns: map[protocol.Turn]*requestedTurn{}, storedBytes: map[protocol.MemberIndex]int{},
			requestedTurns:      newCounter("requested_turns_total", "Scheduled blocks whose shards were requested from the signers."),
			reconstructedBlocks: newCounter("reconstructed_blocks_total", "Blocks delivered from the signers' shards."),
		},
		server: server{
			Config: &config, turns: map[protocol.Turn]*servedTurn{}, budget: uplinkBudget{peerRefillTimes: map[protocol.MemberIndex]time.Time{}},
			sentShards: newCounter("sent_shards_total", "Shards sent to requesters."),
		},
	}
}

// RequestBlocks asks the signers for the blocks of turns. It requests no turn twice.
func (r *Repairer) RequestBlocks(turns []protocol.Turn) {
	r.requester.requestBlocks(turns)
}

// SetSuspended sets whether this node sends no shard. It should not while finality is overdue, when only Byzantine peers request many.
func (r *Repairer) SetSuspended(isSuspended bool) { r.server.isSuspended.Store(isSuspended) }

// AddBlock reports a block that has entered the DAG. It does no coding on the caller's goroutine.
func (r *Repairer) AddBlock(block *protocol.Block) {
	r.requester.addBlock(block.Header)
	r.server.addBlock(block.Header)
}

// HandleMessage processes one message of this package. The caller defers it after protocol.ErrUnknownEpoch.
// Any other error proves that the sender is faulty.
func (r *Repairer) HandleMessage(from protocol.MemberIndex, decoded protocol.Message) error {
	switch message := decoded.(type) {
	case *Request:
		r.server.handleRequest(from, message)
	case *Shard:
		return r.requester.handleShard(from, message)
	}
	return nil
}
