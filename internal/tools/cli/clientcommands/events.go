package clientcommands

import (
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "Print a member's credits, debits, rejections and expiries as they become final",
		Long: "Print a member's events, one per line, until interrupted. Each line starts with the cursor that resumes after it, on any node. " +
			"With --json each line is a JSON object.",
		Example: "  lindqvist events --devnet devnet --member member-001 --cursor latest",
		Args:    cobra.NoArgs,
	}
	environment := newEnvironment(command)
	var query client.EventQuery
	command.Flags().StringVar(&query.Cursor, "cursor", "", "resume after the event with this `CURSOR`, or start now with \"latest\" (default: position 0)")
	command.Flags().StringVar(&query.Member, "of", "", "print the events of member `NAME`, without its memos and expiries (default: the node's member)")
	command.Flags().BoolVar(&query.IncludeTentative, "tentative", false, "also print tentative events and their reversals")
	maxCount := command.Flags().Uint64("count", 0, "exit after `N` events")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		var count uint64
		for event, err := range apiClient.StreamEvents(command.Context(), query) {
			if command.Context().Err() != nil {
				break
			}
			if err == nil {
				err = environment.printEvent(command.OutOrStdout(), &event)
			}
			if count++; err != nil || count == *maxCount {
				return err
			}
		}
		if *maxCount > 0 {
			return fmt.Errorf("interrupted after %d of %d events", count, *maxCount)
		}
		return nil
	})
	return command
}

func (e *environment) printEvent(output io.Writer, event *client.Event) error {
	if e.isJSON {
		line, err := json.Marshal(event)
		if err == nil {
			_, err = output.Write(append(line, '\n'))
		}
		return err
	}
	cells := []string{event.Cursor, string(event.Event), event.Type, event.Debtor + "/" + event.ID, strings.TrimSpace(event.Amount + " " + event.Currency)}
	for _, field := range []field{
		{"from ", formatAccount(event.Debtor, event.DebitAccount)}, {"to ", formatAccount(event.Creditor, event.CreditAccount)},
		{"for ", formatAccount(event.OriginalDebtor, event.OriginalID)},
		{"against ", formatCounterLeg(&event.Operation)}, {"", event.Reason}, {"", formatMemo(event.Memo, event.IsMemoUnreadable)},
	} {
		if field.value != "" {
			cells = append(cells, quoteCell(field.label+field.value))
		}
	}
	_, err := fmt.Fprintln(output, strings.Join(cells, "  "))
	return err
}
