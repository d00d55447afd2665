package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// citationAttack makes each block of a Byzantine producer cite new large blocks for one slot of the first of them.
type citationAttack struct {
	citedBlockCount int
	// isOversized selects the largest body that a header may declare, instead of the largest valid one.
	isOversized, hasForgedBatch bool
}

// buildBody returns batches with as many bytes and signatures as a cited block can have, less those of one small batch.
func (c citationAttack) buildBody(t *testing.T, network *protocol.Network, member protocol.MemberIndex) (batches []*protocol.Batch) {
	const spareBytes = 1000
	limits := network.GetCurrentEpoch().GetBlockLimits(network.Timing)
	if c.isOversized {
		limits.SizeBytes = 8 << 20
	}
	operation := protocoltest.NewTransfer(1, member, member, 1, 0) // It is expired, and gets no position.
	operation.Memo = make([]byte, protocol.MaxMemoPlaintextBytes)
	for remainingBytes := limits.SizeBytes - spareBytes; ; {
		batch := signAttackBatch(t, network, protocol.Slot(len(batches)), operation, operation)
		if remainingBytes -= len(batch.Encoded); remainingBytes < 0 {
			break
		}
		batches = append(batches, batch)
	}
	if c.hasForgedBatch {
		batches[len(batches)-1].Signature[0]++
	}
	return batches
}

// newHooks returns a producer that sends each cited block at once to whoever requests it, without any serving limit.
func (c citationAttack) newHooks(t *testing.T, members []protocol.MemberIndex, citedBlocks map[protocol.Hash]*protocol.Block) Hooks {
	equivocator := members[0]
	wrapMachine := func(core *consensus.Core, config consensus.Config) consensus.Machine {
		attacker, network := &resourceAttacker{Core: core, config: config}, config.Network
		epoch, body := network.GetCurrentEpoch(), c.buildBody(t, network, equivocator)
		core.DelegateProduction(func(header protocol.Header, batches []*protocol.Batch) bool {
			slot, base := header.Slot-1, core.GetDAG().GetBlock(header.Parents[0])
			for slot > 0 && !slices.Contains(epoch.GetSlotProducers(slot), equivocator) {
				slot--
			}
			for base != nil && base.Slot >= slot {
				base = base.SelectedParent
			}
			if !attacker.isAttackSlot(header.Slot) || base == nil {
				return false
			}
			for range min(c.citedBlockCount, epoch.Parameters.MaxParents-len(header.Parents)) {
				variant := protocol.Header{Producer: equivocator, Slot: slot, Anchor: base.Anchor, Parents: []protocol.Hash{base.Hash}, PreferredStride: header.PreferredStride}
				uniqueBatch := signAttackBatch(t, network, 0, protocoltest.NewTransfer(uint64(len(citedBlocks)+2), equivocator, equivocator, 1, 0))
				block := protocol.SignBlock(network.GenesisHash, newConsensusSigner(equivocator), variant, append(slices.Clip(body), uniqueBatch))
				citedBlocks[block.Hash], header.Parents = block, append(header.Parents, block.Hash)
			}
			block := protocol.SignBlock(network.GenesisHash, newConsensusSigner(config.Self), header, batches)
			config.Blocks.AddBlock(block)
			recipients := slices.DeleteFunc(slices.Clone(epoch.Peers), func(peer protocol.MemberIndex) bool { return slices.Contains(members, peer) })
			attacker.outgoing = append(attacker.outgoing, protocol.Envelope{Recipients: recipients, Message: &byzantine.BlockMessage{Block: block}})
			return true
		})
		return attacker
	}
	wrapSend := func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			unavailable, isUnavailable := envelope.Message.(*catchup.Unavailable)
			if !isUnavailable || !slices.ContainsFunc(unavailable.Hashes, func(hash protocol.Hash) bool { return citedBlocks[hash] != nil }) {
				send(envelope)
				return
			}
			for _, hash := range unavailable.Hashes {
				if block := citedBlocks[hash]; block != nil {
					send(protocol.Envelope{Recipients: envelope.Recipients, Message: &catchup.BlockResponse{Block: block}})
				}
			}
		}
	}
	return Hooks{WrapMachine: wrapMachine, WrapSend: wrapSend}
}

func (c citationAttack) newConfig(t *testing.T) Config {
	config, citedBlocks := newResourceAttackConfig(t), map[protocol.Hash]*protocol.Block{}
	members := listFaultyThird(config.ProducerCount, config.SignerCount)
	config.ByzantineMembers, config.NewHooks = members, func(protocol.MemberIndex, time.Time) Hooks { return c.newHooks(t, members, citedBlocks) }
	return config
}

func TestManyCitedEquivocationsDelayNoTransferBeyondTheLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	result := runResourceAttack(t, citationAttack{citedBlockCount: 48}.newConfig(t))
	require.NotZero(t, result.EvidenceCount, "nodes with evidence of an equivocation")
}

func TestCitedBlocksWithAForgedBatchDelayNoTransferBeyondTheLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	result := runResourceAttack(t, citationAttack{citedBlockCount: 120, isOversized: true, hasForgedBatch: true}.newConfig(t))
	require.NotZero(t, result.InvalidBlockCount, "invalid blocks")
}

// The citing blocks are accepted but rarely merged, so the batches in them need a resend.
func TestOneCitedEquivocationPerBlockDelaysNoTransferBeyondTheLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := citationAttack{citedBlockCount: 1}.newConfig(t)
	config.Seed = 4
	require.NotZero(t, runResourceAttack(t, config).EvidenceCount, "nodes with evidence of an equivocation")
}

func TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const seedCount = 3
	for seed := uint64(1); seed <= seedCount; seed++ {
		config := citationAttack{citedBlockCount: 120, isOversized: true}.newConfig(t)
		config.Seed = seed
		require.NotZero(t, runResourceAttack(t, config).InvalidBlockCount, "invalid blocks in seed %d", seed)
	}
}

func TestCitedOversizedBlocksKeepTheLatencyLimitOnTheHarshNetwork(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := citationAttack{citedBlockCount: 120, isOversized: true}.newConfig(t)
	config.Seed, config.GetRoundTripTime = 103, GetNamedNetwork(labnet.NetworkHarsh)
	runResourceAttack(t, config)
}
