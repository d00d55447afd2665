package broadcast

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (b *Broadcaster) handleShard(from protocol.MemberIndex, message *ShardMessage) error {
	id := identifyCommitment(&message.Commitment)
	epoch, state, err := b.findProducer(id)
	if err != nil {
		return err
	}
	region := epoch.Members[b.config.Self].Region
	if expected := selectDataShardCount(&message.Commitment, countRegionRecipients(epoch, region, id.producer)); message.DataShardCount != expected {
		return fmt.Errorf("block %s has %d data shards, expected %d in region %s", id.hash, message.DataShardCount, expected, region)
	}
	record, isNeeded, err := b.admitShard(state, epoch, message)
	if err != nil || (!isNeeded && from != id.producer) {
		return err
	}
	if err := b.config.Coder.VerifyShard(message); err != nil {
		return err
	}
	if from == id.producer {
		b.relayShard(state, record, epoch, message)
	}
	if shards := b.storeShard(state, record, from, message); shards != nil {
		b.config.RunReconstruction(func() { b.deliverReconstruction(state, record, from, &message.Commitment, shards) })
	}
	return nil
}

// admitShard authenticates the commitment of message, and reports whether its shard is still needed.
func (b *Broadcaster) admitShard(state *producerState, epoch *protocol.Epoch, message *ShardMessage) (*blockRecord, bool, error) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	id := identifyCommitment(&message.Commitment)
	record, isNew, err := b.admitLocked(state, epoch, id, message)
	if err != nil {
		return nil, false, err
	}
	if record.commitment == nil {
		if !isNew { // Only the header has been verified.
			if err := b.config.Network.Verify(message); err != nil {
				return nil, false, err
			}
		}
		if state.startAssemblyLocked(record, message.Commitment) {
			b.metrics.countDrop(dropAssemblyEvicted)
		}
	}
	if *record.commitment != message.Commitment {
		return nil, false, dropEquivocation
	}
	return record, record.shards != nil && record.shards[message.Index] == nil, nil
}

// relayShard forwards a verified shard from the producer within the region.
func (b *Broadcaster) relayShard(state *producerState, record *blockRecord, epoch *protocol.Epoch, message *ShardMessage) {
	order := shuffleRegion(epoch, epoch.Members[b.config.Self].Region, record.id)
	state.mutex.Lock()
	isAllowed := slices.Contains(getRelayCandidates(order, message.DataShardCount), b.config.Self) && record.reserveForwardLocked()
	if isAllowed {
		record.relayedIndexes = append(record.relayedIndexes, message.Index)
	}
	state.mutex.Unlock()
	if !isAllowed {
		b.metrics.countDrop(dropForwardLimit)
		return
	}
	b.metrics.forwardedMessages.Inc()
	b.sendMessage(sortByUrgency(epoch, b.selectLivePeers(order)), message)
}

// storeShard adds a verified shard. It returns the shards to the one caller that completes them.
func (b *Broadcaster) storeShard(state *producerState, record *blockRecord, from protocol.MemberIndex, message *ShardMessage) [][]byte {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	shards := record.shards
	if shards == nil || shards[message.Index] != nil {
		return nil
	}
	shards[message.Index] = message.Data
	if record.shardCount++; record.shardCount < message.DataShardCount {
		record.recordSourceLocked(from, message.Header)
		b.restartTimerLocked(state, record)
		return nil
	}
	if record.timer != nil {
		record.timer.Stop()
	}
	state.releaseShardsLocked(record)
	return shards
}

// deliverReconstruction returns no error, because a failure is the producer's fault and not that of
// the relay. Should other nodes accept the block, consensus pulls it as a dependency.
func (b *Broadcaster) deliverReconstruction(state *producerState, record *blockRecord, from protocol.MemberIndex, commitment *Commitment, shards [][]byte) {
	block, err := b.config.Coder.ReconstructBlock(commitment, shards)
	if err == nil {
		err = b.verifyHeader(record, block.Header)
	}
	if err != nil {
		b.metrics.countDrop(dropInvalidCoding)
		b.config.Logger.Debug("the shards of a block are inconsistent", "producer", commitment.Producer, "slot", commitment.Slot, "error", err)
		return
	}
	if state.finishReception(record) {
		b.metrics.reconstructedBlocks.Inc()
		b.config.Deliver(from, block)
	}
}

// verifyHeader checks a header for which only a commitment may have vouched.
func (b *Broadcaster) verifyHeader(record *blockRecord, header *protocol.Header) error {
	if identifyHeader(header) != record.id {
		return fmt.Errorf("header %s does not match the commitment to block %s", header.Hash, record.id.hash)
	}
	return b.config.Network.Verify(header)
}
