package clientcommands

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const reasonUsage = "ISO 20022 reason `CODE`, such as AC04; every member can read it"

// parseOriginal requires the debtor, because any member can send a transfer with the same ID.
func parseOriginal(argument string) (debtor, id string, _ error) {
	debtor, id, _ = strings.Cut(argument, "/")
	if debtor == "" || id == "" {
		return "", "", fmt.Errorf("argument %q is not of the form DEBTOR/ID, which 'transfer reserved' and 'transfer find' print", argument)
	}
	return debtor, id, nil
}

func newPolicyCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "policy ACCOUNT --incoming RULE", Short: "Set how an account of the node's member receives", Args: usage.RequireArguments(1)}
	flags := addSubmissionFlags(command)
	var policy client.AccountPolicyRequest
	command.Flags().StringVar(&policy.Incoming, "incoming", "", "`RULE`: automatic, require_acceptance or closed")
	timeout := command.Flags().Duration("decision-timeout", 0, "how long a transfer stays reserved without a decision (default: 10m)")
	usage.RequireFlags(command, "incoming")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		if *timeout%time.Second != 0 {
			return fmt.Errorf("--decision-timeout is %s, expected whole seconds", *timeout)
		}
		if command.Flags().Changed("decision-timeout") {
			policy.TimeoutSeconds = new(int64(*timeout / time.Second))
		}
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			policy.ID, policy.ExpiresAt, policy.Account = id, expiresAt, arguments[0]
			return apiClient.SetAccountPolicy(ctx, policy, options)
		})
	})
	return command
}

// submitLinkedFunc submits the fields of request that its operation has.
type submitLinkedFunc func(ctx context.Context, apiClient *client.Client, request client.ReturnRequest, options client.Options) (client.Operation, error)

func newLinkedCommands(environment *environment) []*cobra.Command {
	return []*cobra.Command{
		newAcceptanceCommand(environment), newRefusalCommand(environment),
		newLinkedCommand(environment, "return DEBTOR/ID --amount AMOUNT --reason CODE", "Pay back all or part of a final transfer",
			func(ctx context.Context, apiClient *client.Client, r client.ReturnRequest, options client.Options) (client.Operation, error) {
				return apiClient.ReturnTransfer(ctx, r, options)
			}, "amount", "reason", "memo"),
		newLinkedCommand(environment, "recall ID --reason CODE", "Ask the creditor to return a final transfer of the node's member",
			func(ctx context.Context, apiClient *client.Client, r client.ReturnRequest, options client.Options) (client.Operation, error) {
				return apiClient.RecallTransfer(ctx, client.RecallRequest{ID: r.ID, OriginalID: r.OriginalID, Reason: r.Reason, Memo: r.Memo, ExpiresAt: r.ExpiresAt}, options)
			}, "reason", "memo"),
	}
}

// newLinkedCommand returns a command whose argument names an original. Of flagNames, only memo is optional.
func newLinkedCommand(environment *environment, use, summary string, submit submitLinkedFunc, flagNames ...string) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: usage.RequireArguments(1)}
	addFlags := addSubmissionFlags
	if slices.Contains(flagNames, "amount") {
		addFlags = addPaymentFlags
	}
	flags := addFlags(command)
	var request client.ReturnRequest
	for _, name := range flagNames {
		switch name {
		case "memo":
			addMemoFlag(command, &request.Memo)
			continue
		case "amount":
			command.Flags().StringVar(&request.Amount, name, "", "decimal `AMOUNT` in the transfer's currency")
		case "reason":
			command.Flags().StringVar(&request.Reason, name, "", reasonUsage)
		}
		usage.RequireFlags(command, name)
	}
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) (err error) {
		request.OriginalID = arguments[0]
		if strings.Contains(use, "DEBTOR/") {
			request.OriginalDebtor, request.OriginalID, err = parseOriginal(arguments[0])
		}
		if err != nil {
			return err
		}
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			request.ID, request.ExpiresAt = id, expiresAt
			return submit(ctx, apiClient, request, options)
		})
	})
	return command
}

func newReservedCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "reserved", Short: "List the transfers that await a decision of the node's member", Args: cobra.NoArgs}
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		all, err := apiClient.ListReservations(command.Context(), "")
		for err == nil && all.NextCursor != "" {
			earlier := all.Reservations
			all, err = apiClient.ListReservations(command.Context(), all.NextCursor)
			all.Reservations = slices.Concat(earlier, all.Reservations)
		}
		if err != nil {
			return err
		}
		rows := [][]string{{"TRANSFER", "TO", "AMOUNT", "DEADLINE", "MEMO"}}
		for _, transfer := range all.Reservations {
			rows = append(rows, []string{transfer.Debtor + "/" + transfer.ID, transfer.CreditAccount, transfer.Amount + " " + transfer.Currency,
				formatTime(transfer.DecisionDeadline), formatMemo(transfer.Memo, transfer.IsMemoUnreadable)})
		}
		return environment.printPage(command, &all, rows, "", all.Checkpoint)
	})
	return command
}

// describeDetails returns the label and the fields of policies, reservations and returns. Those without a value are not printed.
func describeDetails(operation *client.Operation) []field {
	fields := []field{
		{"Incoming", formatPolicy(operation.Incoming, operation.TimeoutSeconds)},
		{"Original", formatAccount(operation.OriginalDebtor, operation.OriginalID)},
		{"Returned", operation.ReturnedAmount},
		{"Settle by", formatTime(operation.SettleBy)},
		{"Decide by", formatTime(operation.DecisionDeadline)},
		{"Label", operation.Label},
	}
	if operation.DecisionPosition != nil {
		fields = append(fields, field{"Decision", fmt.Sprintf("at position %d", *operation.DecisionPosition)})
	}
	return fields
}

func formatPolicy(incoming string, timeoutSeconds int64) string {
	if timeoutSeconds == 0 {
		return incoming
	}
	return fmt.Sprintf("%s within %s", incoming, time.Duration(timeoutSeconds)*time.Second)
}
