package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestVotesOfTheNextEpochAreDeferred(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		var faults []Fault
		for step := range 8 {
			faults = append(faults, Fault{Kind: FaultEpochChange, At: time.Duration(2+3*step) * time.Second, Change: &governance.Change{
				Roles: []governance.Roles{{Member: "member-005", IsSigner: step%2 == 0, IsProducer: step%4 < 2}},
			}})
		}
		config := newWANConfig(6, 5, 5, 26*time.Second, faults...)
		// Short round trips let votes arrive between a commit and its event.
		config.GetRoundTripTime = func(_, _ protocol.MemberIndex) time.Duration { return time.Millisecond }
		config.MaxEpochEntryDelay = 1500 * time.Millisecond
		if result := runVersion(t, version, config); result.EarlyVoteCount < 10 {
			t.Errorf("%d votes arrived early in %d epoch changes, expected at least 10", result.EarlyVoteCount, result.FinalEpoch)
		}
	})
}

// Thirty-five holders have seven per region, so the full rate's blocks travel as shards.
func TestShardsCostOneAndAHalfTimesTheBlocks(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "steady", Network: "wan", MemberCount: 35, ProducerCount: 5, SignerCount: 35, TransfersPerSecond: 8000, Duration: time.Second}
	config, err := scenario.NewConfig(1)
	if err != nil {
		t.Fatal(err)
	}
	result := runOrFail(t, config)
	payloadBytes := len(result.Samples) * config.OperationSizeBytes * config.MemberCount
	if actual := float64(result.Costs.SizeBytes) / float64(payloadBytes); actual < 1.3 || actual > 2 {
		t.Errorf("the nodes received %.2f times the transfers' bytes, expected 1.3 to 2", actual)
	}
}

func TestPausedNodeIsReadyOnlyAfterANewCheckpoint(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		runVersion(t, version, newWANConfig(4, 4, 4, 12*time.Second, Fault{Kind: FaultPause, At: 3 * time.Second, Duration: 7 * time.Second, Members: listMemberRange(0, 1)}))
	})
}
