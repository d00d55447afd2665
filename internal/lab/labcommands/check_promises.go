package labcommands

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/promisecheck"
)

const defaultExampleCount = 5

// NewCheckPromisesCommand returns the command that records clients under faults and checks each promise.
func NewCheckPromisesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check-promises", Short: "Record clients while nodes fail, and check the record against each promise", Args: cobra.NoArgs,
		Long: "Record clients while nodes fail, and check the record against each promise.\n\n" +
			"The cluster and the faults are those of `bench` with the same flags. The traffic is its own: --rate defaults to 3,000,\n" +
			"and the load lasts until 20 s after the last fault, or for --duration if that ends after the last fault.\n" +
			"The exit code is 3 on a violation and 1 on an error.",
	}
	buildPlan, applyPacketFlags := AddScenarioFlags(command), addPacketFlags(command)
	maxExampleCount := command.Flags().Uint("examples", defaultExampleCount, "print up to this many violations of each promise")
	command.RunE = func(command *cobra.Command, _ []string) error {
		plan, err := buildPlan()
		if err != nil {
			return err
		}
		if err := applyPacketFlags(plan); err != nil {
			return err
		}
		if plan.Spec.Packets != nil && !packetnet.IsInsideNetwork() {
			return runInsidePacketNetwork(command, plan.Spec)
		}
		return checkPromises(command.Context(), plan, *maxExampleCount, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func checkPromises(ctx context.Context, plan *bench.Plan, maxExampleCount uint, output, progress io.Writer) error {
	options := plan.GetOptions()
	verdicts, err := promisecheck.Run(ctx, promisecheck.Options{
		Spec: plan.Spec, LoadStart: options.LoadStart, RatePerSecond: options.RatePerSecond, Duration: options.Duration,
		SettleDeadline: plan.DrainDeadline, RunGovernance: plan.RunGovernance, Progress: progress,
	})
	violationErr := writeVerdicts(output, verdicts, maxExampleCount)
	if err != nil {
		fmt.Fprintln(output, "the run FAILED:", err)
	}
	return errors.Join(violationErr, err)
}

// writeVerdicts returns errViolation if a promise was violated.
func writeVerdicts(output io.Writer, verdicts []promisecheck.Verdict, maxExampleCount uint) (err error) {
	for _, verdict := range verdicts {
		result := "held"
		if verdict.ViolationCount > 0 {
			result, err = fmt.Sprintf("%d VIOLATED", verdict.ViolationCount), errViolation
		} else if verdict.CheckCount == 0 {
			result = "not exercised"
		}
		fmt.Fprintf(output, "%-15s %-14s %8d checks  %s\n", verdict.Name, result, verdict.CheckCount, verdict.Promise)
		for _, example := range verdict.Examples[:min(maxExampleCount, uint(len(verdict.Examples)))] {
			fmt.Fprintln(output, "    "+example)
		}
	}
	return err
}
