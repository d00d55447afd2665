package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runOnSixteenSigners runs the scenario name on wan with the faults of addFaults, and requires the promised latency.
func runOnSixteenSigners(t *testing.T, name string, addFaults func(config *Config)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			config, err := Scenario{
				Name: name, MemberCount: 16, SignerCount: 16, ProducerCount: 16, TransfersPerSecond: 8000, LinkMbit: 1000,
				ExecutionTimePerByte: MeasuredExecutionTimePerByte, Duration: 40 * time.Second,
			}.NewConfig(seed)
			require.NoError(t, err)
			config.MeasuresOrdering = false
			addFaults(&config)
			runWithinPromisedLatency(t, config)
		})
	}
}

func TestExactQuorumWithAJitterySignerResumesAfterAPause(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnSixteenSigners(t, "crash", func(config *Config) {
		config.UnmeasuredMembers = listMemberRange(14, 2)
		config.Faults = append(config.Faults,
			Fault{Kind: FaultBadNetwork, At: faultStart, Duration: 40 * time.Second, Members: listMemberRange(15, 1), ExtraDelay: 1200 * time.Millisecond},
			Fault{Kind: FaultPause, At: 20 * time.Second, Duration: 6 * time.Second, Members: listMemberRange(14, 1)})
	})
}

func TestExactQuorumWithStarvedSignersKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnSixteenSigners(t, "crash", func(config *Config) {
		random := rand.New(rand.NewPCG(config.Seed, 1))
		config.UnmeasuredMembers = listMemberRange(13, 3)
		for offset := range 3 {
			for at := 12 * time.Second; at < 48*time.Second; {
				duration := time.Duration(1000+random.IntN(600)) * time.Millisecond
				config.Faults = append(config.Faults, Fault{Kind: FaultPause, At: at, Duration: duration, Members: listMemberRange(15-offset, 1)})
				at += duration + time.Duration(200+random.IntN(600))*time.Millisecond
			}
		}
	})
}

func TestLinksThatFailForFourSecondsInTenKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnSixteenSigners(t, "steady", func(config *Config) {
		for at := 12 * time.Second; at < 48*time.Second; at += 10 * time.Second {
			for member := range config.MemberCount {
				config.Faults = append(config.Faults, Fault{Kind: FaultPartition, At: at, Duration: 4 * time.Second, Members: listMemberRange(member, 1)})
			}
		}
	})
}
