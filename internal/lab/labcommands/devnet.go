// Package labcommands implements the commands of lindqvist-lab.
package labcommands

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
)

// NewDevnetCommand returns the command that runs a devnet with emulated delay, loss and faults.
func NewDevnetCommand() *cobra.Command {
	command := &cobra.Command{Use: "devnet", Short: "Run a local ledger with emulated delay, loss and faults", Args: cobra.NoArgs}
	shared, flags := operatorcommands.AddDevnetFlags(command), command.Flags()
	spec := labnet.Spec{ReportExit: operatorcommands.NewExitReporter(command)}
	flags.StringVar(&spec.Network, "network", labnet.NetworkLAN, "`NAME` of the emulated network: lan, wan or harsh")
	flags.Float64Var(&spec.LossPercent, "loss-percent", 0, "packet loss between regions")
	flags.Uint32Var(&spec.ProtocolVersion, "protocol-version", protocol.LatestVersion, "protocol version in genesis")
	flags.Uint16Var(&spec.QuotaWeight, "quota-weight", protocol.DefaultQuotaWeight, "quota weight of every member in genesis")
	flags.Uint64Var(&spec.Seed, "seed", 1, "the seed of all keys and tokens")
	flags.StringVar(&spec.LogDirectory, "log-dir", "", "write the nodes' logs to `DIR` (default: each member's directory)")
	flags.BoolVar(&spec.ServesProfiles, "pprof", false, "serve pprof from each node, at the URL in its member's "+profileURLFileName)
	flags.BoolVar(&spec.DisableStallRefusal, "ignore-stalls", false, "keep accepting transfers while finality is stalled")
	faultsPath := flags.String("faults", "", "apply the schedule in JSON `FILE`, counted from when all nodes are ready")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		spec.Directory, spec.BalancesFile = shared.Directory, shared.BalancesFile
		spec.NodeCount, spec.ProducerCount, spec.SignerCount = shared.NodeCount, shared.ProducerCount, shared.SignerCount
		spec.SecondaryCount = shared.SecondaryCount
		if *faultsPath != "" {
			if spec.Faults, err = labnet.ReadFaults(*faultsPath); err != nil {
				return err
			}
		}
		return runDevnet(command, spec, shared.RunsDemo)
	}
	return command
}

func runDevnet(command *cobra.Command, spec labnet.Spec, runsDemo bool) error {
	ctx := command.Context()
	fmt.Fprintf(command.OutOrStdout(), "Starting the nodes on network %s\n", spec.Network)
	cluster, err := labnet.Start(ctx, spec)
	if err != nil {
		return operatorcommands.IgnoreInterruption(ctx, err)
	}
	var faults sync.WaitGroup
	faults.Go(func() {
		if err = operatorcommands.IgnoreInterruption(ctx, cluster.RunFaults(ctx, time.Now())); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), err)
		}
	})
	operatorcommands.ServeDevnet(command, cluster.Devnet, runsDemo)
	faults.Wait()
	return errors.Join(err, cluster.Stop())
}
