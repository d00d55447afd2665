// Package clientcommands implements the commands that use a node's HTTP API.
package clientcommands

import (
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// NewCommands returns the client commands.
func NewCommands() []*cobra.Command {
	commands := []*cobra.Command{
		newTransferCommand(), newAccountCommand(), newStatusCommand(), newReceiptCommand(), newStatementCommand(),
		newEventsCommand(), newExchangeCommand(), newAuditCommand(), newISO20022Command(), newPositionCommand(), newTokenCommand(),
	}
	for _, command := range commands {
		usage.RejectRepeatedFlags(command)
	}
	return commands
}
