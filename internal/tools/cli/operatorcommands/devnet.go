package operatorcommands

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// temporaryDevnetToken is member-000's token in a devnet without --data-dir. It is public, so that
// a documented command works as printed; such a devnet is on loopback and is deleted on exit.
const temporaryDevnetToken = "lindqvist-devnet"

// DevnetFlags holds the flags that the devnet commands of both programs have.
type DevnetFlags struct {
	devnet.Layout
	RunsDemo bool
}

// AddDevnetFlags defines the shared devnet flags on command.
func AddDevnetFlags(command *cobra.Command) *DevnetFlags {
	f, flags := &DevnetFlags{}, command.Flags()
	flags.IntVar(&f.NodeCount, "nodes", 0, fmt.Sprintf("number of nodes (default %d)", devnet.DefaultNodeCount))
	flags.IntVar(&f.ProducerCount, "producers", 0, fmt.Sprintf("the first `N` members produce blocks (default: up to %d)", devnet.DefaultProducerCount))
	flags.IntVar(&f.SignerCount, "signers", 0, fmt.Sprintf("the first `N` members sign checkpoints (default: up to %d)", devnet.DefaultSignerCount))
	flags.IntVar(&f.SecondaryCount, "secondaries", 0, "each of the first `N` members also runs a secondary node")
	flags.StringVar(&f.Directory, "data-dir", "", "create or resume the ledger in `DIR` (default: a temporary directory, removed on exit)")
	flags.StringVar(&f.BalancesFile, "balances", "", "CSV `FILE` with the columns member,account,currency,balance (default: funded accounts usd and eur)")
	flags.BoolVar(&f.RunsDemo, "demo", false, "send transfers and show them becoming final")
	command.PreRunE = func(*cobra.Command, []string) error {
		// In a Layout, zero selects the default.
		for _, name := range []string{"nodes", "producers", "signers"} {
			if count, _ := flags.GetInt(name); flags.Changed(name) && count < 1 {
				return fmt.Errorf("--%s is %d, expected a positive number", name, count)
			}
		}
		return nil
	}
	return f
}

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "devnet", Short: "Run a local ledger, one process per node, until SIGINT or SIGTERM", Args: cobra.NoArgs,
		Long: "Run a local ledger, one process per node, until SIGINT or SIGTERM. A node that dies is not restarted.\n\n" +
			"Without --data-dir, member-000 has the token " + temporaryDevnetToken + " and, if that is free, the address " +
			config.DefaultAPIListenAddress + ".",
	}
	flags := AddDevnetFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := devnet.Options{Layout: flags.Layout, ReportExit: NewExitReporter(command)}
		if options.Directory == "" {
			options.PrefersDefaultAPIAddress = true
			options.GetToken = func(member int) string {
				if member == 0 {
					return temporaryDevnetToken
				}
				return config.GenerateToken()
			}
		}
		d, err := devnet.Open(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Starting %d nodes in %s\n", len(d.Nodes), d.Directory)
		if err = d.StartAndWait(command.Context()); err == nil {
			ServeDevnet(command, d, flags.RunsDemo)
		}
		return errors.Join(IgnoreInterruption(command.Context(), err), d.Stop())
	}
	return command
}

// NewExitReporter returns a devnet.Options.ReportExit that prints to the command's standard error.
func NewExitReporter(command *cobra.Command) func(error) {
	return func(err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
}

// ServeDevnet prints how to use a ready devnet, and returns when the command's context ends. A
// failed demo is only reported, because the nodes remain usable.
func ServeDevnet(command *cobra.Command, d *devnet.Devnet, runsDemo bool) {
	ctx := command.Context()
	if err := IgnoreInterruption(ctx, d.PrintInstructions(ctx, command.OutOrStdout(), runsDemo)); err != nil {
		fmt.Fprintln(command.ErrOrStderr(), err)
	}
	<-ctx.Done()
}

// IgnoreInterruption returns err, unless the user has asked the command to stop.
func IgnoreInterruption(ctx context.Context, err error) error {
	select {
	case <-ctx.Done():
		return nil
	default:
		return err
	}
}
