// Command lindqvist-lab runs benchmarks, emulated networks and fault injection. None of it links
// into lindqvist.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
)

func main() {
	root := &cobra.Command{Use: "lindqvist-lab", Short: "Benchmarks, emulated networks and fault injection for Lindqvist"}
	root.AddCommand(
		labcommands.NewBenchCommand(), labcommands.NewHostCommand(), labcommands.NewCampaignCommand(), labcommands.NewDevnetCommand(), labcommands.NewNodeCommand(),
		labcommands.NewSimulateCommand(), labcommands.NewJoinCommand(), labcommands.NewCheckPromisesCommand(), operatorcommands.NewVersionCommand(),
	)
	root.AddCommand(labcommands.NewHelpTopics()...)
	os.Exit(operatorcommands.Execute(root))
}
