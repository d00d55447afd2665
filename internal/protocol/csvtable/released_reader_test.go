package csvtable

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var comparedColumns = []Column{{Name: "credit_account"}, {Name: "amount"}, {Name: "memo", IsOptional: true}}

// newReleasedReader is NewReader of release 0.4.0, for a text in UTF-8 below maxHeaderOffsetBytes.
func newReleasedReader(text string) (*Reader, error) {
	if !strings.Contains(text, "\n") || strings.Count(text, "\r") > 2*strings.Count(text, "\n") {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	lines := strings.SplitAfterN(text, "\n", maxHeaderRowNumber+1)
	found, err := findHeader(lines[:min(len(lines), maxHeaderRowNumber)], comparedColumns)
	if err != nil {
		return nil, err
	}
	body := strings.NewReader(strings.Join(lines[found.rowNumber:], ""))
	reader := &Reader{text: &lastByteReader{Reader: body}, header: found, cells: make([]string, len(comparedColumns))}
	reader.records = newRecordReader(reader.text, found.delimiter)
	return reader, nil
}

type parsedTable struct {
	rows               []Row
	hasFinalLineEnding bool
}

func readTable(reader *Reader, err error) (table parsedTable, _ error) {
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); errors.Is(err, io.EOF) {
			table.hasFinalLineEnding = reader.HasFinalLineEnding()
			return table, nil
		}
		row.Cells = slices.Clone(row.Cells)
		table.rows = append(table.rows, row)
	}
	return table, err
}

// generateTable returns a table whose titles, cells and line endings mix quotes, carriage returns and line feeds.
func generateTable(random *rand.Rand) string {
	selectText := func(values ...string) string { return values[random.IntN(len(values))] }
	generateCell := func() (cell string) {
		for range random.IntN(6) {
			cell += selectText("x", "y", "z", "x", "\r", "\r", "\n", "\r\n", "\r\r\n", `"`, ",", " ")
		}
		return selectText(cell, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`)
	}
	selectEnding := func() string { return selectText("\n", "\n", "\r\n", "\r\n", "\r", "\r\r\n", "\r\r\r\n") }
	usualEnding, isMemoFirst := selectEnding(), random.IntN(4) == 0
	var text strings.Builder
	addLine := func(line string) {
		text.WriteString(line + selectText(usualEnding, usualEnding, usualEnding, usualEnding, usualEnding, selectEnding()))
	}
	addRow := func(cells, memo string) {
		if isMemoFirst {
			addLine(memo + "," + cells)
		} else {
			addLine(cells + "," + memo)
		}
	}
	for range random.IntN(3) {
		addLine(generateCell())
	}
	addRow(selectText("credit_account,amount", `"credit_account","amount"`), selectText("memo", `"memo"`))
	for range 1 + random.IntN(3) {
		addRow("a,1", generateCell())
	}
	return text.String()
}

func TestEveryFileThatRelease040AcceptsHasTheSameRows(t *testing.T) {
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	texts := []string{"Pipes 5\"\ncredit_account,amount,memo\na,1,\"x\r\r\ny\"\n", "Payments\rJanuary\ncredit_account,amount,memo\na,1,x\ry\n"}
	for range 5000 {
		texts = append(texts, generateTable(random))
	}
	for _, text := range texts {
		expected, err := readTable(newReleasedReader(text))
		if err != nil {
			continue
		}
		acceptedCount++
		actual, err := readTable(NewReader(strings.NewReader(text), comparedColumns))
		require.NoError(t, err, "%q", text)
		require.Equal(t, expected, actual, "%q", text)
	}
	require.Greater(t, acceptedCount, len(texts)/3)
}

func TestQuotedHeaderAndTitleAdmitEveryLineEnding(t *testing.T) {
	for _, title := range []string{"", "Pipes 5\"$", "\"January\"$"} {
		for _, header := range []string{"credit_account,amount,memo", `"credit_account","amount","memo"`} {
			text := title + header + "$a,1,\"one\ntwo\nthree\nfour\"$b,2,\"\"$"
			expected, err := readTable(NewReader(strings.NewReader(strings.ReplaceAll(text, "$", "\n")), comparedColumns))
			require.NoError(t, err)
			for _, ending := range []string{"\r\n", "\r\r\n", "\r"} {
				actual, err := readTable(NewReader(strings.NewReader(strings.ReplaceAll(text, "$", ending)), comparedColumns))
				require.NoError(t, err, "%q with %q", text, ending)
				require.Equal(t, expected, actual, "%q with %q", text, ending)
			}
		}
	}
}
