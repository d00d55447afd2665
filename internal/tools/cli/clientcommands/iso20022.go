package clientcommands

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// inspectedTransaction holds the file's own text.
type inspectedTransaction struct {
	UETR          *string `json:"uetr"`
	EndToEndID    string  `json:"end_to_end_id"`
	Amount        string  `json:"amount"`
	Currency      string  `json:"currency"`
	DebtorAgent   string  `json:"debtor_agent"`
	CreditorAgent string  `json:"creditor_agent"`
}

func newISO20022Command() *cobra.Command {
	inspect := &cobra.Command{
		Use:   "inspect FILE",
		Short: "List the transactions of a pacs.008, pacs.004 or camt.056 file, offline",
		Long:  "List the transactions of a pacs.008, pacs.004 or camt.056 file, offline. A wrong count or control sum, for which transfer --file would refuse the file, is a warning on standard error.",
		Args:  usage.RequireArguments(1),
	}
	isJSON := inspect.Flags().Bool("json", false, "print JSON")
	isStrict := inspect.Flags().Bool("strict", false, "exit with a non-zero status after a warning")
	inspect.RunE = func(command *cobra.Command, arguments []string) error {
		command.SilenceUsage = true
		data, err := paymentfile.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		message, err := iso20022.Parse(data)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if err := printTransactions(command, message.Transactions, *isJSON); err != nil {
			return err
		}
		defects := message.CheckTotals()
		for _, defect := range defects {
			command.PrintErrf("Warning: %v\n", defect)
		}
		if *isStrict && len(defects) > 0 {
			return fmt.Errorf("%s: %w", arguments[0], defects[0])
		}
		return nil
	}
	command := &cobra.Command{Use: "iso20022", Short: "Work with ISO 20022 files", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(inspect)
	return command
}

func printTransactions(command *cobra.Command, transactions []iso20022.Transaction, isJSON bool) error {
	inspected := make([]inspectedTransaction, len(transactions))
	rows := [][]string{{"NUMBER", "UETR", "END-TO-END ID", "AMOUNT", "DEBTOR AGENT", "CREDITOR AGENT"}}
	for index := range transactions {
		transaction := &transactions[index]
		debtorAgent, creditorAgent := transaction.DebtorAgent.GetIdentifier(), transaction.CreditorAgent.GetIdentifier()
		inspected[index] = inspectedTransaction{nil, transaction.EndToEndID, transaction.Amount, transaction.Currency, debtorAgent, creditorAgent}
		if transaction.UETR != "" {
			inspected[index].UETR = &transaction.UETR
		}
		rows = append(rows, []string{strconv.Itoa(index + 1), transaction.UETR, transaction.EndToEndID, transaction.Amount + " " + transaction.Currency, debtorAgent, creditorAgent})
	}
	if isJSON {
		return printJSON(command.OutOrStdout(), inspected)
	}
	return printTable(command.OutOrStdout(), rows)
}

// addFormatFlag defines --format, whose only value is the name of an ISO 20022 message.
func addFormatFlag(command *cobra.Command, messageName, content string) (isSet *bool) {
	isSet = new(bool)
	format := command.Flags().String("format", "", "`"+messageName+"` prints "+content+" as that ISO 20022 message")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		*isSet = command.Flags().Changed("format")
		if *isSet && (*format != messageName || command.Flags().Changed("json")) {
			return fmt.Errorf("--format is %q, expected %s without --json", *format, messageName)
		}
		return nil
	}
	return isSet
}

func printTransferMessage(ctx context.Context, command *cobra.Command, apiClient *client.Client, transfer *client.Operation) error {
	message, err := apiClient.GetTransferMessage(ctx, transfer.Debtor, transfer.ID)
	if err != nil {
		return err
	}
	if transfer.Status != client.StatusFinal {
		command.PrintErrf("The transfer is %s, not final: do not credit the customer yet.\n", transfer.Status)
	}
	_, err = command.OutOrStdout().Write(message)
	return err
}
