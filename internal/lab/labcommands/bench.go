package labcommands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
)

// verdictError ends a benchmark that ran to completion with an exit code other than that of an error.
type verdictError struct {
	message  string
	exitCode int
}

func (e verdictError) Error() string { return e.message }

// GetExitCode returns the exit code of the process.
func (e verdictError) GetExitCode() int { return e.exitCode }

var (
	errViolation   = verdictError{"the history has a violation", 3}
	errMissedLimit = verdictError{"a limit was missed", 4}
)

// benchGCPercent keeps the driver's memory near the size of the history, which has no pointers and
// so costs the collector nothing.
const benchGCPercent = 50

// AddScenarioFlags adds the flags that `bench` and `host` share. The returned function resolves them
// to a plan, whose Spec describes the cluster.
func AddScenarioFlags(command *cobra.Command) func() (*bench.Plan, error) {
	var options bench.Options
	flags, spec := command.Flags(), &options.Cluster
	flags.StringVar(&options.Scenario, "scenario", "steady", "`NAME` of the scenario")
	flags.IntVar(&spec.NodeCount, "nodes", 0, "number of nodes (default 16, or the scenario's)")
	flags.IntVar(&spec.ProducerCount, "producers", 0, "number of producers (default: up to 50)")
	flags.IntVar(&spec.SignerCount, "signers", 0, "number of signers (default: up to 100)")
	flags.IntVar(&options.AccountCount, "accounts", 10_000_000, "number of accounts")
	flags.Float64Var(&options.RatePerSecond, "rate", 0, "transfers per second (default: the scenario's)")
	flags.DurationVar(&options.Duration, "duration", 0, "length of the main phase, during which the fault lasts (default: the scenario's)")
	flags.DurationVar(&options.Recovery, "recovery", 0, "length of the load after the main phase (default: the scenario's)")
	flags.Uint32Var(&spec.ProtocolVersion, "protocol-version", protocol.LatestVersion, "protocol version in genesis")
	flags.Uint16Var(&spec.QuotaWeight, "quota-weight", 0, "quota weight of every member in genesis (default 10)")
	flags.IntVar(&options.CapacityPerSecond, "capacity", 0, "capacity_per_second in genesis (default 50,000, or the rate if that is higher)")
	flags.IntVar(&options.PartyCount, "parties", 0, "number of members that send and receive transfers (default: all)")
	flags.IntVar(&spec.CoresPerNode, "cores-per-node", 0, "pin each node to this many cores of its own, with taskset")
	flags.IntVar(&spec.FirstCore, "first-core", 0, "the first core for --cores-per-node")
	flags.Uint64Var(&spec.Seed, "seed", 1, "the seed of the traffic, balances, keys and tokens")
	flags.StringVar(&spec.Network, "network", "", "`NAME` of the network: lan, wan or harsh (default: the scenario's)")
	flags.Float64Var(&spec.LossPercent, "loss-percent", 0, "emulated packet loss between regions (default: the scenario's)")
	flags.StringSliceVar(&options.Behaviors, "behaviors", nil, "`NAMES` of the Byzantine nodes' behaviors (default: the scenario's)")
	flags.StringVar(&options.TraceFile, "trace", "", "replay the traffic in CSV `FILE`")
	flags.StringVar(&options.FaultsFile, "faults", "", "replace the scenario's faults with the schedule in JSON `FILE`")
	flags.StringVar(&options.LoadBalancerFile, "haproxy", "", "in member-failover, send the largest member's traffic through haproxy with the configuration `FILE`")
	flags.StringVar(&options.SubmitMode, "submit", "", "`MODE`: single, bulk, or client for the Go client's coalescing (default: bulk above 12,000 transfers/s)")
	flags.StringVar(&spec.Directory, "data-dir", "", "keep the nodes' files in `DIR` (default: a temporary directory)")
	flags.StringVar(&spec.LogDirectory, "log-dir", "", "write the nodes' logs to `DIR` (default: each member's directory)")
	flags.DurationVar(&spec.SignerDelay, "signer-delay", 0, "give each node an external signer of its payment key that takes this long per signature")
	flags.BoolVar(&spec.ServesProfiles, "pprof", false, "serve pprof from each node, at the URL in its member's "+profileURLFileName)
	flags.DurationVar(&options.Slots.SlotDuration, "slot", 0, "slot length in genesis (default 200ms, or the scenario's)")
	flags.IntVar(&options.Slots.ProducersPerSlot, "producers-per-slot", 0, "producers per slot in genesis (default 2, or the scenario's)")
	flags.IntVar(&options.Slots.K, "k", 0, "GHOSTDAG's k in genesis (default 32, or the honest anticone size if that is higher)")
	flags.DurationVar(&options.MergeDepth, "merge-depth", 0, "merge depth in genesis, and so the time between snapshots (default 20m)")
	flags.Uint64Var(&spec.MaxReplayEntryCount, "max-replay-entries", 0, "set history.max_replay_entries")
	flags.Int64Var(&options.SegmentEntryCount, "segment-entries", 0, "archive_segment_entries in genesis (default 1,048,576)")
	flags.Int64Var(&options.KeeperCount, "keepers", 0, "archive_keeper_count in genesis (default 20)")
	flags.StringVar(&spec.Archive, "archive", "", "set history.archive: all or share")
	flags.DurationVar(&spec.Retention, "retention", 0, "set history.retention")
	spec.UsesDatagrams = flags.Bool("datagrams", config.DefaultUsesDatagrams, "set peer.datagrams; a link that a node emulates itself stays on TCP")
	voteDissemination := flags.String("vote-dissemination", voterelay.ModeAutomatic.String(), "set consensus.vote_dissemination: auto, direct or regional")
	flags.StringSliceVar(&spec.Hosts, "hosts", nil, "`NAMES` of the machines that run the host command, region by region")
	flags.StringVar(&spec.HostNetwork, "host-network", "", "`NAME` of the real network between --hosts, which then emulate the rest of the scenario's delay and loss")
	flags.StringVar(&spec.ReleasedBinary, "released-binary", "", "start the nodes with the lindqvist-lab of the previous release at `PATH`")
	loadStart := flags.String("load-start", "", "with --hosts, the RFC 3339 `TIME` at which the load starts")
	return func() (_ *bench.Plan, err error) {
		if spec.VoteDissemination, err = voterelay.ParseMode(*voteDissemination); err != nil {
			return nil, fmt.Errorf("--vote-dissemination: %w", err)
		}
		if *loadStart != "" {
			if options.LoadStart, err = time.Parse(time.RFC3339, *loadStart); err != nil {
				return nil, fmt.Errorf("--load-start: %w", err)
			}
		}
		return bench.NewPlan(options)
	}
}

// NewBenchCommand returns the command that runs a scenario and checks its history.
func NewBenchCommand() *cobra.Command {
	var help strings.Builder
	fmt.Fprintf(&help, "Run a scenario against real nodes, and check its history.\n\nThe exit code is %d on a violation, %d on a missed limit and 1 on an error.\n\nScenarios:",
		errViolation.exitCode, errMissedLimit.exitCode)
	for _, scenario := range bench.Scenarios {
		fmt.Fprintf(&help, "\n  %-28s %s", scenario.Name, scenario.Summary)
	}
	command := &cobra.Command{Use: "bench", Short: "Run a scenario against real nodes, and check its history", Long: help.String(), Args: cobra.NoArgs}
	buildPlan, applyPacketFlags := AddScenarioFlags(command), addPacketFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	printsSchedule := command.Flags().Bool("print-schedule", false, "print the fault schedule and exit; with --json, in the format of --faults")
	command.RunE = func(command *cobra.Command, _ []string) error {
		plan, err := buildPlan()
		if err != nil {
			return err
		}
		if err := applyPacketFlags(plan); err != nil {
			return err
		}
		switch {
		case *printsSchedule && *isJSON:
			return writeJSON(command, append([]labnet.Fault{}, plan.Spec.Faults...))
		case *printsSchedule:
			plan.WriteSchedule(command.OutOrStdout())
			return nil
		case plan.IsPromiseCheck():
			return fmt.Errorf("--scenario %s has no latency limits: run it with check-promises", plan.GetScenarioName())
		case plan.Spec.Packets != nil && !packetnet.IsInsideNetwork():
			return runInsidePacketNetwork(command, plan.Spec)
		}
		return runBench(command, plan, *isJSON)
	}
	return command
}

func runBench(command *cobra.Command, plan *bench.Plan, isJSON bool) error {
	defer debug.SetGCPercent(debug.SetGCPercent(benchGCPercent))
	report, err := bench.Run(command.Context(), plan, command.ErrOrStderr())
	if report == nil {
		return err
	}
	if isJSON {
		err = errors.Join(err, writeJSON(command, report))
	} else {
		err = errors.Join(err, report.WriteText(command.OutOrStdout()))
	}
	return errors.Join(getVerdict(report), err)
}

func getVerdict(report *bench.Report) error {
	switch {
	case report.HasViolation():
		return errViolation
	case report.HasMissedLimit():
		return errMissedLimit
	}
	return nil
}

func writeJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// NewHostCommand returns the command that runs one machine's nodes of a distributed benchmark.
func NewHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "host", Short: "Run one machine's nodes for `bench --hosts`, until interrupted", Args: cobra.NoArgs}
	buildPlan := AddScenarioFlags(command)
	hostIndex := command.Flags().Int("host-index", -1, "this machine's index in --hosts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		plan, err := buildPlan()
		if err != nil {
			return err
		}
		return runHost(command.Context(), command, plan, *hostIndex)
	}
	return command
}

// runHost runs one machine's nodes until ctx ends. At a deadline it kills them, because the next run needs their ports.
func runHost(ctx context.Context, command *cobra.Command, plan *bench.Plan, hostIndex int) error {
	spec := plan.Spec
	spec.ReportExit = operatorcommands.NewExitReporter(command)
	cluster, err := labnet.StartHost(ctx, spec, hostIndex)
	if err != nil {
		return operatorcommands.IgnoreInterruption(ctx, err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Started %d nodes in %s\n", len(cluster.Nodes), cluster.Directory)
	err = operatorcommands.IgnoreInterruption(ctx, cluster.RunFaults(ctx, plan.GetLoadStart()))
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), err)
	}
	<-ctx.Done() // Stopping the nodes after a failed fault would add outages that the schedule does not have.
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = errors.Join(err, cluster.KillNodes())
	}
	return errors.Join(err, cluster.Stop())
}
