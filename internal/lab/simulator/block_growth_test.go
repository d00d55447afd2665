package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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
