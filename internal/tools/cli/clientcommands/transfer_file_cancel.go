package clientcommands

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
)

// cancelFile runs transfer --cancel. It fails if a payment came before its cancellation.
func (e *environment) cancelFile(command *cobra.Command, apiClient *client.Client, flags *fileFlags, submission *submissionFlags) (err error) {
	var data []byte
	if flags.path != "" {
		if data, err = paymentfile.ReadFile(flags.path); err != nil {
			return fmt.Errorf("--file: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(command.Context(), submission.timeout)
	defer cancel()
	cancellation, err := paymentfile.CancelPayments(ctx, apiClient, data, flags.options)
	if err != nil {
		return err
	}
	results := cancellation.Results
	rows, paidCount := [][]string{{"ID", "STATUS", "DETAIL"}}, 0
	for _, result := range results {
		if result.Status == client.StatusFinal || result.Status == client.StatusReserved || result.Status == paymentfile.StatusUndetermined {
			paidCount++
		}
		rows = append(rows, []string{result.ID, string(result.Status), strings.TrimSpace(result.Reason + " " + result.ReasonDetail)})
	}
	if e.isJSON {
		err = printJSON(command.OutOrStdout(), client.Results{Results: results})
	} else {
		err = printTable(command.OutOrStdout(), rows)
	}
	command.PrintErrf("Stopped payments: %d. Paid or reserved, and so NOT stopped: %d.\n", len(results)-paidCount, paidCount+cancellation.EarlierPaidCount)
	if err == nil && paidCount > 0 {
		err = fmt.Errorf("%d of %d payments were paid or reserved before their cancellation; recall them", paidCount, len(results))
	}
	return err
}
