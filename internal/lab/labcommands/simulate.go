package labcommands

import (
	"cmp"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lindqvist-cooperative/ledger/internal/lab/simulator"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// searchScenarios draw a whole configuration from each seed. The other scenarios measure latency.
var searchScenarios = map[string]func(seed uint64) simulator.Config{
	"random": simulator.NewRandomConfig, "adversary": simulator.NewAdversaryConfig,
}

const defaultSearchSeedCount, defaultLatencySeedCount = 1000, 3

// simulationRuns holds the flags of every scenario.
type simulationRuns struct {
	firstSeed, seedCount uint64
	protocolVersion      uint32
	usesDatagrams        bool
}

// NewSimulateCommand returns the command that runs seeded scenarios in the simulator.
func NewSimulateCommand() *cobra.Command {
	var runs simulationRuns
	var scenario simulator.Scenario
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Search for faults or measure latency in the deterministic simulator",
		Long: "In the scenarios random and adversary, each seed determines a small network and its faults. The other\n" +
			"scenarios measure latency. Seeds run in parallel on GOMAXPROCS cores. With --seeds 1, a search is traced.",
		Args: cobra.NoArgs,
	}
	flags, latencyFlags := command.Flags(), pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.StringVar(&scenario.Name, "scenario", "random", "`NAME`: random, adversary, "+strings.Join(simulator.ScenarioNames, ", "))
	flags.Uint64Var(&runs.firstSeed, "seed", 0, "first seed")
	flags.Uint64Var(&runs.seedCount, "seeds", 0, fmt.Sprintf("number of consecutive seeds (default %d for a search, %d for latency)", defaultSearchSeedCount, defaultLatencySeedCount))
	flags.Uint32Var(&runs.protocolVersion, "protocol-version", 0, "protocol version in genesis (default: the latest for latency, and drawn from the seed for a search)")
	flags.BoolVar(&runs.usesDatagrams, "datagrams", true, "model datagrams with parity on long paths; false models TCP")
	latencyFlags.StringVar(&scenario.Network, "network", "", "`NAME` of the network: lan, wan or harsh (default: the scenario's)")
	latencyFlags.StringSliceVar(&scenario.Behaviors, "behaviors", nil, "`NAMES` of the Byzantine nodes' behaviors (default: the scenario's)")
	latencyFlags.BoolVar(&scenario.AttacksFromProducers, "attack-from-producers", false, "select the Byzantine third of the signers among the producers (default: a third of each role)")
	latencyFlags.IntVar(&scenario.MemberCount, "nodes", 100, "number of nodes")
	latencyFlags.IntVar(&scenario.SignerCount, "signers", 0, "number of signers (default: every node, up to 100)")
	latencyFlags.IntVar(&scenario.ProducerCount, "producers", 0, "number of producers (default: every signer, up to 50)")
	latencyFlags.IntVar(&scenario.TransfersPerSecond, "rate", 8000, "transfers per second that the block sizes correspond to")
	latencyFlags.IntVar(&scenario.LateMessagesPerMille, "late-per-mille", 0, "messages in 1,000 that wait for a TCP retransmission")
	latencyFlags.Float64Var(&scenario.LossPercent, "loss-percent", 0, "packet loss between regions")
	latencyFlags.Float64Var(&scenario.LinkMbit, "link-mbit", 1000, "the rate of each node's link per direction, in Mbit/s")
	latencyFlags.Float64Var(&scenario.PlainLinkMbit, "plain-link-mbit", 0, "that rate for the nodes that neither produce nor sign (default: --link-mbit)")
	latencyFlags.DurationVar(&scenario.ExecutionTimePerByte, "execution-time", simulator.MeasuredExecutionTimePerByte,
		"CPU time per byte for each execution of a block")
	latencyFlags.DurationVar(&scenario.Duration, "duration", time.Minute, "simulated time after the warm-up")
	flags.AddFlagSet(latencyFlags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		debug.SetGCPercent(simulator.GCPercent)
		newConfig, isSearch := searchScenarios[scenario.Name]
		latencyFlags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && isSearch {
				err = fmt.Errorf("--%s does not apply to the scenario %q", flag.Name, scenario.Name)
			}
		})
		if err != nil {
			return err
		}
		if isSearch {
			runs.seedCount = cmp.Or(runs.seedCount, defaultSearchSeedCount)
			return runs.searchFaults(command, newConfig)
		}
		scenario.SignerCount = cmp.Or(scenario.SignerCount, min(scenario.MemberCount, 100))
		scenario.ProducerCount = cmp.Or(scenario.ProducerCount, min(scenario.SignerCount, 50))
		runs.seedCount = cmp.Or(runs.seedCount, defaultLatencySeedCount)
		runs.protocolVersion = cmp.Or(runs.protocolVersion, protocol.LatestVersion)
		return runs.measureLatency(command, scenario)
	}
	return command
}

// runSeeds prints each failure, and returns an error if there was one.
func (r simulationRuns) runSeeds(command *cobra.Command, newConfig func(uint64) simulator.Config, report func(uint64, *simulator.Result)) error {
	var runCount, failureCount int
	simulator.RunSeeds(command.Context(), r.firstSeed, r.seedCount, func(seed uint64) simulator.Config {
		config := newConfig(seed)
		config.ProtocolVersion, config.IsTCPOnly = cmp.Or(r.protocolVersion, config.ProtocolVersion), !r.usesDatagrams
		return config
	}, func(seed uint64, result simulator.Result, err error) {
		runCount++
		report(seed, &result)
		if err != nil {
			failureCount++
			fmt.Fprintln(command.OutOrStdout(), err)
		}
	})
	if failureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed", failureCount, runCount)
	}
	return command.Context().Err()
}

func (r simulationRuns) searchFaults(command *cobra.Command, newConfig func(uint64) simulator.Config) error {
	output := command.OutOrStdout()
	var runCount, byzantineRunCount, stepCount, transferCount, epochCount uint64
	err := r.runSeeds(command, func(seed uint64) simulator.Config {
		config := newConfig(seed)
		if r.seedCount == 1 {
			config.Trace = func(format string, arguments ...any) { fmt.Fprintf(output, format+"\n", arguments...) }
		}
		return config
	}, func(_ uint64, result *simulator.Result) {
		runCount++
		stepCount += result.StepCount
		transferCount += uint64(len(result.Samples))
		epochCount += uint64(result.FinalEpoch)
		if result.HasByzantineMembers {
			byzantineRunCount++
		}
	})
	fmt.Fprintf(output, "%d seeds (%d with Byzantine members): %d steps, %d transfers, %d epoch changes\n", runCount, byzantineRunCount, stepCount, transferCount, epochCount)
	return err
}

func (r simulationRuns) measureLatency(command *cobra.Command, scenario simulator.Scenario) error {
	if _, err := scenario.NewConfig(r.firstSeed); err != nil {
		return err
	}
	output := command.OutOrStdout()
	var pooled simulator.Result
	var worstSeed uint64
	var worstP99 time.Duration
	err := r.runSeeds(command, func(seed uint64) simulator.Config {
		config, _ := scenario.NewConfig(seed) // The error does not depend on the seed.
		return config
	}, func(seed uint64, result *simulator.Result) {
		printLatency(output, fmt.Sprint("seed ", seed), result)
		printLatencySeries(output, result, scenario.Duration)
		pooled.AddResult(result)
		if p99 := result.GetScenarioLatency(990); p99 > worstP99 {
			worstSeed, worstP99 = seed, p99
		}
	})
	printLatency(output, "all", &pooled)
	fmt.Fprintf(output, "until inclusion: p50 %.2f s, p99 %.2f s; from inclusion: p50 %.2f s, p99 %.2f s\n",
		pooled.GetLatencyUntilInclusion(500).Seconds(), pooled.GetLatencyUntilInclusion(990).Seconds(),
		pooled.GetLatencyFromInclusion(500).Seconds(), pooled.GetLatencyFromInclusion(990).Seconds())
	ordering := &pooled.Ordering
	fmt.Fprintf(output, "order: %.1f nominated views per 100 checkpoints; blocks: %.1f%% displaced, %.1f%% leave a tip uncited, %.1f%% of the honest ones red; transfers: %.1f%% reversed, %d refused\n",
		ordering.NominatedViews.GetPercent(), ordering.DisplacedBlocks.GetPercent(), ordering.UncitedTipBlocks.GetPercent(),
		ordering.HonestRedBlocks.GetPercent(), ordering.ReversedTransfers.GetPercent(), pooled.CountScenarioRefusals())
	fmt.Fprintf(output, "worst: seed %d with p99 %.2f s\n", worstSeed, worstP99.Seconds())
	return err
}

func printLatency(output io.Writer, label string, result *simulator.Result) {
	nodeSeconds := result.RunningTime.Seconds()
	fmt.Fprintf(output, "%s: p50 %.2f s, p99 %.2f s, p99.9 %.2f s, %.1f views skipped per minute; a node receives %.0f messages/s and %.2f MB/s\n", label,
		result.GetScenarioLatency(500).Seconds(), result.GetScenarioLatency(990).Seconds(), result.GetScenarioLatency(999).Seconds(),
		60*float64(result.SkippedViewCount)/nodeSeconds,
		float64(result.Costs.MessageCount)/nodeSeconds, float64(result.Costs.SizeBytes)/1e6/nodeSeconds)
}

func printLatencySeries(output io.Writer, result *simulator.Result, duration time.Duration) {
	const interval = 10 * time.Second
	fmt.Fprint(output, "  p99 per 10 s, from the warm-up on:")
	for start := time.Duration(0); start <= duration; start += interval {
		fmt.Fprintf(output, " %.2f", result.GetLatency(990, start, start+interval).Seconds())
	}
	fmt.Fprintln(output)
}
