package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestTimeoutAtTheStartOfAStallFiresInVersion3(t *testing.T) {
	chain, timeoutCount := newVersion3Chain(t), 0
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(5)))
	chain.AnchorSlot = chain.CommitOperations(newTransfer(1, 1, 2, 5)).Checkpoint.Slot
	for range 20 {
		timeoutCount += len(chain.CommitBlock(chain.Network.Timing.CountSlots(1000)).Timeouts)
	}
	require.Equal(t, 1, timeoutCount)
}

func TestStallUsesNoneOfATimeoutInVersion3(t *testing.T) {
	for name, test := range map[string]struct{ timeoutSeconds, stallSeconds, blockIntervalSeconds, reservedAfterSeconds int64 }{
		"no stall":              {5, 0, 1, 0},
		"outage of all nodes":   {5, 20, 20, 0},
		"outage of the signers": {13, 600, 1, 0},
		"reserved in the stall": {5, 20, 1, 600},
	} {
		t.Run(name, func(t *testing.T) {
			chain := newVersion3Chain(t)
			second := chain.Network.Timing.CountSlots(1000)
			chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(test.timeoutSeconds)))
			chain.CommitBlock(1 + protocol.Slot(test.reservedAfterSeconds)*second)
			reserved := chain.CommitOperations(newTransfer(1, 1, 2, 5))
			maxSeconds := test.timeoutSeconds + 1
			if test.reservedAfterSeconds == 0 {
				chain.AnchorSlot = reserved.Checkpoint.Slot
			} else {
				maxSeconds += 12
			}
			for range test.stallSeconds / test.blockIntervalSeconds {
				require.Empty(t, chain.CommitBlock(protocol.Slot(test.blockIntervalSeconds)*second).Timeouts)
			}
			for elapsedSeconds := int64(1); ; elapsedSeconds++ {
				chain.AnchorSlot = chain.State.GetHead().Checkpoint.Slot
				if len(chain.CommitBlock(second).Timeouts) > 0 {
					require.Greater(t, elapsedSeconds, test.timeoutSeconds)
					return
				}
				require.Less(t, elapsedSeconds, maxSeconds)
			}
		})
	}
}

func TestOldAnchorsOfOneProducerDelayNoTimeoutInVersion5(t *testing.T) {
	const timeoutSeconds = 20
	// Each block whose index has this remainder modulo 5 has an anchor of 14 s ago. Index 0 reserves the transfer.
	for faultyIndex := range 5 {
		runOnChainsOfVersions4And5(t, fmt.Sprint("faulty index ", faultyIndex), func(t *testing.T, chain *chaintest.Chain, isVersion5 bool) {
			second := chain.Network.Timing.CountSlots(1000)
			chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(timeoutSeconds)))
			chain.CommitBlock(100 * second)
			hasTimeout, batches := false, []*protocol.Batch{chain.SignBatch(newTransfer(1, 1, 2, 5))}
			for index := 0; index <= timeoutSeconds+3; index++ {
				if chain.AnchorSlot = chain.State.GetHead().Checkpoint.Slot; index%5 == faultyIndex {
					chain.AnchorSlot -= 14 * second
				}
				if len(chain.CommitBlock(second, batches...).Timeouts) > 0 {
					require.Greater(t, index, timeoutSeconds)
					hasTimeout = true
				}
				batches = nil
			}
			require.Equal(t, isVersion5, hasTimeout)
		})
	}
}
