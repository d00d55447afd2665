package labcommands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/simulator"
)

// NewSimulateCommand returns the command that runs random fault schedules in the simulator.
func NewSimulateCommand() *cobra.Command {
	var firstSeed, seedCount uint64
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run seeded random fault schedules in the deterministic simulator",
		Long:  "Each seed determines a small network, its faults and its lying nodes. With --seeds 1 the run is traced.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			var runCount, failureCount, stepCount, transferCount, epochCount, lyingRunCount, lyingEpochCount uint64
			simulator.RunSeeds(command.Context(), firstSeed, seedCount, func(seed uint64) simulator.Config {
				config := simulator.NewRandomConfig(seed)
				if seedCount == 1 {
					config.Trace = func(format string, arguments ...any) { fmt.Fprintf(output, format+"\n", arguments...) }
				}
				return config
			}, func(_ uint64, result simulator.Result, err error) {
				runCount++
				stepCount += result.StepCount
				transferCount += uint64(len(result.Samples))
				epochCount += uint64(result.FinalEpoch)
				if result.HasByzantineMembers {
					lyingRunCount++
					lyingEpochCount += uint64(result.FinalEpoch)
				}
				if err != nil {
					failureCount++
					fmt.Fprintln(output, err)
				}
			})
			fmt.Fprintf(output, "%d seeds (%d with liars): %d steps, %d transfers, %d epoch changes (%d with liars), %d failures\n",
				runCount, lyingRunCount, stepCount, transferCount, epochCount, lyingEpochCount, failureCount)
			if failureCount > 0 {
				return fmt.Errorf("%d of %d seeds failed", failureCount, runCount)
			}
			return command.Context().Err()
		},
	}
	command.Flags().Uint64Var(&firstSeed, "seed", 0, "first seed")
	command.Flags().Uint64Var(&seedCount, "seeds", 1000, "number of consecutive seeds")
	return command
}
