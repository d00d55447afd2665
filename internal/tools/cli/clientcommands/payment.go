package clientcommands

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// readPaymentDetails returns nil if path is empty. It refuses an unknown field, which would not reach the creditor.
func readPaymentDetails(path string) (*client.PaymentDetails, error) {
	if path == "" {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	details := &client.PaymentDetails{}
	return details, json.Unmarshal(data, details, json.RejectUnknownMembers(true))
}

// describeMemo summarizes a memo that holds party data. --json has all of it.
func describeMemo(operation *client.Operation) []field {
	payment := iso20022.DecodeDetails(operation.Memo)
	if payment == nil {
		return []field{{"Memo", formatMemo(operation.Memo, operation.IsMemoUnreadable)}}
	}
	return describePayment(payment)
}

func describePayment(payment *client.PaymentDetails) []field {
	return []field{
		{"EndToEndId", payment.EndToEndID},
		{"Payer", formatParty(payment.Debtor, payment.DebtorAccount)},
		{"Payee", formatParty(payment.Creditor, payment.CreditorAccount)},
		{"Purpose", payment.Purpose},
		{"Remittance", strings.TrimSpace(strings.Join(payment.RemittanceLines, " ") + " " + payment.CreditorReference)},
	}
}

// formatMemo returns a memo for a table, with party data summarized in one line.
func formatMemo(memo string, isUnreadable bool) string {
	if isUnreadable {
		return "(this node cannot decrypt the memo)"
	}
	payment := iso20022.DecodeDetails(memo)
	if payment == nil {
		return memo
	}
	var parts []string
	for _, part := range describePayment(payment) {
		if part.value != "" {
			parts = append(parts, part.label+": "+part.value)
		}
	}
	return strings.Join(parts, "; ")
}

func formatParty(party client.Party, account *client.CustomerAccount) string {
	if account == nil {
		return party.Name
	}
	return party.Name + ", " + cmp.Or(account.IBAN, account.Number)
}

func newFindCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "find REFERENCE",
		Short: "Find the member's transfers by EndToEndId, UETR or ClrSysRef",
		Long:  "Find the member's incoming and outgoing transfers by EndToEndId, UETR or ClrSysRef, newest first. The exit status is non-zero if there is none.",
		Args:  usage.RequireArguments(1),
	}
	debtor := command.Flags().String("debtor", "", "the name, BIC or clearing ID of the `MEMBER` that sent the transfer")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		query := client.SearchQuery{Reference: arguments[0], Debtor: *debtor}
		all, err := apiClient.SearchTransfers(command.Context(), query)
		for err == nil && all.NextCursor != "" {
			var page client.SearchPage
			query.Cursor = all.NextCursor
			page, err = apiClient.SearchTransfers(command.Context(), query)
			all.Transfers, all.NextCursor = append(all.Transfers, page.Transfers...), page.NextCursor
			all.LacksMemoKey = all.LacksMemoKey || page.LacksMemoKey
		}
		if all.LacksMemoKey {
			const limitation = "the node lacks one of the member's memo keys, so a search by EndToEndId can miss transfers"
			if len(all.Transfers) == 0 {
				return cmp.Or(err, fmt.Errorf("it is not known whether a transfer has the reference %q: %s", query.Reference, limitation))
			}
			command.PrintErrf("Warning: %s\n", limitation)
		}
		if len(all.Transfers) == 0 {
			return cmp.Or(err, fmt.Errorf("no transfer has the reference %q up to ledger size %d; one that is not final yet can still arrive", query.Reference, all.Checkpoint.LedgerSize))
		}
		// A gap in the node's history ends the search with an error, after the newer transfers.
		return cmp.Or(printSearchPage(command, &all, environment.isJSON), err)
	})
	return command
}

func printSearchPage(command *cobra.Command, page *client.SearchPage, isJSON bool) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), page)
	}
	rows := [][]string{{"OPERATION", "TYPE", "STATUS", "TO", "AMOUNT", "RETURNED", "TIME"}}
	for _, transfer := range page.Transfers {
		rows = append(rows, []string{transfer.Debtor + "/" + transfer.ID, transfer.Type, string(transfer.Status), formatAccount(transfer.Creditor, transfer.CreditAccount),
			transfer.Amount + " " + transfer.Currency, transfer.ReturnedAmount, formatOperationTime(&transfer)})
	}
	return printTable(command.OutOrStdout(), rows)
}

func formatOperationTime(operation *client.Operation) string {
	if operation.IsTimeDisputed {
		return formatTime(operation.Time) + " (disputed)"
	}
	return formatTime(operation.Time)
}
