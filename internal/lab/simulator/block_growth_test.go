package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestBlocksGrowToCarryALoadAboveTheBaseLimit(t *testing.T) {
	t.Parallel()
	const blocksPerSecond, baseTransfersPerSecond, restartTime = 10, 200, 16 * time.Second
	result, err := Run(Config{
		MemberCount: 8, ProducerCount: 7, SignerCount: 7, GetRoundTripTime: GetNamedNetwork(labnet.NetworkWAN),
		Duration: 24 * time.Second, RecoveryTimeout: 60 * time.Second, TransfersPerSecond: baseTransfersPerSecond * 13 / 10,
		OperationSizeBytes: protocol.MaxBatchSizeBytes * blocksPerSecond / baseTransfersPerSecond,
		AdjustGenesis: func(genesis *protocol.Genesis) {
			genesis.Configuration.Parameters.MaxBlockBytes = protocol.MaxBatchSizeBytes
		},
		Faults: []Fault{{Kind: FaultPowerLoss, At: restartTime, Duration: 2 * time.Second, Members: listMemberRange(6, 2)}},
	})
	if err != nil {
		t.Fatal(err)
	}
	p99 := result.GetLatency(990, 8*time.Second, restartTime-3*time.Second)
	refusalCount := countBetween(result.RefusalTimes, 8*time.Second, restartTime)
	if p99 > 3*time.Second || refusalCount > 0 || result.InvalidBlockCount > 0 {
		t.Errorf("expected a p99 within 3s, no refusal and no invalid block; actual %s, %d and %d", p99, refusalCount, result.InvalidBlockCount)
	}
	t.Logf("p99 %s, drops %v", p99, result.DropCounts)
}

// requireGrowth runs transfers with real memos, 30% above what the base limit of honestCount of the producers carries.
// OperationSizeBytes would not need growth, because the simulator cuts each block's size to its limit.
func requireGrowth(t *testing.T, producerCount, honestCount int) {
	testtier.RequireFull(t)
	t.Parallel()
	const signerCount, blocksPerSecond, memoSizeBytes, settledTime = 7, 10, 1800, 8 * time.Second
	baseTransfersPerSecond := protocol.MaxBatchSizeBytes / memoSizeBytes * blocksPerSecond * honestCount / producerCount
	config := Config{
		Seed: 1, MemberCount: signerCount, ProducerCount: producerCount, SignerCount: signerCount, GetRoundTripTime: GetNamedNetwork(labnet.NetworkWAN),
		Duration: 20 * time.Second, RecoveryTimeout: 60 * time.Second, MemoSizeBytes: memoSizeBytes,
		TransfersPerSecond: baseTransfersPerSecond * 13 / 10 * signerCount / (signerCount - producerCount + honestCount), // A liar submits nothing.
		AdjustGenesis: func(genesis *protocol.Genesis) {
			genesis.Configuration.Parameters.MaxBlockBytes = protocol.MaxBatchSizeBytes
		},
	}
	if honestCount < producerCount {
		require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, producerCount-honestCount), Behaviors: []string{"censor"}}))
	}
	result := runOrFail(t, config)
	require.Zero(t, countBetween(result.RefusalTimes, settledTime, forever), "refusals")
	require.Less(t, result.GetLatency(990, settledTime, forever), 3*time.Second)
}

func TestBlocksGrowToCarryMemosAboveTheBaseLimit(t *testing.T) { requireGrowth(t, 7, 7) }

// With seven signers, two of the three producers could be Byzantine. The empty blocks of the third must not limit theirs.
func TestEmptyBlocksOfOneProducerDoNotPreventGrowth(t *testing.T) { requireGrowth(t, 3, 2) }
