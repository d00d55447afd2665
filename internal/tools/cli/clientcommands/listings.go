package clientcommands

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
)

const defaultRowCount = 100

func addPageFlags(command *cobra.Command, query *client.PageQuery) {
	command.Flags().StringVar(&query.Cursor, "cursor", "", "continue at the `CURSOR` that the previous page printed")
	command.Flags().IntVar(&query.Limit, "limit", defaultRowCount, "the most rows to print, up to 10000")
}

// printPage prints page as JSON with --json, and otherwise rows, which start with their header.
func (e *environment) printPage(command *cobra.Command, page any, rows [][]string, nextCursor string, checkpoint client.Checkpoint) error {
	err := e.printRows(command, page, rows)
	if !checkpoint.IsCurrent {
		command.PrintErrf("Checkpoint: %s\n", formatCheckpoint(checkpoint))
	}
	if nextCursor != "" && !e.isJSON {
		command.PrintErrf("For the next page, add --cursor %s\n", nextCursor)
	}
	return err
}

func (e *environment) printRows(command *cobra.Command, value any, rows [][]string) error {
	if e.isJSON {
		return printJSON(command.OutOrStdout(), value)
	}
	return printTable(command.OutOrStdout(), rows)
}

func newAccountListCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the accounts of the node's member", Args: cobra.NoArgs}
	var query client.PageQuery
	addPageFlags(command, &query)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		page, err := apiClient.ListAccounts(command.Context(), query)
		if err != nil {
			return err
		}
		rows := [][]string{{"ACCOUNT", "CURRENCY", "BALANCE", "TENTATIVE", "RESERVED"}}
		for _, account := range page.Accounts {
			rows = append(rows, []string{account.Account, account.Currency, account.Balance, account.TentativeBalance, account.ReservedAmount})
		}
		return environment.printPage(command, &page, rows, page.NextCursor, page.Checkpoint)
	})
	return command
}

func newPositionCommand() *cobra.Command {
	command := &cobra.Command{Use: "position", Short: "Show how each account's balance has changed today", Args: cobra.NoArgs}
	environment := newEnvironment(command)
	var query client.PageQuery
	addPageFlags(command, &query)
	fromText := command.Flags().String("from", "", "the `TIME` at which the day starts (default: the last midnight in UTC)")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		from, err := parseTimeFlag("from", *fromText)
		if err != nil {
			return err
		}
		page, err := apiClient.ListPositions(command.Context(), from, query)
		if err != nil {
			return err
		}
		rows := [][]string{{"ACCOUNT", "CURRENCY", "AT " + formatTime(page.From), "CHANGE", "BALANCE", "RESERVED"}}
		for _, position := range page.Positions {
			rows = append(rows, []string{position.Account, position.Currency, position.OpeningBalance, position.NetChange, position.Balance, position.ReservedAmount})
		}
		return environment.printPage(command, &page, rows, page.NextCursor, page.Checkpoint)
	})
	return command
}

func newTransferListCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the transfers from and to the node's member", Args: cobra.NoArgs}
	var query client.TransferQuery
	addPageFlags(command, &query.PageQuery)
	command.Flags().StringVar((*string)(&query.Status), "status", "", "only this `STATUS`: final, rejected, reserved, expired or pending (default: all but pending)")
	command.Flags().StringVar(&query.Type, "type", "", "list this `TYPE` instead of transfers: exchange, return, recall or recall_refusal")
	command.Flags().StringVar(&query.Direction, "direction", "", "only this `DIRECTION`: outgoing or incoming")
	command.Flags().StringVar(&query.Counterparty, "counterparty", "", "only those from or to `MEMBER`")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		query.OmitMemos = !environment.isJSON
		page, err := apiClient.ListTransfers(command.Context(), query)
		if err != nil {
			return err
		}
		rows := [][]string{{"TIME", "STATUS", "ID", "FROM", "TO", "AMOUNT", "RETURNED", "ORIGINAL"}}
		for _, transfer := range page.Transfers {
			status := strings.TrimSpace(string(transfer.Status) + " " + transfer.Reason)
			rows = append(rows, slices.Concat([]string{formatOperationTime(&transfer), status}, listPaymentCells(&transfer),
				[]string{transfer.ReturnedAmount, formatAccount(transfer.OriginalDebtor, transfer.OriginalID)}))
		}
		for _, key := range page.Undetermined {
			rows = append(rows, []string{"", "undetermined", key.ID, key.Debtor, "", "", "", ""})
		}
		return environment.printPage(command, &page, rows, page.NextCursor, page.Checkpoint)
	})
	return command
}

func listPaymentCells(operation *client.Operation) []string {
	return []string{
		operation.ID, formatAccount(operation.Debtor, operation.DebitAccount), formatAccount(operation.Creditor, operation.CreditAccount),
		operation.Amount + " " + operation.Currency,
	}
}
