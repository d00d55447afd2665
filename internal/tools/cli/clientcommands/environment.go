package clientcommands

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// environment is what a command and its subcommands share: the node and the output format.
type environment struct {
	*Connection
	isJSON bool
}

func newEnvironment(command *cobra.Command) *environment {
	environment := &environment{Connection: AddConnectionFlags(command)}
	command.PersistentFlags().BoolVar(&environment.isJSON, "json", false, "print JSON")
	return environment
}

// withClient adapts run to cobra's RunE.
func (e *environment) withClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		command.SilenceUsage = true
		if err := usage.RejectEmptyFlags(command, "memo", "cursor"); err != nil {
			return err
		}
		apiClient, err := e.NewClient()
		if err != nil {
			return err
		}
		return run(command, apiClient, arguments)
	}
}

// printResult prints value as JSON with --json, and otherwise fields.
func (e *environment) printResult(command *cobra.Command, value any, fields []field) error {
	if e.isJSON {
		return printJSON(command.OutOrStdout(), value)
	}
	return printFields(command.OutOrStdout(), fields)
}

func printJSON(output io.Writer, value any) error {
	document, err := json.Marshal(value, jsontext.WithIndent("  "))
	if err == nil {
		_, err = output.Write(append(document, '\n'))
	}
	return err
}

type field struct{ label, value string }

// printFields prints the fields that have a value, aligned.
func printFields(output io.Writer, fields []field) error {
	var rows [][]string
	for _, field := range fields {
		if field.value != "" {
			rows = append(rows, []string{field.label + ":", field.value})
		}
	}
	return printTable(output, rows)
}

// quoteCell quotes text with control characters, since another member's memo could otherwise forge a
// line or send commands to the terminal.
func quoteCell(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

func printTable(output io.Writer, rows [][]string) error {
	var buffer bytes.Buffer
	table := tabwriter.NewWriter(&buffer, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = quoteCell(cell)
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := buffer.WriteTo(output)
	return err
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

func formatLedgerSize(ledgerSize uint64, ledgerTime time.Time) string {
	if ledgerSize == 1 {
		return "1 entry at " + formatTime(ledgerTime)
	}
	return fmt.Sprintf("%d entries at %s", ledgerSize, formatTime(ledgerTime))
}

func formatCheckpoint(checkpoint client.Checkpoint) string {
	text := formatLedgerSize(checkpoint.LedgerSize, checkpoint.Time)
	if !checkpoint.IsCurrent {
		text += " (not current: other nodes may be ahead)"
	}
	return text
}

// parseTimeFlag accepts RFC 3339 or a date in UTC. An empty text gives the zero time.
func parseTimeFlag(name, text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if instant, err := time.Parse(layout, text); (err == nil && !instant.IsZero()) || text == "" {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("--%s %q is neither a date such as 2030-01-31 nor a time such as 2030-01-31T12:00:00Z", name, text)
}
