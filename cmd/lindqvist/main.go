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

const rootHelp = `Run a node of a shared payment ledger, or use a node's API.

Select the node with --api-url and --token-file, with the variables LINDQVIST_API_URL and LINDQVIST_API_TOKEN,
or with --devnet. An http URL must name a loopback address. Except in an exchange, a BIC or clearing ID can
replace a member's name.

A command that moves money needs --id in a script. Keep that ID for every repeat, and the command pays once.
At a terminal, the command chooses an ID and prints it first.

The exit status is non-zero after an error, a rejection, an expiry or a timeout. An empty flag value, as from
an unset shell variable, is an error, except for --memo and --cursor.`

func main() {
	os.Exit(operatorcommands.Execute(newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "lindqvist", Short: "A Byzantine fault tolerant blockDAG ledger for payments between members", Long: rootHelp}
	root.AddCommand(clientcommands.NewCommands()...)
	root.AddCommand(operatorcommands.NewCommands()...)
	root.AddCommand(usage.RejectRepeatedFlags(governancecommands.NewCommand()))
	return root
}
