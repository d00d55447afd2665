package repair

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
)

// maxStoredBytes bounds the shards of incomplete blocks. The signers share it equally, and a shard beyond its sender's share is dropped.
const maxStoredBytes = 256 << 20

// A repair is needless if its block arrives by another path first. Its shards then only delay the next blocks, which causes further
// repairs. So a node has one needless repair per needlessRepairCost, after a burst of needlessRepairBurst (journal/measurements/plain-members-at-scale.md).
const (
	needlessRepairCost    = time.Second
	needlessRepairBurst   = 4 * needlessRepairCost
	maxNeedlessRepairDebt = 2 * needlessRepairBurst
)

// requester collects the shards of the turns that this node has requested.
type requester struct {
	*Config
	requestedTurns, reconstructedBlocks prometheus.Counter

	mutex       sync.Mutex
	turns       map[protocol.Turn]*requestedTurn
	storedBytes map[protocol.MemberIndex]int
	// refilledAt is when the token bucket of needless repairs is full again.
	refilledAt time.Time
}

type requestedTurn struct {
	held       []protocol.Hash
	assemblies []*assembly
	// shardCounts has the shards of each signer that were admitted for verification.
	shardCounts map[protocol.MemberIndex]int
}

// assembly holds the verified shards that have one header and root.
type assembly struct {
	header    *protocol.Header // Verified.
	root      protocol.Hash
	shardSize int
	senders   []protocol.MemberIndex
	shards    [][]byte // In the order of senders.
}

func (r *requester) requestBlocks(turns []protocol.Turn) {
	signers := slices.DeleteFunc(slices.Clone(r.Network.GetCurrentEpoch().Signers), func(signer protocol.MemberIndex) bool {
		_, isLive := r.Peers.GetRoundTripTime(signer)
		return signer == r.Self || !isLive
	})
	for chunk := range slices.Chunk(r.registerTurns(turns), maxTurnCount) {
		r.requestedTurns.Add(float64(len(chunk)))
		r.Send(protocol.Envelope{Recipients: signers, Message: &Request{Turns: chunk}})
	}
}

// registerTurns returns those of turns that have not been requested yet. The shards of the others may only be queued.
// It returns none while the budget of needless repairs is spent.
func (r *requester) registerTurns(turns []protocol.Turn) (newTurns []protocol.Turn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruneTurnsLocked()
	if debt := r.refilledAt.Sub(r.GetTime()); debt >= needlessRepairBurst && debt <= maxNeedlessRepairDebt { // Only a step of the clock gives more.
		r.CountDrop(dropNeedlessLimit)
		return nil
	}
	for _, turn := range turns {
		if r.turns[turn] == nil && r.isRepairable(r.GetTime(), turn.Slot) {
			r.turns[turn] = &requestedTurn{shardCounts: map[protocol.MemberIndex]int{}}
			newTurns = append(newTurns, turn)
		}
	}
	return newTurns
}

func (r *requester) pruneTurnsLocked() {
	now := r.GetTime()
	for turn, state := range r.turns {
		if !r.isRepairable(now, turn.Slot) {
			for _, incomplete := range state.assemblies {
				r.releaseAssemblyLocked(incomplete)
			}
			delete(r.turns, turn)
		}
	}
}

func (r *requester) releaseAssemblyLocked(released *assembly) {
	for _, sender := range released.senders {
		r.storedBytes[sender] -= released.shardSize
	}
}

func (r *requester) addBlock(header *protocol.Header) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruneTurnsLocked()
	if state := r.findOpenTurnLocked(header); state != nil {
		now := r.GetTime()
		r.refilledAt = now.Add(min(max(0, r.refilledAt.Sub(now))+needlessRepairCost, maxNeedlessRepairDebt))
		r.finishBlockLocked(state, header.Hash)
	}
}

// findOpenTurnLocked returns nil unless the block of header is requested and missing.
func (r *requester) findOpenTurnLocked(header *protocol.Header) *requestedTurn {
	if state := r.turns[header.GetTurn()]; state != nil && !slices.Contains(state.held, header.Hash) {
		return state
	}
	return nil
}

func (r *requester) finishBlockLocked(state *requestedTurn, hash protocol.Hash) {
	state.held = append(state.held, hash)
	state.assemblies = slices.DeleteFunc(state.assemblies, func(other *assembly) bool {
		if other.header.Hash == hash {
			r.releaseAssemblyLocked(other)
		}
		return other.header.Hash == hash
	})
}

func (r *requester) handleShard(from protocol.MemberIndex, shard *Shard) error {
	epoch, err := r.Network.GetEpoch(shard.Anchor.View.Epoch)
	if err != nil {
		return err
	}
	index, code := slices.Index(epoch.Signers, from), GetCode(epoch)
	if index < 0 {
		return fmt.Errorf("member %d sent a repair shard, but is no signer of epoch %d", from, epoch.Number)
	}
	// More than a third of an older epoch's signers may have become Byzantine.
	if epoch.Number+1 < r.Network.GetCurrentEpoch().Number {
		return nil
	}
	header, isAdmitted := r.admitShard(from, shard)
	if !isAdmitted {
		return nil
	}
	if header == nil {
		if err := r.Network.Verify(shard.Header); err != nil {
			return err
		}
		header = shard.Header
	}
	if err := r.Coder.VerifyShard(code, shard, index); err != nil {
		return fmt.Errorf("repair shard %d of block %s: %w", index, shard.Hash, err)
	}
	if complete := r.storeShard(from, code, header, shard); complete != nil {
		r.RunCoding(func() { r.deliverBlock(epoch, complete) })
	}
	return nil
}

// admitShard reports whether shard is needed and within its sender's limit. It returns the header if that is verified already.
func (r *requester) admitShard(from protocol.MemberIndex, shard *Shard) (verifiedHeader *protocol.Header, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.findOpenTurnLocked(shard.Header)
	if state == nil {
		return nil, false
	}
	for _, other := range state.assemblies {
		if other.header.Hash == shard.Hash {
			if slices.Contains(other.senders, from) { // A datagram can arrive twice.
				return nil, false
			}
			verifiedHeader = other.header
		}
	}
	if state.shardCounts[from] == maxVariantCount {
		r.CountDrop(dropShardLimit)
		return nil, false
	}
	state.shardCounts[from]++
	return verifiedHeader, true
}

// storeShard adds a verified shard. It returns the assembly to the one caller that completes it.
func (r *requester) storeShard(from protocol.MemberIndex, code erasure.Code, header *protocol.Header, shard *Shard) *assembly {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, shardSize := r.findOpenTurnLocked(header), code.GetShardSize(int(header.BodySizeBytes))
	if state == nil {
		return nil
	}
	if r.storedBytes[from]+shardSize > maxStoredBytes/code.ShardCount {
		r.CountDrop(dropShardLimit)
		return nil
	}
	index := slices.IndexFunc(state.assemblies, func(other *assembly) bool { return other.header.Hash == header.Hash && other.root == shard.Root })
	if index < 0 {
		index, state.assemblies = len(state.assemblies), append(state.assemblies, &assembly{header: header, root: shard.Root, shardSize: shardSize})
	}
	target := state.assemblies[index]
	if slices.Contains(target.senders, from) {
		return nil
	}
	r.storedBytes[from] += shardSize
	if target.senders, target.shards = append(target.senders, from), append(target.shards, shard.Data); len(target.senders) < code.DataShardCount {
		return nil
	}
	r.finishBlockLocked(state, header.Hash)
	return target
}

func (r *requester) deliverBlock(epoch *protocol.Epoch, complete *assembly) {
	shards := make([][]byte, len(epoch.Signers))
	for index, sender := range complete.senders {
		shards[slices.Index(epoch.Signers, sender)] = complete.shards[index]
	}
	block, err := r.Coder.ReconstructBlock(GetCode(epoch), complete.header, shards)
	if err != nil { // Every sender is Byzantine, which is more than the protocol tolerates.
		r.CountDrop(dropCoding)
		return
	}
	r.reconstructedBlocks.Inc()
	r.Deliver(block, complete.senders)
}
