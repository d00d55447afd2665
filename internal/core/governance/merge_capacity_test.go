package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestParametersMustLetTheChainMergeWholeRounds(t *testing.T) {
	for expected, change := range map[string]func(*protocol.Parameters){
		"k would be 5":                    func(p *protocol.Parameters) { p.K = 5 },
		"max_parents would be 3":          func(p *protocol.Parameters) { p.MaxParents = 3 },
		"max_mergeset_blocks would be 16": func(p *protocol.Parameters) { p.K, p.MaxMergesetBlocks = 7, 16 },
		"with 40 parallel blocks":         func(p *protocol.Parameters) { p.ProducersPerSlot = 10 },
	} {
		genesis := protocoltest.NewVersion2Fixture(10, 10, 10).Genesis
		require.NoError(t, CheckGenesis(genesis))
		current, next := genesis.Configuration.Parameters, &genesis.Configuration.Parameters
		change(next)
		require.ErrorContains(t, CheckMergeCapacity(&current, next, genesis.Timing), expected)
		require.ErrorContains(t, CheckGenesis(genesis), expected)
		require.NoError(t, CheckMergeCapacity(next, next, genesis.Timing), "an unrelated change of a weak configuration")
		require.NoError(t, CheckConfiguration(&protocol.Configuration{Parameters: current}, &genesis.Configuration), "the ledger's rule")
	}
}

func TestGenesisWithSlotsTooLongForFinalityIsRefused(t *testing.T) {
	genesis := protocoltest.NewVersion2Fixture(4, 4, 4).Genesis
	genesis.Timing.SlotMs = 10_000
	require.ErrorContains(t, CheckGenesis(genesis), "slot_ms is 10000")
}
