package clientcommands

import (
	"errors"
	"fmt"
	"io"
	"iter"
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
			"With --cursor latest, the first line is a start event, which --count ignores. The command reconnects after any outage of the node. " +
			"With --json each line is a JSON object.",
		Example: "  lindqvist events --devnet devnet --member member-001 --cursor latest",
		Args:    cobra.NoArgs,
	}
	environment := newEnvironment(command)
	var query client.EventQuery
	command.Flags().StringVar(&query.Cursor, "cursor", "", "resume after the event with this `CURSOR`, or start now with \"latest\" (default: position 0)")
	command.Flags().StringVar(&query.Member, "of", "", "print the events of member `NAME`, without its memos (default: the node's member)")
	command.Flags().BoolVar(&query.IncludeTentative, "tentative", false, "also print tentative events and their reversals")
	maxCount := command.Flags().Uint64("count", 0, "exit after `N` events")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		var count uint64
		for event, err := range followEvents(command, apiClient, query) {
			if err == nil {
				err = environment.printEvent(command.OutOrStdout(), &event)
			}
			if event.Event != client.EventStart {
				count++
			}
			if err != nil || (count == *maxCount && count > 0) {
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

// followEvents is StreamEvents, but once it has connected it outlasts any outage.
// It ends without an error when the command is interrupted.
func followEvents(command *cobra.Command, apiClient *client.Client, query client.EventQuery) iter.Seq2[client.Event, error] {
	return func(yield func(client.Event, error) bool) {
		for ctx, hasConnected := command.Context(), false; ctx.Err() == nil; {
			for event, err := range apiClient.StreamEvents(ctx, query) {
				if err != nil && event.Cursor != "" {
					query.Cursor, hasConnected = event.Cursor, true
				}
				switch {
				case ctx.Err() != nil:
					return
				case !hasConnected && errors.Is(err, client.ErrStreamInterrupted) && client.HasCode(err, client.CodeHistoryPruned):
					hasConnected = true
					command.PrintErrf("Waiting for the node's backfill: %v\n", err)
				case !hasConnected || !errors.Is(err, client.ErrStreamInterrupted):
					if !yield(event, err) || err != nil {
						return
					}
				case event.Cursor != "": // The first failure of an outage.
					command.PrintErrf("Reconnecting from cursor %s: %v\n", query.Cursor, err)
				}
			}
		}
	}
}

func (e *environment) printEvent(output io.Writer, event *client.Event) error {
	if event.Event == client.EventStart {
		format := "%s  start\n"
		if e.isJSON {
			format = `{"event":"start","cursor":%q}` + "\n"
		}
		_, err := fmt.Fprintf(output, format, event.Cursor)
		return err
	}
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
