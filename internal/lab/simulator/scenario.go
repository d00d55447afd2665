package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// faultStart ends the warm-up of a Scenario.
	faultStart = 10 * time.Second
	// onsetDuration counts the transfers that are in flight when the fault begins.
	onsetDuration = 3 * time.Second
	// transferSizeBytes is the mean of the benchmark's workload.
	transferSizeBytes = 500
)

// Scenario is a latency experiment like the benchmark's scenario of the same name.
type Scenario struct {
	// Name is "steady", "crash" or "byzantine". The fault affects a third of the signers and producers.
	Name string
	// Network is a name for GetNamedNetwork.
	Network string
	// Behaviors are those of the "byzantine" scenario.
	Behaviors                               []string
	MemberCount, ProducerCount, SignerCount int
	// TransfersPerSecond sets the block sizes. Fewer transfers are simulated, and each is larger.
	TransfersPerSecond   int
	LateMessagesPerMille int
	// Duration is the time after the warm-up.
	Duration time.Duration
}

// NewConfig returns the run of the scenario for seed.
func (s Scenario) NewConfig(seed uint64) (Config, error) {
	const simulatedTransfersPerSecond, fullBlockBytes = 100, 1_000_000
	config := Config{
		Seed: seed, MemberCount: s.MemberCount, ProducerCount: s.ProducerCount, SignerCount: s.SignerCount,
		GetRoundTripTime: GetNamedNetwork(s.Network), LateMessagesPerMille: s.LateMessagesPerMille, MinimumLead: consensus.DefaultMinimumLead,
		Duration: faultStart + s.Duration, RecoveryTimeout: 30 * time.Second, TransfersPerSecond: min(s.TransfersPerSecond, simulatedTransfersPerSecond),
	}
	if err := s.validateParameters(); err != nil {
		return config, err
	}
	config.OperationSizeBytes = s.TransfersPerSecond * transferSizeBytes / config.TransfersPerSecond
	faulty := listFaultyThird(s.ProducerCount, s.SignerCount)
	var err error
	switch s.Name {
	case "steady":
	case "crash":
		config.Faults = []Fault{{Kind: FaultPowerLoss, At: faultStart, Duration: forever, Members: faulty}}
	case "byzantine":
		err = config.SetAttack(Attack{Members: faulty, Behaviors: s.Behaviors, At: faultStart, MaxFillerCount: max(2, fullBlockBytes/config.OperationSizeBytes)})
	default:
		err = fmt.Errorf("scenario %q is unknown", s.Name)
	}
	return config, err
}

func (s Scenario) validateParameters() error {
	networks := []string{"lan", "wan", "harsh"}
	switch {
	case !slices.Contains(networks, s.Network):
		return fmt.Errorf("network %q is not one of %q", s.Network, networks)
	case s.ProducerCount < 4 || s.SignerCount < s.ProducerCount || s.MemberCount < s.SignerCount:
		return fmt.Errorf("%d producers, %d signers and %d nodes: expected 4 <= producers <= signers <= nodes", s.ProducerCount, s.SignerCount, s.MemberCount)
	case s.TransfersPerSecond <= 0 || s.Duration <= 0:
		return fmt.Errorf("rate %d and duration %s must be positive", s.TransfersPerSecond, s.Duration)
	}
	return nil
}

// GetScenarioLatency returns a percentile, in tenths of a percent, over a Scenario's fault and its onset.
func (r *Result) GetScenarioLatency(perMille int) time.Duration {
	return r.GetLatency(perMille, faultStart-onsetDuration, forever)
}

// forever is longer than any run.
const forever = 1000 * time.Hour

// listFaultyThird returns floor((n - 1) / 3) of the signers and of the producers, even over the regions.
func listFaultyThird(producerCount, signerCount int) []protocol.MemberIndex {
	faultyProducerCount := (producerCount - 1) / 3
	return slices.Concat(listMemberRange(0, faultyProducerCount), listMemberRange(producerCount, (signerCount-1)/3-faultyProducerCount))
}

func listMemberRange(first, count int) (members []protocol.MemberIndex) {
	for index := range count {
		members = append(members, protocol.MemberIndex(first+index))
	}
	return members
}
