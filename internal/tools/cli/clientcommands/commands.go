// Package clientcommands implements the commands that use a node's HTTP API.
package clientcommands

import "github.com/spf13/cobra"

// NewCommands returns the client commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newTransferCommand(), newAccountCommand(), newStatusCommand(), newReceiptCommand(), newStatementCommand(),
		newEventsCommand(), newExchangeCommand(), newAuditCommand(), newISO20022Command(),
	}
}
