package bench

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	// wideK covers an honest anticone of two slots of 50 producers, with a margin.
	wideK           = 124
	payrollFileSize = 20_000
	payrollInterval = 30 * time.Second
	defaultLeadIn   = 15 * time.Second
	// onsetDuration moves the transfers that are in flight when a fault begins into the fault's phase.
	onsetDuration = 3 * time.Second
	// Above maxSingleRatePerSecond, transfers are coalesced for defaultCoalesceInterval.
	maxSingleRatePerSecond  = 12_000
	defaultCoalesceInterval = 10 * time.Millisecond
	// genesisLead is how long before the load the hosts of a distributed run can start the ledger.
	genesisLead = 15 * time.Minute
	// maxClientSignedDuration keeps a run within the lifetime of one client.Signer.
	maxClientSignedDuration = 30 * time.Minute
)

// Options selects a scenario and overrides its values. A zero field keeps the scenario's value.
type Options struct {
	Scenario              string
	AccountCount          int
	RatePerSecond         float64
	Duration, Recovery    time.Duration
	Behaviors             []string
	TraceFile, FaultsFile string
	// LoadBalancerFile is the configuration of a haproxy that carries the traffic of a member with a secondary node.
	LoadBalancerFile string
	// SubmitMode is "single" or "bulk". The default depends on the rate.
	SubmitMode string
	// CapacityPerSecond is that of genesis. Zero selects the default, or the rate if that is higher.
	CapacityPerSecond int
	// PartyCount limits the traffic to the first members, so that the others show the cost of a node that is no party.
	PartyCount int
	// Slots overrides the slot duration, the producers per slot and k.
	Slots labnet.SlotParameters
	// MergeDepth replaces that of genesis, which is also the longest time between two snapshots.
	MergeDepth time.Duration
	// SegmentEntryCount and KeeperCount replace the archive's defaults in genesis, unless they are zero.
	SegmentEntryCount, KeeperCount int64
	// LoadStart is the absolute start of the load on Cluster.Hosts.
	LoadStart time.Time
	// Cluster has the seed, the hosts, the directories and the nodes' settings, and may override the
	// counts, the network and the packet loss. The plan fills in the rest.
	Cluster labnet.Spec
}

// phase is an interval of scheduled times that has its own latency targets.
type phase struct {
	name          string
	start, end    time.Duration
	p50, p99      Target
	hasTailLimits bool
}

// Plan is everything that Options determine about a run. Equal options give equal plans on every
// machine, which is how hosts and driver agree without communicating.
type Plan struct {
	// Spec describes the cluster and its fault schedule.
	Spec labnet.Spec
	// DrainDeadline, unless zero, ends the waits after the load.
	DrainDeadline time.Time

	options  Options
	scenario Scenario
	accounts workload.Accounts
	traffic  workload.Traffic
	// coalesceInterval is 0 if each transfer is a request of its own.
	coalesceInterval time.Duration
	outages          [][]outage // By member.
	// senders are the members that are honest and end the run healthy.
	senders, byzantineMembers, wipedMembers []int
	// excludedMembers send transfers whose latency does not count.
	excludedMembers []int
	behaviors       []string
}

// NewPlan validates options and resolves them against their scenario.
func NewPlan(options Options) (*Plan, error) {
	scenario, err := findScenario(options.Scenario)
	if err != nil {
		return nil, err
	}
	if !(options.RatePerSecond >= 0) || min(options.Duration, options.Recovery) < 0 {
		return nil, errors.New("--rate, --duration and --recovery must be positive")
	}
	if (len(options.Cluster.Hosts) > 0) == options.LoadStart.IsZero() {
		return nil, errors.New("--hosts and --load-start must be given together")
	}
	if len(options.Behaviors) > 0 && scenario.fault != faultByzantine && scenario.fault != faultDelayStep {
		return nil, fmt.Errorf("--behaviors does not apply to scenario %s, in which no node is Byzantine", scenario.Name)
	}
	if options.LoadBalancerFile != "" && scenario.fault != faultMemberFailover {
		return nil, fmt.Errorf("--haproxy does not apply to scenario %s, which has no secondary node", scenario.Name)
	}
	p := &Plan{options: options, scenario: scenario}
	p.resolveTimeline()
	for _, resolve := range []func() error{p.resolveCluster, p.resolveFaults, p.resolveTraffic} {
		if err := resolve(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// resolveTimeline shortens the lead-in and the recovery along with a short main phase.
func (p *Plan) resolveTimeline() {
	scenario := &p.scenario
	if scenario.leadIn == 0 && p.options.TraceFile == "" && p.options.FaultsFile == "" {
		scenario.leadIn = min(defaultLeadIn, cmp.Or(p.options.Duration, defaultDuration)/2)
	}
	if duration := p.options.Duration; duration > 0 {
		scenario.leadIn = min(scenario.leadIn, max(duration/2, 2*onsetDuration))
		scenario.recovery = min(scenario.recovery, max(duration, 30*time.Second))
	}
	scenario.duration = cmp.Or(p.options.Duration, scenario.duration, defaultDuration)
	scenario.recovery = cmp.Or(p.options.Recovery, scenario.recovery)
	scenario.ratePerSecond = cmp.Or(p.options.RatePerSecond, scenario.ratePerSecond, peakRatePerSecond)
}

// defaultSignerCount is that of the published measurements.
const defaultSignerCount = 100

func (p *Plan) resolveCluster() (err error) {
	p.Spec = p.options.Cluster
	spec, scenario := &p.Spec, p.scenario
	layout := devnet.Layout{NodeCount: cmp.Or(spec.NodeCount, scenario.nodeCount, defaultNodeCount), ProducerCount: spec.ProducerCount}
	layout.SignerCount = cmp.Or(spec.SignerCount, min(layout.NodeCount, cmp.Or(scenario.signerCount, defaultSignerCount)))
	if scenario.fault == faultPartitionRoles {
		layout.ProducerCount = cmp.Or(spec.ProducerCount, layout.SignerCount/2)
	}
	if scenario.fault == faultMemberFailover {
		spec.SecondaryCount = 1
	}
	if scenario.fault == faultCommitteeChange {
		layout.SignerCount = cmp.Or(spec.SignerCount, min(layout.SignerCount, layout.NodeCount/2))
		layout.ProducerCount = cmp.Or(spec.ProducerCount, layout.SignerCount)
		if layout.SignerCount < protocol.MinSignerCount || 2*layout.SignerCount > layout.NodeCount {
			return fmt.Errorf("scenario %s needs at least %d signers and twice as many nodes", scenario.Name, protocol.MinSignerCount)
		}
	}
	if err := layout.ApplyDefaults(); err != nil {
		return err
	}
	spec.NodeCount, spec.ProducerCount, spec.SignerCount = layout.NodeCount, layout.ProducerCount, layout.SignerCount
	if spec.Network = cmp.Or(spec.Network, scenario.network, labnet.NetworkWAN); !slices.Contains(labnet.Networks, spec.Network) {
		return fmt.Errorf("--network %q is not one of %q", spec.Network, labnet.Networks)
	}
	spec.LossPercent, spec.DisableStallRefusal = cmp.Or(spec.LossPercent, scenario.lossPercent), scenario.disableStallRefusal
	if spec.HostNetwork != "" && (len(spec.Hosts) == 0 || !slices.Contains(labnet.Networks[:slices.Index(labnet.Networks, spec.Network)+1], spec.HostNetwork)) {
		return fmt.Errorf("--host-network %q requires --hosts, and must be one of %q that is no slower than %s", spec.HostNetwork, labnet.Networks, spec.Network)
	}
	spec.IsUneven = scenario.isUneven
	spec.ProtocolVersion = cmp.Or(scenario.protocolVersion, spec.ProtocolVersion)
	if spec.ReleasedBinary != "" {
		spec.ProtocolVersion = protocol.OldestLiveVersion
	}
	if scenario.fault == faultMixed {
		p.resolveMixedCluster()
	}
	if len(spec.Hosts) > 0 {
		spec.StartTime = p.options.LoadStart.Add(-genesisLead).Truncate(time.Millisecond)
	}
	spec.Timing, spec.Parameters = layout.Timing, layout.Parameters
	if scenario.isWide {
		spec.Timing.SlotMs, spec.Parameters.ProducersPerSlot = 1000, spec.ProducerCount
		spec.Parameters.K = max(wideK, 2*spec.ProducerCount)
	}
	if mergeDepthMs := p.options.MergeDepth.Milliseconds(); mergeDepthMs != 0 {
		spec.Timing.MergeDepthMs, spec.Timing.EpochGraceMs = mergeDepthMs, min(mergeDepthMs, spec.Timing.EpochGraceMs)
	}
	spec.Timing.ArchiveSegmentEntries, spec.Timing.ArchiveKeeperCount = p.options.SegmentEntryCount, p.options.KeeperCount
	p.resolveCapacity()
	if err := p.options.Slots.Apply(spec.Timing, spec.Parameters); err != nil {
		return err
	}
	p.accounts, err = workload.NewAccounts(spec.Seed, spec.NodeCount, p.options.AccountCount)
	spec.WriteBalances = p.accounts.WriteBalances
	return err
}

// resolveCapacity sets the capacity that a cooperative would choose for the scenario's rate, and the block rate that it needs.
func (p *Plan) resolveCapacity() {
	parameters, expectedRate := p.Spec.Parameters, int(p.scenario.ratePerSecond)
	if p.scenario.allowsRefusals && p.scenario.isStep {
		expectedRate /= 2
	}
	parameters.CapacityPerSecond = p.options.CapacityPerSecond
	if parameters.CapacityPerSecond == 0 && expectedRate > protocol.DefaultCapacityPerSecond && cmp.Or(p.Spec.ProtocolVersion, protocol.LatestVersion) >= protocol.Version4 {
		parameters.CapacityPerSecond = expectedRate
	}
	for parameters.ComputeNominalBlockBytes(*p.Spec.Timing) > protocol.MaxBodySizeBytes && parameters.ProducersPerSlot < p.Spec.ProducerCount {
		parameters.ProducersPerSlot++
	}
}

func (p *Plan) resolveFaults() (err error) {
	scenario := &p.scenario
	p.behaviors = p.options.Behaviors
	if len(p.behaviors) == 0 && scenario.behavior != "" {
		p.behaviors = []string{scenario.behavior}
	}
	if !slices.Equal(p.behaviors, []string{scenario.behavior}) {
		scenario.p99 = cmp.Or(scenario.otherBehaviorP99, scenario.p99)
	}
	if scenario.fault == faultGray {
		p.excludedMembers = selectGrayMembers(p.Spec)
	}
	faultStart := scenario.leadIn
	if scenario.firstHalfP99 != (Target{}) {
		faultStart += scenario.duration / 2
	}
	if p.options.FaultsFile == "" {
		p.Spec.Faults = buildFaults(p.Spec, scenario.fault, p.behaviors, faultStart, scenario.leadIn+scenario.duration)
	} else if p.Spec.Faults, err = labnet.ReadFaults(p.options.FaultsFile); err != nil {
		return err
	}
	if err := labnet.ValidateFaults(p.Spec.Faults, p.Spec.NodeCount+p.Spec.SecondaryCount); err != nil {
		return err
	}
	for _, fault := range p.Spec.Faults {
		switch {
		case fault.Action == labnet.ActionByzantine:
			p.byzantineMembers = append(p.byzantineMembers, fault.Members...)
		case fault.LosesData():
			p.wipedMembers = append(p.wipedMembers, fault.Members...)
		}
	}
	p.outages = findMemberOutages(p.Spec)
	for member, outages := range p.outages {
		if len(outages) == 0 || outages[len(outages)-1].end != never {
			p.senders = append(p.senders, member)
		}
	}
	if len(p.senders) == 0 {
		return errors.New("the fault schedule must end with a quorum of signers running and connected")
	}
	return nil
}

func (p *Plan) resolveTraffic() error {
	scenario := p.scenario
	leadInRate := scenario.ratePerSecond
	if scenario.isStep {
		leadInRate = min(peakRatePerSecond, scenario.ratePerSecond/4)
	}
	p.traffic = workload.Traffic{Senders: p.senders, ExcludedCreditors: listRemovedMembers(p.Spec.Faults), IsMaxSize: scenario.isMaxSize, Segments: []workload.Segment{
		{Duration: scenario.leadIn, RatePerSecond: leadInRate},
		{Duration: scenario.duration + scenario.recovery, RatePerSecond: scenario.ratePerSecond},
	}}
	if scenario.isStep && scenario.recovery > 0 {
		p.traffic.Segments[1].Duration = scenario.duration
		p.traffic.Segments = append(p.traffic.Segments, workload.Segment{Duration: scenario.recovery, RatePerSecond: leadInRate})
	}
	if partyCount := p.options.PartyCount; partyCount > 0 && partyCount < len(p.senders) {
		p.traffic.Senders, p.traffic.ExcludedCreditors = p.senders[:partyCount], append(p.traffic.ExcludedCreditors, p.senders[partyCount:]...)
	}
	if scenario.hasGreedyMember {
		p.addGreedyTraffic()
	}
	if scenario.hasPayroll {
		p.traffic.PayrollSize, p.traffic.PayrollInterval = payrollFileSize, min(payrollInterval, scenario.duration)
	}
	switch mode := p.options.SubmitMode; {
	case mode != "" && mode != "single" && mode != "bulk" && mode != "client":
		return fmt.Errorf("--submit %q is not single, bulk or client", mode)
	case (mode == "bulk" || mode == "client") && scenario.isClientSigned:
		return fmt.Errorf("--submit %s does not apply to scenario %s, which signs each transfer", mode, scenario.Name)
	case mode == "bulk" || (mode == "" && scenario.ratePerSecond > maxSingleRatePerSecond && !scenario.isClientSigned):
		p.coalesceInterval = defaultCoalesceInterval
	}
	return nil
}

// buildWorkload returns the requests and the duration of the load.
func (p *Plan) buildWorkload() (load *workload.Workload, duration time.Duration, err error) {
	if p.options.TraceFile == "" {
		if packets := p.Spec.Packets; packets != nil && packets.PlainLinkMbit > 0 { // The largest member's own memos alone need 12 Mbit/s.
			p.traffic.SmallMembers = listRoleGroups(p.Spec)[2]
		}
		load, err = workload.Generate(p.accounts, p.traffic)
		duration = p.scenario.leadIn + p.scenario.duration + p.scenario.recovery
	} else if load, err = p.readTrace(); err == nil {
		duration = load.Requests[len(load.Requests)-1].ScheduledAt + time.Millisecond
	}
	if p.scenario.isClientSigned && duration > maxClientSignedDuration {
		return nil, 0, fmt.Errorf("the load lasts %v, above the maximum %v for client-signed transfers", duration, maxClientSignedDuration)
	}
	return load, duration, err
}

func (p *Plan) readTrace() (*workload.Workload, error) {
	file, err := os.Open(p.options.TraceFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	load, err := workload.ReadTrace(p.accounts, file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.options.TraceFile, err)
	}
	for _, request := range load.Requests {
		if _, isSender := slices.BinarySearch(p.senders, int(request.Debtor)); !isSender {
			return nil, fmt.Errorf("%s: debtor %s is Byzantine or stays down under the fault schedule", p.options.TraceFile, workload.FormatMember(request.Debtor))
		}
	}
	return load, nil
}

// buildPhases divides a load at each scheduled fault, and at the end of a lead-in without one.
func (p *Plan) buildPhases(loadDuration time.Duration) []phase {
	scenario := p.scenario
	main := phase{name: "load", p50: scenario.p50, p99: scenario.p99, hasTailLimits: scenario.hasTailLimits && p.Spec.Network != labnet.NetworkHarsh}
	phases := []phase{main}
	appendPhase := func(name string, start time.Duration) {
		if last := &phases[len(phases)-1]; start <= last.start {
			last.name, last.p50, last.p99 = name, main.p50, main.p99
		} else if start < loadDuration {
			phases = append(phases, main)
			phases[len(phases)-1].name, phases[len(phases)-1].start = name, start
		}
	}
	if len(p.Spec.Faults) > 0 || scenario.leadIn > 0 {
		phases[0].name, phases[0].p50, phases[0].p99 = "lead-in", Target{}, Target{Limit: p.getLeadInLimit()}
	}
	switch {
	case scenario.hasGreedyMember:
		for index, name := range greedyPhaseNames {
			appendPhase(name, p.getGreedyPhaseStart(index))
		}
	case scenario.firstHalfP99 != Target{}:
		appendPhase(main.name, scenario.leadIn)
		phases[len(phases)-1].p99 = scenario.firstHalfP99
	case len(p.Spec.Faults) == 0 && scenario.leadIn > 0:
		appendPhase(main.name, scenario.leadIn)
	case scenario.fault == faultUpgrade:
		appendPhase(labnet.ActionUpgrade, scenario.leadIn-onsetDuration)
	}
	// These schedules stop and start nodes as part of one phase.
	hasEmbeddedOutages := scenario.fault == faultLateBranch || scenario.fault == faultGray || scenario.fault == faultUpgrade
	for index, fault := range p.Spec.Faults {
		isSuperseded := fault.Action == labnet.ActionRecover && index+1 < len(p.Spec.Faults) && p.Spec.Faults[index+1].AtSeconds == fault.AtSeconds
		if isSuperseded || (hasEmbeddedOutages && (fault.StopsNodes() || fault.StartsNodes())) {
			continue
		}
		start := fault.GetOffset()
		if !isRepair(fault) {
			start -= onsetDuration
		}
		appendPhase(cmp.Or(fault.Degradation.Name, fault.Action), start)
	}
	for index := range phases {
		if phases[index].end = loadDuration; index+1 < len(phases) {
			phases[index].end = phases[index+1].start
		}
	}
	return phases
}

// GetLoadStart returns the start of the load on separate machines, and otherwise the zero time.
func (p *Plan) GetLoadStart() time.Time { return p.options.LoadStart }

// GetLoadEnd returns the end of the generated load on separate machines.
func (p *Plan) GetLoadEnd() time.Time {
	return p.options.LoadStart.Add(p.scenario.leadIn + p.scenario.duration + p.scenario.recovery)
}

// GetOptions returns the options of NewPlan.
func (p *Plan) GetOptions() Options { return p.options }

// GetScenarioName returns Options.Scenario.
func (p *Plan) GetScenarioName() string { return p.scenario.Name }

// EstimateRequestCount returns the size of the generated load.
func (p *Plan) EstimateRequestCount() float64 {
	count, _ := p.traffic.EstimateRequestCount() // The run reports a load that is too large.
	return float64(count)
}

// getLeadInLimit returns the p99 limit, in seconds, of new nodes that get the full rate at once.
func (p *Plan) getLeadInLimit() float64 {
	if p.Spec.Network == labnet.NetworkHarsh || p.scenario.isMaxSize {
		return slowLeadInP99Seconds
	}
	return leadInP99Seconds
}
