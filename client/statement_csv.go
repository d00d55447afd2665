package client

import (
	"encoding/csv"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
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

// cellSeparators are where a spreadsheet can start a cell. One whose list separator is not the comma ignores
// the quotes around a field, and splits it at that separator and at line breaks.
const cellSeparators = ";|\t\r\n"

// EscapeCSVCell inserts an apostrophe before each part of text that a spreadsheet could run as a
// formula. Names need no escaping, since they start with a letter or digit and have no separator.
func EscapeCSVCell(text string) string {
	if text != "" && strings.IndexByte("\t\r\n", text[0]) >= 0 {
		text = "'" + text
	}
	var escaped strings.Builder
	copiedSize := 0
	for offset := 0; offset <= len(text); {
		cell := text[offset:]
		if size := strings.IndexAny(cell, cellSeparators); size >= 0 {
			cell = cell[:size]
		}
		if isFormula(cell) {
			escaped.WriteString(text[copiedSize:offset] + "'")
			copiedSize = offset
		}
		offset += len(cell) + 1
	}
	if escaped.Len() == 0 {
		return text
	}
	return escaped.String() + text[copiedSize:]
}

// isFormula ignores leading quotes and invisible characters.
func isFormula(cell string) bool {
	for _, character := range cell {
		if character != '"' && !unicode.In(character, unicode.C, unicode.Z) {
			return strings.ContainsRune("-=+@＝＋－＠", character)
		}
	}
	return false
}
