// Package bench runs a scenario against real nodes: it drives open-loop load through the public API,
// observes every node, has the history checked, and compares the figures with limits and goals.
package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Target is the limit that a figure must not exceed and the goal to optimize toward. Zero is none.
type Target struct{ Limit, Goal float64 }

type faultKind uint8

const (
	faultNone faultKind = iota
	faultCrash
	faultByzantine
	faultLateBranch
	faultPartitionRegion
	faultPartitionSplit
	faultPartitionRoles
	faultPowerLoss
	faultCommitteeChange
	faultRollingRestart
	faultKeyRotation
	faultMemberFailover
	faultGray
	faultDelayStep
	faultUpgrade
	faultMixed
)

// Scenario is a named combination of traffic, network, faults and targets. Times in targets are
// seconds. Its load has up to three phases: the lead-in, the main phase, during which its fault
// lasts, and the recovery.
type Scenario struct {
	Name, Summary string

	network                    string  // Default wan.
	nodeCount, signerCount     int     // Defaults: defaultNodeCount, and at most 100.
	ratePerSecond              float64 // Default peakRatePerSecond.
	protocolVersion            uint32  // Of genesis. The default is that of the options.
	lossPercent                float64
	leadIn, duration, recovery time.Duration
	// isStep lowers the rate of the lead-in and of the recovery to the peak rate, or to a quarter of that of the main phase.
	isStep bool

	isMaxSize, isClientSigned, hasPayroll, isWide, isUneven, hasGreedyMember, disableStallRefusal bool
	// requiresAcceptance gives the hot accounts that policy, and each member an automatic acceptor.
	requiresAcceptance bool
	// forbidsRefusals makes a single refusal at a healthy node a missed limit.
	forbidsRefusals bool
	// allowsRefusals leaves retryable refusals out of the latency.
	allowsRefusals bool
	fault          faultKind
	behavior       string

	// p50 and p99 hold in the main phase.
	p50, p99 Target
	// otherBehaviorP99 replaces p99 if the options replace behavior.
	otherBehaviorP99 Target
	// firstHalfP99, if set, holds in the first half of the main phase, after which the fault begins.
	firstHalfP99 Target
	// worstInterval bounds the p99 of every 10 s.
	worstInterval Target
	// minThroughputShare is the part of the rate that must become final during the main phase.
	minThroughputShare               float64
	signerCores, noPartyMicroseconds Target
	// hasTailLimits bounds each member's p99 and the overall p99.9, and applies p99 to creditors too.
	hasTailLimits                          bool
	payrollFile, redBlockPercent           Target
	finalityResume, catchUp, normalLatency Target
	// failover bounds the slowest payment and credit of the largest member.
	failover Target
	// minReorganizationSize is the number of entries that a run at the peak rate must reorder at once.
	minReorganizationSize float64
	// hasCostTargets applies the CPU, traffic and memory goals of a node.
	hasCostTargets bool
	// hasTrendLimits compares the last quarter of the run with the second.
	hasTrendLimits bool
	// note states a condition that the benchmark cannot create by itself.
	note string
}

const (
	defaultNodeCount  = 16
	peakRatePerSecond = 8000
	defaultDuration   = 3 * time.Minute
	faultLeadIn       = 20 * time.Second
	partitionDuration = 10 * time.Minute
	// expectedWaitSeconds is the wait that members expect, even while nodes are down or Byzantine.
	expectedWaitSeconds                    = 12
	leadInP99Seconds, slowLeadInP99Seconds = 3, 5
	referenceNodeCount                     = 400
	grayPhaseCount                         = 7
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{Name: "steady", Summary: "node-signed batches", p50: Target{0.8, 0.55}, p99: Target{steadyP99Limit, steadyP99Goal}, hasTailLimits: true, hasCostTargets: true},
	{Name: "steady-client-signed", Summary: "one client signature per transfer", isClientSigned: true, p99: Target{1.8, 1}, hasTailLimits: true},
	{Name: "acceptance", Summary: "the hot accounts require acceptance, which their members give automatically", protocolVersion: protocol.LatestVersion, requiresAcceptance: true,
		p99: Target{acceptanceFactor * steadyP99Limit, acceptanceFactor * steadyP99Goal}, hasTailLimits: true},
	{Name: "idle", Summary: "10 transfers/s", ratePerSecond: 10, p99: Target{1.2, 0.7}, signerCores: Target{0.05, 0.02}, hasTailLimits: true},
	{Name: "uneven", Summary: "regions of unequal size, clock offsets and jitter", isUneven: true, p99: Target{1.8, 1}, hasTailLimits: true},
	{Name: "max-size", Summary: "every transfer has 2 KB", isMaxSize: true, p99: Target{2.5, 1.3}, hasTailLimits: true},
	{Name: "lossy", Summary: "1% packet loss between regions", lossPercent: 1, p99: Target{3, 1.4}, hasTailLimits: true},
	{Name: "crash", Summary: "a third of the signers and producers lose power", fault: faultCrash, leadIn: faultLeadIn, p99: Target{2, 1.2}, hasTailLimits: true},
	{Name: "gray", Summary: "30% of the nodes have six degradations in turn, and then two regions lose their link", fault: faultGray,
		leadIn: faultLeadIn, duration: grayPhaseCount * defaultDuration, p99: Target{3, 1.5}, worstInterval: Target{3, 1.5}, hasTailLimits: true},
	{Name: "byzantine", Summary: "a third of the signers and producers are Byzantine", fault: faultByzantine, behavior: "mixed", leadIn: faultLeadIn,
		p99: Target{2.5, 1.6}, otherBehaviorP99: Target{4.5, 2.5}, hasTailLimits: true},
	{Name: "harsh", Summary: "300 ms one way between regions", network: "harsh", p99: Target{2.8, 1.8}},
	{Name: "harsh-crash", Summary: "crash on the harsh network", network: "harsh", fault: faultCrash, leadIn: faultLeadIn, p99: Target{3.5, 2.2}},
	{Name: "harsh-byzantine", Summary: "byzantine on the harsh network", network: "harsh", fault: faultByzantine, behavior: "mixed", leadIn: faultLeadIn,
		p99: Target{4.5, 3.2}, otherBehaviorP99: Target{7.2, 4.5}},
	{Name: "harsh-lossy", Summary: "harsh with 1% packet loss", network: "harsh", lossPercent: 1, worstInterval: Target{Limit: expectedWaitSeconds}, forbidsRefusals: true},
	{Name: "harsh-lossy-crash", Summary: "harsh-crash with 1% packet loss", network: "harsh", lossPercent: 1, fault: faultCrash, leadIn: faultLeadIn,
		worstInterval: Target{Limit: expectedWaitSeconds}, forbidsRefusals: true},
	{Name: "harsh-lossy-byzantine", Summary: "harsh-byzantine with 1% packet loss", network: "harsh", lossPercent: 1, fault: faultByzantine, behavior: "mixed",
		leadIn: faultLeadIn, worstInterval: Target{Limit: expectedWaitSeconds}, forbidsRefusals: true},
	{Name: "delay-step", Summary: "a third withhold branches, and all round trips double for 45 s", fault: faultDelayStep, behavior: "late-branch",
		leadIn: faultLeadIn, p99: Target{8, 5}, hasTailLimits: true},
	{Name: "wide", Summary: "all producers at once, every second, on the harsh network", network: "harsh", nodeCount: 50, isWide: true, p99: Target{4, 3}, redBlockPercent: Target{Limit: 1}},
	{Name: "wide-byzantine", Summary: "wide while a third are Byzantine", network: "harsh", nodeCount: 50, isWide: true, fault: faultByzantine, behavior: "mixed",
		leadIn: faultLeadIn, p99: Target{8, 5}, forbidsRefusals: true},
	{Name: "late-branch", Summary: "a withheld heavier branch reorders tentative transfers", fault: faultLateBranch, behavior: "periodic-late-branch", leadIn: faultLeadIn,
		minReorganizationSize: 20_000, p99: Target{6, 3}, hasTailLimits: true},
	{Name: "payroll", Summary: "files of 20,000 transfers on top of steady", hasPayroll: true, p99: Target{Limit: 2}, payrollFile: Target{4, 2}, hasTailLimits: true},
	{Name: "greedy", Summary: "one member sends as much as it can: tiny, 2 KB, rejected, new accounts", hasGreedyMember: true, p99: Target{2, 1.2}, forbidsRefusals: true, hasTailLimits: true},
	{Name: "burst", Summary: "16,000 transfers/s", ratePerSecond: 16_000, p99: Target{Limit: 3}, hasTailLimits: true},
	{Name: "burst-40k", Summary: "from 8,000 to 40,000 transfers/s for 90 s", ratePerSecond: 40_000, leadIn: faultLeadIn, isStep: true, duration: 90 * time.Second,
		p99: Target{3, 1.5}, noPartyMicroseconds: Target{8, 5}, forbidsRefusals: true, hasTailLimits: true},
	{Name: "burst-60k", Summary: "60,000 transfers/s", ratePerSecond: 60_000, duration: 90 * time.Second, p99: Target{Goal: 3}},
	{Name: "throughput", Summary: "90,000 transfers/s for 2 minutes on 7 nodes", nodeCount: 7, ratePerSecond: 90_000, duration: 2 * time.Minute, p99: Target{Limit: 3}},
	{Name: "overload", Summary: "a step to twice the highest sustained rate", ratePerSecond: 120_000, isStep: true, duration: time.Minute, allowsRefusals: true,
		p99: Target{6, 3}, minThroughputShare: 0.9 / 2, note: "set --rate to twice the highest sustained rate"},
	{Name: "link-overload", Summary: "a step to twice what the links carry, and back", ratePerSecond: 40_000, isStep: true, duration: time.Minute,
		recovery: 30 * time.Second, allowsRefusals: true, p99: Target{expectedWaitSeconds, 6}, minThroughputShare: 0.7 / 2,
		note: "use --packets and --link-mbit, and set --rate to twice the highest sustained rate"},
	{Name: "first-file", Summary: "one file of 20,000 transfers on an idle harsh-lossy network", network: "harsh", lossPercent: 1, ratePerSecond: 10,
		duration: payrollInterval, hasPayroll: true, payrollFile: Target{6, 4}, forbidsRefusals: true},
	{Name: "partition-region", Summary: "one region cut off for 10 minutes", fault: faultPartitionRegion,
		leadIn: faultLeadIn, duration: partitionDuration, recovery: 110 * time.Second, p99: Target{Limit: 2.5}, catchUp: Target{90, 30}},
	{Name: "partition-region-max-size", Summary: "partition-region with 2 KB transfers", fault: faultPartitionRegion, isMaxSize: true,
		leadIn: faultLeadIn, duration: partitionDuration, recovery: 260 * time.Second, p99: Target{Limit: 2.5}, catchUp: Target{240, 30}},
	{Name: "partition-split", Summary: "a 40/60 split for 10 minutes", fault: faultPartitionSplit,
		leadIn: faultLeadIn, duration: partitionDuration, recovery: 60 * time.Second, finalityResume: Target{5, 2}, normalLatency: Target{30, 10}},
	{Name: "partition-split-no-refusal", Summary: "partition-split with the stall refusal off", fault: faultPartitionSplit, disableStallRefusal: true,
		leadIn: faultLeadIn, duration: partitionDuration, recovery: 150 * time.Second, finalityResume: Target{5, 2}, normalLatency: Target{120, 45}},
	{Name: "partition-split-roles", Summary: "60% of the signers on one side, 80% of the producers on the other", fault: faultPartitionRoles,
		leadIn: faultLeadIn, duration: partitionDuration, recovery: 60 * time.Second, finalityResume: Target{5, 2}, normalLatency: Target{30, 10}},
	{Name: "power-loss", Summary: "all nodes stop at once", fault: faultPowerLoss,
		leadIn: faultLeadIn, duration: 10 * time.Second, recovery: time.Minute, finalityResume: Target{10, 3},
		note: "SIGKILL keeps unsynced writes: to drop them, cut the hosts' power from outside"},
	{Name: "committee-change", Summary: "all signers and producers are replaced, once during a partition, and a member is removed",
		fault: faultCommitteeChange, leadIn: faultLeadIn, p99: Target{Limit: 12}},
	{Name: "rolling-restart", Summary: "every node is killed and restarted in turn", fault: faultRollingRestart, leadIn: faultLeadIn, p99: Target{Limit: 6}},
	{Name: "key-rotation", Summary: "every member replaces its node's keys, most of them at once", fault: faultKeyRotation, leadIn: faultLeadIn, p99: Target{Limit: 12}},
	{Name: "upgrade", Summary: "released nodes are replaced one by one, and the members activate the next protocol version", fault: faultUpgrade,
		leadIn: faultLeadIn, p99: Target{6, 3}, forbidsRefusals: true},
	{Name: "member-failover", Summary: "each of the largest member's two nodes is killed, paused and cut off in turn", fault: faultMemberFailover,
		protocolVersion: protocol.LatestVersion, leadIn: faultLeadIn, failover: Target{5, 2.5}},
	{Name: "mixed-faults", Summary: "for check-promises: lost disks, restores, key changes, clock steps and partitions, with secondary nodes", fault: faultMixed,
		protocolVersion: protocol.LatestVersion, nodeCount: 7, leadIn: 5 * time.Second, duration: mixedDuration, recovery: 20 * time.Second},
	{Name: "mixed-faults-activation", Summary: "mixed-faults across the activation of protocol version 4", fault: faultMixed,
		protocolVersion: protocol.OldestLiveVersion, nodeCount: 7, leadIn: 5 * time.Second, duration: mixedDuration, recovery: 20 * time.Second},
	{Name: "mixed-faults-activation-5", Summary: "mixed-faults across the activation of protocol version 5", fault: faultMixed,
		protocolVersion: protocol.Version4, nodeCount: 7, leadIn: 5 * time.Second, duration: mixedDuration, recovery: 20 * time.Second},
	{Name: "large", Summary: "1,000 nodes, healthy and then with a Byzantine third", nodeCount: 1000, fault: faultByzantine, behavior: "mixed",
		leadIn: faultLeadIn, duration: 2 * defaultDuration, firstHalfP99: Target{2, 1.2}, p99: Target{3.5, 2}},
	{Name: "large-signers", Summary: "400 signers", nodeCount: 400, signerCount: 400, p99: Target{2, 1.2}},
	{Name: "soak", Summary: "one hour", duration: time.Hour, hasTrendLimits: true},
}

func findScenario(name string) (Scenario, error) {
	if index := slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == name }); index >= 0 {
		return Scenarios[index], nil
	}
	var names []string
	for _, scenario := range Scenarios {
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("--scenario %q is not one of %s", name, strings.Join(names, ", "))
}
