package broadcast

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// repairLifetime is how long a producer keeps the shards of its block for repair requests.
	repairLifetime = 3 * time.Second
	// repairQuorum requests show that a region lacked shards. An honest region sends at least as many.
	repairQuorum = 3
	// A region's score rises by repairPenalty for a block that needed repair, and falls by one for
	// every block. Above repairPenalty, it gets more shards: so when over 1 block in 16 needs repair.
	repairPenalty  = 16
	maxRepairScore = 4 * repairPenalty
)

// publishedBlocks is the state of this node as a producer.
type publishedBlocks struct {
	mutex        sync.Mutex
	assignments  []*assignment
	repairScores map[string]int // By region.
}

// assignment is the distribution of one block's shards to one region.
type assignment struct {
	region       string
	shards       []*ShardMessage
	relays       []protocol.MemberIndex // By shard index, for the shards that were sent at first.
	repairRelays []protocol.MemberIndex
	createdAt    time.Time
}

// PublishBlock encodes and sends a block of this node. It does not call Deliver.
func (b *Broadcaster) PublishBlock(block *protocol.Block) error {
	epoch, err := b.config.Network.GetEpoch(block.Anchor.View.Epoch)
	if err != nil {
		return err
	}
	commitment := newCommitment(block.Header)
	signer := protocol.SelectSigner(b.config.Signer, epoch.GetMemberKeys(b.config.Self).Consensus)
	codings := map[int][]*ShardMessage{} // By data shard count, which depends on the region's size.
	var envelopes []protocol.Envelope
	var directRecipients []protocol.MemberIndex
	shardsSmallRegions := b.shardsSmallRegions(epoch, commitment.SizeBytes)
	for _, region := range listRegions(epoch) {
		order := shuffleRegion(epoch, region, identifyCommitment(&commitment))
		dataShardCount := selectDataShardCount(&commitment, len(order))
		if dataShardCount == 0 || (len(order) <= maxSmallRegionSize && !shardsSmallRegions) {
			directRecipients = append(directRecipients, order...)
			continue
		}
		candidates := b.selectLivePeers(getRelayCandidates(order, dataShardCount))
		if maxForwardCount*len(candidates) <= dataShardCount {
			directRecipients = append(directRecipients, b.selectLivePeers(order)...)
			continue
		}
		if codings[dataShardCount] == nil {
			commitment.DataShardCount = dataShardCount
			if codings[dataShardCount], err = b.config.Coder.EncodeBlock(block, commitment); err != nil {
				return fmt.Errorf("encode block %s in %d data shards: %w", block.Hash, dataShardCount, err)
			}
			signShards(b.config.Network.GenesisHash, signer, block.Header, codings[dataShardCount])
		}
		for index, relay := range b.published.assignShards(b.config.GetTime(), region, codings[dataShardCount], b.listRelays(candidates)) {
			envelopes = addRecipient(envelopes, relay, codings[dataShardCount][index])
		}
	}
	for _, envelope := range envelopes {
		b.config.Send(envelope)
	}
	b.sendMessage(sortByUrgency(epoch, directRecipients), NewBlockMessage(block))
	return nil
}

// addRecipient groups the recipients of one message, so that it is encoded once for all regions.
func addRecipient(envelopes []protocol.Envelope, recipient protocol.MemberIndex, message protocol.Message) []protocol.Envelope {
	index := slices.IndexFunc(envelopes, func(envelope protocol.Envelope) bool { return envelope.Message == message })
	if index < 0 {
		return append(envelopes, protocol.NewEnvelope(recipient, message))
	}
	envelopes[index].Recipients = append(envelopes[index].Recipients, recipient)
	return envelopes
}

// assignShards returns the prefix of relays that gets the region's first shards, one each.
func (p *publishedBlocks) assignShards(now time.Time, region string, shards []*ShardMessage, relays []protocol.MemberIndex) []protocol.MemberIndex {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	dataShardCount := shards[0].DataShardCount
	sentCount := countRegularShards(dataShardCount)
	if p.repairScores[region] > repairPenalty {
		sentCount = 19 * dataShardCount / 10 // The most that keeps the received bytes below twice the payload.
	}
	p.repairScores[region] = max(0, p.repairScores[region]-1)
	relays = relays[:min(sentCount, len(relays))]
	p.assignments = append(p.assignments, &assignment{region: region, shards: shards, relays: relays, createdAt: now})
	return relays
}

func (b *Broadcaster) handleRepairRequest(from protocol.MemberIndex, request *RepairRequest) {
	if shard := b.published.grantRepair(from, request); shard != nil {
		b.metrics.repairShards.Inc()
		b.config.Send(protocol.NewEnvelope(from, shard))
	} else {
		b.metrics.countDrop(dropRepairRefused)
	}
}

// grantRepair returns the requested shard, once per relay and block, or nil.
func (p *publishedBlocks) grantRepair(relay protocol.MemberIndex, request *RepairRequest) *ShardMessage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, a := range p.assignments {
		if a.shards[0].Block != request.Block || !slices.Contains(a.relays, relay) {
			continue
		}
		if request.Index >= len(a.shards) || slices.Contains(a.repairRelays, relay) {
			return nil
		}
		if a.repairRelays = append(a.repairRelays, relay); len(a.repairRelays) == repairQuorum {
			p.repairScores[a.region] = min(p.repairScores[a.region]+repairPenalty, maxRepairScore)
		}
		return a.shards[request.Index]
	}
	return nil
}

func (p *publishedBlocks) pruneBlocks(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.assignments = slices.DeleteFunc(p.assignments, func(a *assignment) bool { return now.Sub(a.createdAt) > repairLifetime })
}
