// Command lindqvist runs a node or a devnet, and holds the client and operator commands.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/governancecommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func main() {
	root := &cobra.Command{Use: "lindqvist", Short: "A Byzantine fault tolerant blockDAG ledger for payments between members"}
	root.AddCommand(clientcommands.NewCommands()...)
	root.AddCommand(operatorcommands.NewCommands()...)
	root.AddCommand(usage.RejectRepeatedFlags(governancecommands.NewCommand()))
	os.Exit(operatorcommands.Execute(root))
}
