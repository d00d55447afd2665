package clientcommands

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newCancelCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ID",
		Short: "Make an ID of the node's member unpaid forever",
		Long: "Make an ID of the node's member unpaid forever, whether it is pending at any node or unused. The exit status is non-zero " +
			"if the operation executed first, or its outcome is not final within --timeout.",
		Args: usage.RequireArguments(1),
	}
	flags := addWaitFlags(command)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
		defer cancel()
		operation, err := apiClient.CancelOperation(ctx, client.CancellationRequest{ID: arguments[0]}, client.Options{Wait: !flags.skipWait, SkipDecisions: true})
		if err != nil {
			return fmt.Errorf("%s may still execute: %w", arguments[0], err)
		}
		if err := environment.printResult(command, &operation, describeOperation(&operation)); err != nil {
			return err
		}
		if operation.Status == client.StatusFinal || operation.Status == client.StatusReserved {
			return fmt.Errorf("%s %s executed before the cancellation, and is %s; `lindqvist transfer recall` asks for the return of a final transfer",
				operation.Type, operation.ID, operation.Status)
		} else if !operation.Status.IsTerminal() {
			return fmt.Errorf("%s may still execute: its cancellation is stored, but is not final; repeat the command without --no-wait", operation.ID)
		}
		return nil
	})
	return command
}
