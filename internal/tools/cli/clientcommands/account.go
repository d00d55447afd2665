package clientcommands

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "account [MEMBER/]ACCOUNT",
		Short: "Show or open an account, or set its policy; issue or redeem money",
		Example: "  lindqvist account --devnet devnet usd\n" +
			"  lindqvist account open --devnet devnet payroll --currency USD",
		Args: usage.RequireArguments(1),
	}
	environment := newEnvironment(command)
	command.RunE = environment.withClient(environment.showAccount)
	command.AddCommand(
		&cobra.Command{Use: "show [MEMBER/]ACCOUNT", Short: "Show an account's balances", Args: usage.RequireArguments(1), RunE: command.RunE},
		newAccountListCommand(environment), newOpenCommand(environment), newPolicyCommand(environment), newIssueCommand(environment), newRedeemCommand(environment))
	return command
}

func (e *environment) showAccount(command *cobra.Command, apiClient *client.Client, arguments []string) error {
	member, name, err := resolveName(command.Context(), apiClient, arguments[0])
	if err != nil {
		return err
	}
	account, err := apiClient.GetAccount(command.Context(), member, name)
	if err != nil {
		return err
	}
	return e.printResult(command, &account, []field{
		{"Account", formatAccount(account.Member, account.Account)},
		{"Balance", account.Balance + " " + account.Currency},
		{"Tentative balance", account.TentativeBalance + " " + account.Currency},
		{"Reserved", cmp.Or(account.ReservedAmount, "0") + " " + account.Currency},
		{"Incoming", formatPolicy(account.Incoming, account.TimeoutSeconds)},
		{"Checkpoint", formatCheckpoint(account.Checkpoint)},
	})
}

func newOpenCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "open ACCOUNT --currency CODE", Short: "Open an empty account of the node's member", Args: usage.RequireArguments(1)}
	flags := addSubmissionFlags(command)
	currency := command.Flags().String("currency", "", "ISO 4217 `CODE`, such as USD")
	usage.RequireFlags(command, "currency")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			return apiClient.OpenAccount(ctx, client.OpenAccountRequest{ID: id, Account: arguments[0], Currency: *currency, ExpiresAt: expiresAt}, options)
		})
	})
	return command
}

func newIssueCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "issue [MEMBER/]ACCOUNT --amount AMOUNT --currency CODE", Short: "Create money in an account, as an issuer", Args: usage.RequireArguments(1)}
	flags := addPaymentFlags(command)
	var issue client.IssueRequest
	addMoneyFlags(command, &issue.Amount, &issue.Currency, &issue.Memo)
	usage.RequireFlags(command, "amount", "currency")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) (err error) {
		if issue.Creditor, issue.CreditAccount, err = resolveName(command.Context(), apiClient, arguments[0]); err != nil {
			return err
		}
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			issue.ID, issue.ExpiresAt = id, expiresAt
			return apiClient.IssueMoney(ctx, issue, options)
		})
	})
	return command
}

func newRedeemCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "redeem ACCOUNT --amount AMOUNT --currency CODE", Short: "Destroy money in an account of the node's member, as an issuer", Args: usage.RequireArguments(1)}
	flags := addPaymentFlags(command)
	var redemption client.RedeemRequest
	command.Flags().StringVar(&redemption.RemovedMember, "removed-member", "", "redeem from the account of the removed member `NAME` instead")
	addMoneyFlags(command, &redemption.Amount, &redemption.Currency, &redemption.Memo)
	usage.RequireFlags(command, "amount", "currency")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		return environment.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			redemption.ID, redemption.ExpiresAt, redemption.DebitAccount = id, expiresAt, arguments[0]
			return apiClient.RedeemMoney(ctx, redemption, options)
		})
	})
	return command
}
