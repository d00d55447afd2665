package client

import (
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var statementColumns = []string{"type", "position", "time", "debtor", "id", "debit", "credit", "balance", "currency", "counterparty", "counterparty_account", "memo"}

// WriteCSV writes one row per entry. includeOpening adds the header and an opening_balance row, and
// includeClosing a closing_balance row, so that consecutive pages form one file. It fails if HasDisputedTimes.
func (s *Statement) WriteCSV(output io.Writer, includeOpening, includeClosing bool) error {
	if s.HasDisputedTimes {
		return errors.New("the statement has disputed times, which CSV cannot mark: read it as JSON")
	}
	// A csv.Writer keeps its first error for Error to return.
	writer := csv.NewWriter(output)
	writeBalance := func(rowType, balance string) {
		_ = writer.Write([]string{rowType, "", "", "", "", "", "", balance, s.Currency, "", "", ""})
	}
	if includeOpening {
		_ = writer.Write(statementColumns)
		writeBalance("opening_balance", s.OpeningBalance)
	}
	for _, entry := range s.Entries {
		debit, credit := "", entry.Amount
		if entry.Direction == DirectionDebit {
			debit, credit = credit, debit
		}
		_ = writer.Write([]string{
			entry.Type, strconv.FormatUint(entry.Position, 10), entry.Time.Format(time.RFC3339Nano), entry.Debtor, entry.ID,
			debit, credit, entry.Balance, s.Currency, entry.Counterparty, entry.CounterpartyAccount, EscapeCSVCell(entry.Memo),
		})
	}
	if includeClosing {
		writeBalance("closing_balance", s.ClosingBalance)
	}
	writer.Flush()
	return writer.Error()
}

// formulaStart matches a formula wherever a spreadsheet can start a cell. One whose list separator is
// not the comma ignores the quotes around a field, and splits it at that separator and at line breaks.
var formulaStart = regexp.MustCompile(`(^|[;|\t\r\n])((?:[^\PC\t\r\n]|[\pZ"])*[-=+@＝＋－＠])`)

// EscapeCSVCell inserts an apostrophe before each part of text that a spreadsheet could run as a
// formula. Names need no escaping, since they start with a letter or digit and have no separator.
func EscapeCSVCell(text string) string {
	if strings.IndexAny(text, "\t\r\n") == 0 {
		text = "'" + text
	}
	if !strings.ContainsAny(text, "-=+@＝＋－＠") {
		return text
	}
	return formulaStart.ReplaceAllString(text, "$1'$2")
}
