package client

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var statementColumns = []string{"type", "position", "time", "debtor", "id", "debit", "credit", "balance", "currency", "counterparty", "counterparty_account", "memo"}

// WriteCSV writes one row per entry. includeOpening adds the header and an opening_balance row, and
// includeClosing a closing_balance row, so that consecutive pages form one file.
func (s *Statement) WriteCSV(output io.Writer, includeOpening, includeClosing bool) error {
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

// EscapeCSVCell prefixes an apostrophe to text that a spreadsheet would run as a formula. Names need
// no escaping, since they start with a letter or digit.
func EscapeCSVCell(text string) string {
	trimmed := strings.TrimLeftFunc(text, func(character rune) bool { return unicode.IsSpace(character) || !unicode.IsGraphic(character) })
	if strings.IndexAny(trimmed, "=+-@＝＋－＠") == 0 || strings.IndexAny(text, "\t\r\n") == 0 {
		return "'" + text
	}
	return text
}
