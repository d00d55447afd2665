package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	// faultStart ends the warm-up of a Scenario.
	faultStart = 10 * time.Second
	// onsetDuration counts the transfers that are in flight when the fault begins.
	onsetDuration = 3 * time.Second
	// transferSizeBytes is the mean of the benchmark's workload.
	transferSizeBytes     = 500
	overloadMemoSizeBytes = 1800
	overloadFactor        = 4
)

// conditions are what distinguishes a scenario from steady.
type conditions struct {
	network, behavior string
	transferSizeBytes int
	// jitter is the most that a message is delayed at random, and clockLag is how late one honest signer's clock is.
	jitter, clockLag                         time.Duration
	hasCrash, hasDelayStep, isWide, isUneven bool
	// hasOverload multiplies the rate by overloadFactor for the first two thirds of the duration.
	hasOverload bool
	// degradation applies to 30% of the members.
	degradation labnet.Degradation
	// isolatedRegionCount regions are cut off for the first half of the duration, with the stall refusal off if they are several.
	isolatedRegionCount int
}

var scenarioConditions = map[string]conditions{
	"steady":           {},
	"uneven":           {isUneven: true, jitter: labnet.UnevenJitter / 2},
	"max-size":         {transferSizeBytes: 2048},
	"link-overload":    {hasOverload: true},
	"crash":            {hasCrash: true},
	"crash-jitter":     {hasCrash: true, jitter: 300 * time.Millisecond},
	"crash-late-clock": {hasCrash: true, clockLag: 900 * time.Millisecond},
	"byzantine":        {behavior: "mixed"},
	"byzantine-jitter": {behavior: "mixed", jitter: 50 * time.Millisecond},
	"delay-step":       {behavior: "late-branch", hasDelayStep: true},
	"wide":             {network: labnet.NetworkHarsh, isWide: true},
	"wide-byzantine":   {network: labnet.NetworkHarsh, isWide: true, behavior: "mixed"},

	"gray-delay":                 {degradation: labnet.Degradation{DelayMs: 200}},
	"gray-bandwidth":             {degradation: labnet.Degradation{MbitPerSecond: 40}},
	"gray-disk":                  {degradation: labnet.Degradation{DiskOperationsPerSecond: 30}},
	"partition-region":           {isolatedRegionCount: 1},
	"partition-split-no-refusal": {isolatedRegionCount: 2},
}

// ScenarioNames lists the values of Scenario.Name.
var ScenarioNames = slices.Sorted(maps.Keys(scenarioConditions))

// Scenario is a latency experiment like the benchmark's scenario of the same name.
type Scenario struct {
	// Name is one of ScenarioNames. A crash or an attack affects a third of the signers and producers.
	Name string
	// Network is a name for GetNamedNetwork, and Behaviors are those of the attack. Both default to the scenario's.
	Network                                 string
	Behaviors                               []string
	MemberCount, ProducerCount, SignerCount int
	// AttacksFromProducers selects the third of the signers that attacks among the producers, of which it can be two thirds.
	AttacksFromProducers bool
	// TransfersPerSecond sets the block sizes. Fewer transfers are simulated, and each is larger.
	TransfersPerSecond      int
	LateMessagesPerMille    int
	LossPercent             float64
	IsTCPOnly               bool
	LinkMbit, PlainLinkMbit float64
	ExecutionTimePerByte    time.Duration
	// Duration is the time after the warm-up.
	Duration time.Duration
}

// NewConfig returns the run of the scenario for seed.
func (s Scenario) NewConfig(seed uint64) (Config, error) {
	const simulatedTransfersPerSecond, fullBlockBytes = 100, 1_000_000
	conditions := scenarioConditions[s.Name]
	s.Network = cmp.Or(s.Network, conditions.network, labnet.NetworkWAN)
	config := Config{
		Seed: seed, MemberCount: s.MemberCount, ProducerCount: s.ProducerCount, SignerCount: s.SignerCount, MeasuresOrdering: true,
		GetRoundTripTime: GetNamedNetwork(s.Network), LateMessagesPerMille: s.LateMessagesPerMille, IsTCPOnly: s.IsTCPOnly,
		LossPercent: s.LossPercent, Duration: faultStart + s.Duration, RecoveryTimeout: 30 * time.Second, TransfersPerSecond: min(s.TransfersPerSecond, simulatedTransfersPerSecond),
	}
	config.LinkMbit, config.PlainLinkMbit, config.ExecutionTimePerByte = s.LinkMbit, s.PlainLinkMbit, s.ExecutionTimePerByte
	if err := s.validateParameters(); err != nil {
		return config, err
	}
	config.OperationSizeBytes = s.TransfersPerSecond * cmp.Or(conditions.transferSizeBytes, transferSizeBytes) / config.TransfersPerSecond
	conditions.addFaults(&config)
	if conditions.hasOverload {
		config.OperationSizeBytes, config.MemoSizeBytes = 0, overloadMemoSizeBytes
		config.TransfersPerSecond = max(1, s.TransfersPerSecond*transferSizeBytes/overloadMemoSizeBytes)
		config.Overload = Overload{
			At: faultStart, Duration: s.Duration * 2 / 3, Members: listMemberRange(0, s.MemberCount),
			TransfersPerSecond: (overloadFactor - 1) * config.TransfersPerSecond,
		}
	}
	if conditions.isWide {
		config.AdjustGenesis = func(genesis *protocol.Genesis) {
			slots := labnet.SlotParameters{SlotDuration: time.Second, ProducersPerSlot: s.ProducerCount}
			_ = slots.Apply(&genesis.Timing, &genesis.Configuration.Parameters) // The values are positive.
		}
	}
	if conditions.isUneven {
		config.setUnevenRegions(s.Network)
	}
	if conditions.behavior == "" {
		return config, nil
	}
	if len(s.Behaviors) == 0 {
		s.Behaviors = []string{conditions.behavior}
	}
	members := listFaultyThird(s.ProducerCount, s.SignerCount, s.Behaviors...)
	if s.AttacksFromProducers {
		members = convertMembers(byzantine.SelectThirdAmongProducers(s.Behaviors, s.ProducerCount, s.SignerCount, len(protocoltest.Regions)))
	}
	err := config.SetAttack(Attack{
		Members: members, Behaviors: s.Behaviors, At: faultStart,
		MaxFillerCount:      max(2, fullBlockBytes/config.OperationSizeBytes),
		MaxLargeFillerCount: max(2, protocol.GetDefaultParameters().MaxBlockBytes/config.OperationSizeBytes),
	})
	return config, err
}

func (c conditions) addFaults(config *Config) {
	if c.hasCrash {
		config.Faults = append(config.Faults, Fault{Kind: FaultPowerLoss, At: faultStart, Duration: forever, Members: listFaultyThird(config.ProducerCount, config.SignerCount)})
	}
	if c.jitter > 0 {
		config.Faults = append(config.Faults, Fault{Kind: FaultBadNetwork, At: faultStart, Duration: forever, Members: listMemberRange(0, config.MemberCount), ExtraDelay: c.jitter})
	}
	if c.clockLag > 0 {
		config.Faults = append(config.Faults, Fault{Kind: FaultClockSkew, Duration: forever, Members: listMemberRange(config.SignerCount-1, 1), ClockOffset: -c.clockLag})
	}
	if c.hasDelayStep {
		config.Faults = append(config.Faults, Fault{Kind: FaultDoubleDelay, At: faultStart + 5*time.Second, Duration: labnet.DelayStepDuration})
	}
	if c.degradation != (labnet.Degradation{}) {
		config.UnmeasuredMembers = slices.Concat(
			listMemberRange(0, config.ProducerCount*3/10),
			listMemberRange(config.ProducerCount, (config.SignerCount-config.ProducerCount)*3/10),
			listMemberRange(config.SignerCount, (config.MemberCount-config.SignerCount)*3/10))
		config.Faults = append(config.Faults, Fault{Kind: FaultDegradation, At: faultStart, Duration: config.Duration - faultStart, Members: config.UnmeasuredMembers, Degradation: c.degradation})
	}
	if c.isolatedRegionCount > 0 {
		config.isolateRegions(c.isolatedRegionCount)
	}
}

func (c *Config) isolateRegions(regionCount int) {
	members := slices.DeleteFunc(listMemberRange(0, c.MemberCount), func(member protocol.MemberIndex) bool {
		return int(member)%len(protocoltest.Regions) < len(protocoltest.Regions)-regionCount
	})
	c.Faults = append(c.Faults, Fault{Kind: FaultPartition, At: faultStart, Duration: (c.Duration - faultStart) / 2, Members: members})
	c.IgnoresStalls, c.MeasuresOrdering = regionCount > 1, false
	if regionCount == 1 {
		c.UnmeasuredMembers = members
	}
}

// setUnevenRegions also sets each clock off.
func (c *Config) setUnevenRegions(network string) {
	c.GetRoundTripTime = func(a, b protocol.MemberIndex) time.Duration {
		return 2 * labnet.GetRegionDelay(network, labnet.GetUnevenRegionIndex(int(a)), labnet.GetUnevenRegionIndex(int(b)))
	}
	c.AdjustGenesis = func(genesis *protocol.Genesis) {
		for member := range genesis.Configuration.Members {
			genesis.Configuration.Members[member].Region = protocoltest.Regions[labnet.GetUnevenRegionIndex(member)]
		}
	}
	for member := range c.MemberCount {
		c.Faults = append(c.Faults, Fault{Kind: FaultClockSkew, Duration: forever, Members: listMemberRange(member, 1), ClockOffset: labnet.GetUnevenClockOffset(member)})
	}
}

func (s Scenario) validateParameters() error {
	conditions, isKnown := scenarioConditions[s.Name]
	switch {
	case !isKnown:
		return fmt.Errorf("scenario %q is not one of %q", s.Name, ScenarioNames)
	case conditions.behavior == "" && len(s.Behaviors) > 0:
		return fmt.Errorf("behaviors %q do not apply to the scenario %q", s.Behaviors, s.Name)
	case conditions.behavior == "" && s.AttacksFromProducers:
		return fmt.Errorf("an attack from the producers does not apply to the scenario %q", s.Name)
	case !slices.Contains(labnet.Networks, s.Network):
		return fmt.Errorf("network %q is not one of %q", s.Network, labnet.Networks)
	case s.ProducerCount < 4 || s.SignerCount < s.ProducerCount || s.MemberCount < s.SignerCount:
		return fmt.Errorf("%d producers, %d signers and %d nodes: expected 4 <= producers <= signers <= nodes", s.ProducerCount, s.SignerCount, s.MemberCount)
	case !(s.LossPercent >= 0 && s.LossPercent <= 100):
		return fmt.Errorf("loss percent %g is outside the range 0 to 100", s.LossPercent)
	case !(s.LinkMbit >= 0 && s.PlainLinkMbit >= 0):
		return fmt.Errorf("link rates %g and %g Mbit/s must not be negative", s.LinkMbit, s.PlainLinkMbit)
	case s.ExecutionTimePerByte < 0:
		return fmt.Errorf("execution time %s must not be negative", s.ExecutionTimePerByte)
	case s.TransfersPerSecond <= 0 || s.Duration <= 0:
		return fmt.Errorf("rate %d and duration %s must be positive", s.TransfersPerSecond, s.Duration)
	}
	return nil
}

// GetScenarioLatency returns a percentile, in tenths of a percent, over a Scenario's fault and its onset.
func (r *Result) GetScenarioLatency(perMille int) time.Duration {
	return r.GetLatency(perMille, faultStart-onsetDuration, forever)
}

// CountScenarioRefusals returns the number of transfers that were refused after a Scenario's warm-up.
func (r *Result) CountScenarioRefusals() int {
	return len(slices.DeleteFunc(slices.Clone(r.RefusalTimes), func(at time.Duration) bool { return at < faultStart }))
}

// forever is longer than any run.
const forever = 1000 * time.Hour

// listFaultyThird is byzantine.SelectThird for the simulator's regions.
func listFaultyThird(producerCount, signerCount int, behaviors ...string) []protocol.MemberIndex {
	return convertMembers(byzantine.SelectThird(behaviors, producerCount, signerCount, len(protocoltest.Regions)))
}

func convertMembers(indexes []int) (members []protocol.MemberIndex) {
	for _, member := range indexes {
		members = append(members, protocol.MemberIndex(member))
	}
	return members
}

func listMemberRange(first, count int) (members []protocol.MemberIndex) {
	for index := range count {
		members = append(members, protocol.MemberIndex(first+index))
	}
	return members
}
