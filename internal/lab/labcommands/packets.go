package labcommands

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
)

// addPacketFlags adds the flags of `bench --packets`. The returned function applies them to the Spec of a plan.
func addPacketFlags(command *cobra.Command) func(*bench.Plan) error {
	var options labnet.PacketOptions
	flags := pflag.NewFlagSet("packets", pflag.ContinueOnError)
	flags.Float64Var(&options.LinkMbit, "link-mbit", 0, "the rate of each node's link per direction, in Mbit/s (default: unlimited)")
	flags.Float64Var(&options.PlainLinkMbit, "plain-link-mbit", 0, "that rate for the nodes that neither produce nor sign (default: --link-mbit)")
	flags.DurationVar(&options.QueueDelay, "link-queue", 100*time.Millisecond, "the size of a link's drop-tail queue, as its time to drain")
	flags.Float64Var(&options.BurstTimePercent, "burst-percent", 0, "the share of the time in which a path between regions loses every packet")
	flags.DurationVar(&options.BurstDuration, "burst-duration", 50*time.Millisecond, "the mean duration of such a burst")
	flags.StringVar(&options.CongestionControl, "congestion-control", "bbr", "`NAME` of TCP's algorithm: bbr, or cubic as in the scenario uneven")
	flags.IntVar(&options.UDPBlockedCount, "udp-blocked-nodes", 0, "the number of nodes whose firewall drops UDP")
	flags.DurationVar(&options.UDPBlockOffset, "udp-blocked-after", 0, "the time from the start of the load until it does (default: always)")
	flags.VisitAll(func(flag *pflag.Flag) { flag.Usage = "with --packets, " + flag.Usage })
	command.Flags().AddFlagSet(flags)
	usesPackets := command.Flags().Bool("packets", false, "apply delay, loss and link rates to real packets of 1,500 bytes; requires root")
	return func(plan *bench.Plan) (err error) {
		if !*usesPackets {
			flags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					err = fmt.Errorf("--%s requires --packets", flag.Name)
				}
			})
			return err
		}
		if len(plan.Spec.Hosts) > 0 {
			return errors.New("--packets runs on one machine, so it excludes --hosts")
		}
		if plan.Spec.IsUneven && !flags.Changed("congestion-control") {
			options.CongestionControl = "cubic"
		}
		plan.Spec.Packets = &options
		return options.ValidateFields(plan.Spec.NodeCount)
	}
}

// runInsidePacketNetwork executes this command line again in a new packet network, and forwards its packets.
// Separate processes keep the driver's garbage collection from delaying them.
func runInsidePacketNetwork(command *cobra.Command, spec labnet.Spec) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	driver := exec.CommandContext(command.Context(), "nice", append([]string{executable}, os.Args[1:]...)...)
	driver.Stdout, driver.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	driver.Cancel = func() error { return driver.Process.Signal(os.Interrupt) }
	options := packetnet.Options{HostCount: spec.NodeCount + spec.SecondaryCount, CongestionControl: spec.Packets.CongestionControl, Seed: spec.Seed}
	err = packetnet.Run(options, driver)
	if state := driver.ProcessState; state != nil && state.ExitCode() > 0 {
		return verdictError{"the driver ended with " + state.String(), state.ExitCode()}
	}
	return err
}
