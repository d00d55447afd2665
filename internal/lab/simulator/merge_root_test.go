package simulator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// mergeRootForker is a Byzantine producer whose block forks at the merge root of a later slot, and goes only to that
// slot's producer with the lower priority. The victim may merge it, but no later chain block may merge the victim's.
type mergeRootForker struct {
	*consensus.Core
	config consensus.Config
	// forkOffset moves the fork point up by that many slots. A positive value is the control.
	forkOffset protocol.Slot
	envelopes  []protocol.Envelope
}

func (f *mergeRootForker) produceBlock(header protocol.Header, _ []*protocol.Batch) bool {
	network, victimSlot := f.config.Network, header.Slot+3
	mergeDepthSlots := network.Timing.CountSlots(network.Timing.MergeDepthMs)
	if header.Slot < 2*mergeDepthSlots {
		return false
	}
	root := f.GetDAG().GetBlock(header.Parents[0])
	for root.SelectedParent.Slot >= victimSlot-1-mergeDepthSlots+f.forkOffset {
		root = root.SelectedParent
	}
	header.Parents, header.Anchor = []protocol.Hash{root.Hash}, root.Anchor
	block := protocol.SignBlock(network.GenesisHash, f.config.Signer, header, nil)
	f.config.Blocks.AddBlock(block)
	victim := slices.MinFunc(network.GetCurrentEpoch().GetSlotProducers(victimSlot), func(a, b protocol.MemberIndex) int {
		return cmp.Compare(network.GetBlockPriority(victimSlot, a), network.GetBlockPriority(victimSlot, b))
	})
	f.envelopes = append(f.envelopes, protocol.NewEnvelope(victim, &byzantine.BlockMessage{Block: block}))
	return true
}

func (f *mergeRootForker) Advance(now time.Time) (consensus.Output, error) {
	output, err := f.Core.Advance(now)
	output.Messages, f.envelopes = append(output.Messages, f.envelopes...), nil
	return output, err
}

// TestForkAtTheMergeRootAbandonsNoHonestBlock has one Byzantine producer of 50, and a merge depth of 6 s instead of 20 minutes.
func TestForkAtTheMergeRootAbandonsNoHonestBlock(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		for _, forkOffset := range []protocol.Slot{15, 0} {
			t.Run(fmt.Sprint("offset", forkOffset), func(t *testing.T) {
				config := newAttackConfig(1, "wan", "healthy", 50, 50, time.Minute)
				config.ByzantineMembers, config.LateMessagesPerMille = listMemberRange(0, 1), 0
				config.AdjustGenesis = func(genesis *protocol.Genesis) { genesis.Timing.MergeDepthMs, genesis.Timing.EpochGraceMs = 6000, 6000 }
				config.NewHooks = func(protocol.MemberIndex, time.Time) Hooks {
					return Hooks{WrapMachine: func(core *consensus.Core, coreConfig consensus.Config) consensus.Machine {
						forker := &mergeRootForker{Core: core, config: coreConfig, forkOffset: forkOffset}
						core.DelegateProduction(forker.produceBlock)
						return forker
					}}
				}
				result := runVersion(t, version, config)
				const latencyLimit = 2500 * time.Millisecond
				delayed := slices.DeleteFunc(slices.Clone(result.Samples), func(sample Sample) bool { return sample.Latency <= latencyLimit })
				if len(delayed) > 0 {
					t.Errorf("%d of %d transfers took more than %s, expected none; the maximum is %s",
						len(delayed), len(result.Samples), latencyLimit, result.GetLatency(1000, 0, math.MaxInt64))
				}
			})
		}
	})
}
