package clientcommands

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer (--from ACCOUNT --to MEMBER/ACCOUNT --amount AMOUNT --currency CODE | --file FILE | --cancel --reference NAME)",
		Short: "Send a transfer, or a CSV, pacs.008, pacs.004 or camt.056 file, and wait for finality",
		Long:  "Send a transfer, or a CSV, pacs.008, pacs.004 or camt.056 file, and wait for finality. The exit status is non-zero if a transfer is rejected, expires or is not final within --timeout.",
		Example: "  lindqvist transfer --devnet devnet --from usd --to member-001/usd --amount 12.50 --currency USD --memo 'Invoice 17'\n" +
			"  lindqvist transfer --devnet devnet --file payroll.csv --reference 2030-01 --report results.csv\n" +
			"  lindqvist transfer show --devnet devnet member-000/8a562c67-ca16-48ba-b074-65581be6f011",
		Args: cobra.NoArgs,
	}
	environment, flags := newEnvironment(command), addPaymentFlags(command)
	var transfer client.TransferRequest
	destination := addAccountFlags(command, &transfer.DebitAccount)
	addMoneyFlags(command, &transfer.Amount, &transfer.Currency, &transfer.Memo)
	file := addFileFlags(command)
	paymentPath := command.Flags().String("payment", "", "JSON `FILE` with the parties, identifiers, charges and purpose, which only the two members can read")
	command.MarkFlagsMutuallyExclusive("payment", "memo")
	command.MarkFlagsMutuallyExclusive("payment", "file")
	settleBy := command.Flags().String("settle-by", "", "RFC 3339 `TIME` after which the creditor cannot be credited, even if the transfer is reserved")
	command.MarkFlagsMutuallyExclusive("settle-by", "file")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("file") && !file.shouldCancel {
			usage.RequireFlags(command, "from", "to", "amount", "currency")
		}
		return nil
	}
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		if command.Flags().Changed("file") || file.shouldCancel {
			file.options.DebitAccount = transfer.DebitAccount
			return environment.sendFile(command, apiClient, file, flags)
		}
		var err error
		if transfer.Creditor, transfer.CreditAccount, err = parseDestination(*destination); err != nil {
			return err
		}
		if transfer.SettleBy, err = parseTimeFlag("settle-by", *settleBy); err != nil {
			return err
		}
		transfer.Payment, err = readPaymentDetails(*paymentPath)
		if err != nil {
			return fmt.Errorf("--payment: %w", err)
		}
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			transfer.ID, transfer.ExpiresAt = id, expiresAt
			return apiClient.SubmitTransfer(ctx, transfer, options)
		})
	})
	command.AddCommand(newTransferShowCommand(environment), newTransferListCommand(environment), newFindCommand(environment), newReservedCommand(environment))
	command.AddCommand(newCancelCommand(environment))
	command.AddCommand(newLinkedCommands(environment)...)
	return command
}

func addAccountFlags(command *cobra.Command, debitAccount *string) (destination *string) {
	command.Flags().StringVar(debitAccount, "from", "", "`ACCOUNT` of the node's member to debit")
	return command.Flags().String("to", "", "`MEMBER/ACCOUNT` to credit")
}

func addMoneyFlags(command *cobra.Command, amount, currency, memo *string) {
	command.Flags().StringVar(amount, "amount", "", "decimal `AMOUNT`, such as 1234.50")
	command.Flags().StringVar(currency, "currency", "", "ISO 4217 `CODE`, such as USD")
	addMemoFlag(command, memo)
}

func addMemoFlag(command *cobra.Command, memo *string) {
	command.Flags().StringVar(memo, "memo", "", "`TEXT` of up to 2,048 bytes that only the two members can read")
}

func newTransferShowCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "show [DEBTOR/]ID",
		Short: "Look up a transfer or another operation",
		Long:  "Look up a transfer or another operation. The exit status is non-zero if it is unknown, rejected or expired.",
		Args:  usage.RequireArguments(1),
	}
	shouldWait := command.Flags().Bool("wait", false, "wait until the status is terminal, or with --format also reserved")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait")
	isMessage := addFormatFlag(command, "pacs.008", "a final or reserved transfer with everything that its debtor sent")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		debtor, id, err := resolveName(ctx, apiClient, arguments[0])
		if err != nil {
			return err
		}
		options := client.Options{Wait: *shouldWait, SkipDecisions: *isMessage}
		operation, err := apiClient.GetTransfer(ctx, debtor, id, options)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no terminal status of %s/%s within --timeout %s, which does not mean that it failed: %w", debtor, id, *timeout, err)
		}
		if err != nil {
			return err
		}
		if *isMessage {
			return printTransferMessage(ctx, command, apiClient, &operation)
		}
		if err := environment.printResult(command, &operation, describeOperation(&operation)); err != nil {
			return err
		}
		return checkOutcome(&operation)
	})
	return command
}
