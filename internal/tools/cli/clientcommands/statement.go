package clientcommands

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const statementPageSize = 10_000

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "statement ACCOUNT",
		Short:   "Print the final debits and credits of an account of the node's member",
		Example: "  lindqvist statement --devnet devnet usd --from 2030-01-01 --to 2030-02-01 --csv > january.csv",
		Args:    usage.RequireArguments(1),
	}
	environment := newEnvironment(command)
	from := command.Flags().String("from", "", "first ledger `TIME`: a UTC date or RFC 3339 (default: genesis)")
	to := command.Flags().String("to", "", "final ledger `TIME` before which the statement ends (default: the latest checkpoint)")
	isCSV := command.Flags().Bool("csv", false, "print CSV, which takes constant memory for any number of entries")
	isMessage := addFormatFlag(command, "camt.053", "the statement, in constant memory for any number of entries,")
	command.MarkFlagsMutuallyExclusive("csv", "json", "format")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		query := client.StatementQuery{Limit: statementPageSize}
		var fromErr, toErr, err error
		query.From, fromErr = parseTimeFlag("from", *from)
		query.To, toErr = parseTimeFlag("to", *to)
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		if query.Member, query.Account, err = resolveName(command.Context(), apiClient, arguments[0]); err != nil {
			return err
		}
		if *isMessage {
			return printStatementMessage(command, apiClient, query)
		}
		if *isCSV {
			return printStatementCSV(command, apiClient, query)
		}
		statement, err := readWholeStatement(command, apiClient, query)
		if err != nil {
			return err
		}
		if environment.isJSON {
			return printJSON(command.OutOrStdout(), &statement)
		}
		return printStatement(command, &statement)
	})
	return command
}

// printStatementMessage reads the node's checkpoint first, because a camt.053 does not say whether that is current.
func printStatementMessage(command *cobra.Command, apiClient *client.Client, query client.StatementQuery) error {
	network, err := apiClient.GetNetwork(command.Context())
	if err != nil {
		return err
	}
	warnOfStaleNode(command, &client.Statement{To: query.To, Checkpoint: network.Reference})
	return apiClient.WriteStatementMessage(command.Context(), command.OutOrStdout(), query)
}

// printStatementCSV reads each page while it writes the previous one.
func printStatementCSV(command *cobra.Command, apiClient *client.Client, query client.StatementQuery) error {
	var writer errgroup.Group
	isFirstPage := true
	for page, err := range apiClient.IterateStatement(command.Context(), query) {
		if err := cmp.Or(writer.Wait(), err); err != nil {
			return err
		}
		writer.Go(func() error {
			err := page.WriteCSV(command.OutOrStdout(), isFirstPage, page.NextCursor == "")
			if isFirstPage = false; err == nil {
				warnOfStaleNode(command, &page)
			}
			return err
		})
	}
	return writer.Wait()
}

func readWholeStatement(command *cobra.Command, apiClient *client.Client, query client.StatementQuery) (statement client.Statement, _ error) {
	for page, err := range apiClient.IterateStatement(command.Context(), query) {
		if err != nil {
			return statement, err
		}
		if statement.Account != "" {
			page.OpeningBalance, page.Entries = statement.OpeningBalance, append(statement.Entries, page.Entries...)
		}
		statement = page
	}
	if statement.HasDisputedTimes {
		command.PrintErrln("The period overlaps backfilled history with disputed times, so an entry may belong to another period")
	}
	warnOfStaleNode(command, &statement)
	return statement, nil
}

// warnOfStaleNode warns on the last page of a statement without --to if other nodes may have later entries.
func warnOfStaleNode(command *cobra.Command, page *client.Statement) {
	if page.NextCursor == "" && page.To.IsZero() && !page.Checkpoint.IsCurrent {
		command.PrintErrf("The node is not current: the statement ends at its checkpoint of %s, and other nodes may be ahead\n", formatTime(page.Checkpoint.Time))
	}
}

func printStatement(command *cobra.Command, statement *client.Statement) error {
	err := printFields(command.OutOrStdout(), []field{
		{"Account", formatAccount(statement.Member, statement.Account)},
		{"From", formatTime(statement.From)},
		{"Before", formatTime(statement.To)},
		{"Opening balance", statement.OpeningBalance + " " + statement.Currency},
		{"Closing balance", statement.ClosingBalance + " " + statement.Currency},
		{"Entries", strconv.Itoa(len(statement.Entries))},
		{"Checkpoint", formatCheckpoint(statement.Checkpoint)},
	})
	if err != nil || len(statement.Entries) == 0 {
		return err
	}
	rows := [][]string{{}, {"POSITION", "TIME", "AMOUNT", "BALANCE", "COUNTERPARTY", "ID", "MEMO"}}
	for _, entry := range statement.Entries {
		sign, counterparty := "+", formatAccount(entry.Counterparty, entry.CounterpartyAccount)
		if entry.Direction == client.DirectionDebit {
			sign = "-"
		}
		if counterparty == "" {
			counterparty = "(" + entry.Type + ")"
		}
		rows = append(rows, []string{strconv.FormatUint(entry.Position, 10), formatTime(entry.Time), sign + entry.Amount, entry.Balance, counterparty, entry.ID, formatMemo(entry.Memo, entry.IsMemoUnreadable)})
	}
	return printTable(command.OutOrStdout(), rows)
}
