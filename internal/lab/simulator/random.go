package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// scenarioGenerator draws one random configuration.
type scenarioGenerator struct {
	*rand.Rand
	config Config
	// faulty are the members that may attack or lose their disk: at most a third of the signers.
	faulty []protocol.MemberIndex
}

// NewRandomConfig returns a small network with random faults, all derived from seed. The Byzantine members, and
// the nodes that lose their disks, stay within a third of the signers, so the run must be safe
// throughout and live after the faults end.
// Half of the networks activate protocol version 4 or 5 by vote, and the others start on one of the two.
func NewRandomConfig(seed uint64) Config {
	g := drawScenario(seed)
	switch g.IntN(4) {
	case 0:
		g.config.ProtocolVersion = protocol.Version3
		g.drawActivation(protocol.Version4)
	case 1:
		g.config.ProtocolVersion = protocol.Version4
		g.drawActivation(protocol.Version5)
	case 2:
		g.config.ProtocolVersion = protocol.Version4
	}
	return g.config
}

// drawScenario draws everything but the protocol version.
func drawScenario(seed uint64) *scenarioGenerator {
	g := &scenarioGenerator{Rand: rand.New(rand.NewPCG(seed, 2))}
	signerCount := []int{4, 4, 4, 5, 7, 7}[g.IntN(6)]
	memberCount := signerCount + g.IntN(3)
	roundTripTime := g.drawDuration(2*time.Millisecond, 600*time.Millisecond)
	g.config = Config{
		Seed: seed, MemberCount: memberCount, SignerCount: signerCount, ProducerCount: 4 + g.IntN(memberCount-3),
		GetRoundTripTime: func(a, b protocol.MemberIndex) time.Duration {
			return roundTripTime * time.Duration(1+(uint64(a)+uint64(b)+seed)%3) / 3
		},
		TransfersPerSecond: 5, RecoveryTimeout: 60 * time.Second,
	}
	g.discardDraw(3)
	g.config.IgnoresStalls, g.config.Duration = g.IntN(4) == 0, g.drawDuration(8*time.Second, 25*time.Second)
	if g.IntN(20) == 0 {
		g.config.Duration *= 4 // Long enough for stalls, history streaming and pruning.
	}
	g.drawGenesis()
	g.faulty = g.drawMembers(min(signerCount, g.config.ProducerCount), (signerCount-1)/3)
	for range 1 + g.IntN(6) {
		g.config.Faults = append(g.config.Faults, g.drawFault())
	}
	g.drawAttack(slices.Concat(byzantine.Behaviors, byzantine.Attacks, byzantine.CoordinationAttacks))
	g.drawLargeBlocks()
	if g.IntN(4) == 0 {
		g.config.VoteDissemination = voterelay.ModeRegional
	}
	g.drawKeyRotation()
	for g.IntN(3) == 0 {
		g.config.Faults = append(g.config.Faults, g.drawClockStep())
	}
	return g
}

// discardDraw replaces the draw of a deleted parameter, so that each seed in the journal keeps its scenario.
func (g *scenarioGenerator) discardDraw(limit int) { g.IntN(limit) }

func (g *scenarioGenerator) drawActivation(version uint32) {
	g.config.Faults = append(g.config.Faults, Fault{
		Kind: FaultEpochChange, At: g.drawDuration(0, g.config.Duration*3/4), Change: &governance.Change{ProtocolVersion: version},
	})
}

func (g *scenarioGenerator) drawDuration(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(g.Int64N(int64(highest-lowest)+1))
}

// drawMembers returns count of the first limit members.
func (g *scenarioGenerator) drawMembers(limit, count int) (members []protocol.MemberIndex) {
	for _, index := range g.Perm(limit)[:count] {
		members = append(members, protocol.MemberIndex(index))
	}
	return members
}

// drawGenesis often shortens the limits, so that short runs reach them.
func (g *scenarioGenerator) drawGenesis() {
	producersPerSlot, hasLowLimits := 1+g.IntN(3), g.IntN(2) == 0
	mergeDepthMs := 4000 + g.Int64N(8000)
	g.config.AdjustGenesis = func(genesis *protocol.Genesis) {
		parameters := &genesis.Configuration.Parameters
		if parameters.ProducersPerSlot = producersPerSlot; hasLowLimits {
			genesis.Timing.MergeDepthMs, genesis.Timing.EpochGraceMs, genesis.Timing.MaxLifetimeMs = mergeDepthMs, 2000, 20_000
			parameters.BlockDelayBoundMs, parameters.K, parameters.MaxMergesetBlocks, parameters.DefaultLifetimeMs = 200, 4, 16, 10_000
		}
	}
}

// drawLargeBlocks puts all members in one region and enlarges the blocks, in half of the configurations.
// From seven members on, blocks then travel as shards.
func (g *scenarioGenerator) drawLargeBlocks() {
	if g.IntN(2) == 0 {
		return
	}
	adjustGenesis := g.config.AdjustGenesis
	g.config.OperationSizeBytes = 10_000
	g.config.AdjustGenesis = func(genesis *protocol.Genesis) {
		adjustGenesis(genesis)
		moveToOneRegion(genesis)
	}
}

func moveToOneRegion(genesis *protocol.Genesis) {
	for index := range genesis.Configuration.Members {
		genesis.Configuration.Members[index].Region = protocoltest.Regions[0]
	}
}

func (g *scenarioGenerator) drawFault() Fault {
	config := &g.config
	fault := Fault{At: g.drawDuration(0, config.Duration*3/4), Members: g.drawMembers(config.MemberCount, 1+g.IntN(config.MemberCount))}
	fault.Duration = g.drawDuration(time.Millisecond, (config.Duration-fault.At)/time.Duration(1+g.IntN(4)))
	switch g.IntN(12) {
	case 0, 1, 2:
		fault.Kind = FaultPowerLoss
	case 3:
		fault.Kind = FaultPause
	case 4, 5, 6:
		fault.Kind, fault.IsOneWay = FaultPartition, g.IntN(3) == 0
		if g.IntN(3) == 0 {
			fault.FlapPeriod = g.drawDuration(50*time.Millisecond, 2*time.Second)
		}
	case 7:
		fault.Kind, fault.LossPercent, fault.DuplicatePercent, fault.ExtraDelay = FaultBadNetwork, g.IntN(50), g.IntN(20), g.drawDuration(0, 2*time.Second)
	case 8:
		fault.Kind, fault.ClockOffset = FaultClockSkew, g.drawDuration(-3*time.Second, 3*time.Second)
	case 9, 10:
		fault.Kind = []FaultKind{FaultEmptyDisk, FaultRestore, FaultOldDisk}[g.IntN(3)]
		fault.Members, fault.BackupAt = g.faulty[:1+g.IntN(len(g.faulty))], g.drawDuration(0, fault.At)
	default:
		fault.Kind, fault.Members, fault.Change = FaultEpochChange, nil, g.drawChange()
	}
	return fault
}

// drawChange replaces roles at random. The committee keeps its size, so the faulty members stay within a third.
func (g *scenarioGenerator) drawChange() *governance.Change {
	config, change := &g.config, &governance.Change{}
	signers, producers := g.drawMembers(config.MemberCount, config.SignerCount), g.drawMembers(config.MemberCount, config.ProducerCount)
	for index := range config.MemberCount {
		member := protocol.MemberIndex(index)
		change.Roles = append(change.Roles, governance.Roles{
			Member: protocoltest.NewMember(member).Name, IsSigner: slices.Contains(signers, member), IsProducer: slices.Contains(producers, member),
		})
	}
	return change
}
