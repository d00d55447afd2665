// Package csvtable reads CSV as people and spreadsheets save it: UTF-8, or UTF-16 with a byte order
// mark; any line ending; commas, semicolons, tabs or bars; title rows; empty rows; and a header in
// any case and order. It refuses what has two readings.
package csvtable

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// The header must lie within both limits.
	maxHeaderOffsetBytes = 64 << 10
	maxHeaderRowNumber   = 50

	delimiters = ",;\t|"
)

// Column describes one column. Names match regardless of case, spaces and punctuation.
type Column struct {
	Name       string
	Aliases    []string
	IsOptional bool
}

func (c Column) matchesCell(cell string) bool {
	name := normalizeName(cell)
	return name == normalizeName(c.Name) || slices.ContainsFunc(c.Aliases, func(alias string) bool { return name == normalizeName(alias) })
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// Row is one data row.
type Row struct {
	Number int // The line on which the row starts, from 1.
	// Cells has one trimmed cell per Column, empty for an absent one. The next ReadRow overwrites it.
	Cells []string
	// UnknownColumns names the columns that match no Column and have a value in this row.
	UnknownColumns []string
}

// Reader reads the data rows of one table.
type Reader struct {
	// DecimalSeparator is '.' or ',' if the user stated it, and otherwise 0.
	DecimalSeparator byte

	text    *lastByteReader
	records *csv.Reader
	header  header
	cells   []string
}

// header is the reading of one line as the header.
type header struct {
	delimiter    rune
	rowNumber    int
	fields       []string
	fieldIndexes []int    // One per Column; -1 if absent.
	missingNames []string // The required columns that are absent.
}

// NewReader reads up to the header.
func NewReader(file io.Reader, columns []Column) (*Reader, error) {
	text := bufio.NewReaderSize(transform.NewReader(file, unicodeencoding.BOMOverride(transform.Nop)), maxHeaderOffsetBytes)
	start, err := text.Peek(maxHeaderOffsetBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.IndexByte(start, 0) >= 0 {
		return nil, errors.New(`the file is not text in UTF-8; save it as "CSV UTF-8"`)
	}
	found, transformer, rowOffset, err := locateHeader(start, columns)
	if err != nil {
		return nil, err
	}
	text = bufio.NewReader(transform.NewReader(text, transformer))
	if _, err := text.Discard(rowOffset); err != nil {
		return nil, err
	}
	rows := transform.NewReader(text, &lineEndingNormalizer{requiresClosingQuote: true})
	reader := &Reader{text: &lastByteReader{Reader: rows}, header: found, cells: make([]string, len(columns))}
	reader.records = newRecordReader(reader.text, found.delimiter)
	return reader, nil
}

// lastByteReader records the last byte that it has read, other than a blank or an end-of-file mark.
type lastByteReader struct {
	io.Reader
	lastByte byte
}

func (r *lastByteReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if trimmed := bytes.TrimRight(buffer[:count], " \x1a"); len(trimmed) > 0 {
		r.lastByte = trimmed[len(trimmed)-1]
	}
	return count, err
}

// HasFinalLineEnding reports, after ReadRow has returned io.EOF, whether the last row is terminated.
// If it is not, the file can have been cut within that row's last cell.
func (r *Reader) HasFinalLineEnding() bool { return r.text.lastByte == '\n' }

// EndsWithQuote reports, after ReadRow has returned io.EOF, whether the file ends with a quote.
func (r *Reader) EndsWithQuote() bool { return r.text.lastByte == '"' }

// GetLastColumn returns the index of the Column that ends each row, or -1 if the header's last field is unknown.
func (r *Reader) GetLastColumn() int {
	return slices.Index(r.header.fieldIndexes, len(r.header.fields)-1)
}

func newRecordReader(text io.Reader, delimiter rune) *csv.Reader {
	records := csv.NewReader(text)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord, records.TrimLeadingSpace = delimiter, -1, true, delimiter != '\t'
	return records
}

// splitLine returns the trimmed fields of one line, or nil if its quotes are unbalanced.
func splitLine(line string, delimiter rune) []string {
	fields, err := newRecordReader(strings.NewReader(line), delimiter).Read()
	if err != nil {
		return nil
	}
	trimFields(fields)
	return fields
}

// trimFields trims white space and invisible characters, and returns the number of fields that are
// not empty.
func trimFields(fields []string) (filledCount int) {
	for index, field := range fields {
		fields[index] = strings.TrimFunc(field, func(character rune) bool {
			return unicode.IsSpace(character) || character == '\uFEFF' || character == '\u200B' || character == '\x1a'
		})
		if fields[index] != "" {
			filledCount++
		}
	}
	return filledCount
}

// findHeader returns the first line that has every required column.
func findHeader(lines []string, columns []Column) (header, error) {
	closest := matchHeader(nil, columns)
	requiredNames := closest.missingNames
	closest.rowNumber = 1
	for index, line := range lines {
		for _, delimiter := range delimiters {
			candidate := matchHeader(splitLine(line, delimiter), columns)
			if candidate.delimiter, candidate.rowNumber = delimiter, index+1; len(candidate.missingNames) < len(closest.missingNames) {
				closest = candidate
			}
		}
		if len(closest.missingNames) == 0 {
			return closest, closest.validateColumns(lines[:index], columns, len(requiredNames))
		}
	}
	expected := strings.Join(requiredNames, ",")
	if strings.TrimSpace(strings.Join(lines, "")) == "" {
		return closest, fmt.Errorf("row 1: the file is empty, expected the header %q", expected)
	}
	return closest, fmt.Errorf("row %d: the header needs exactly one column %q, as in %q", closest.rowNumber, closest.missingNames[0], expected)
}

func matchHeader(fields []string, columns []Column) header {
	candidate := header{fields: fields}
	for _, column := range columns {
		index := slices.IndexFunc(fields, column.matchesCell)
		if candidate.fieldIndexes = append(candidate.fieldIndexes, index); index < 0 && !column.IsOptional {
			candidate.missingNames = append(candidate.missingNames, column.Name)
		}
	}
	return candidate
}

// validateColumns refuses a repeated column, and a title that could be data, which must not be skipped.
func (h *header) validateColumns(titleLines []string, columns []Column, requiredCount int) error {
	for index, column := range columns {
		if fieldIndex := h.fieldIndexes[index]; fieldIndex >= 0 && slices.ContainsFunc(h.fields[fieldIndex+1:], column.matchesCell) {
			return fmt.Errorf("row %d: the header needs exactly one column %q, but has several", h.rowNumber, column.Name)
		}
	}
	var openLines string // The lines of a row so far, if one of its quoted cells is still open.
	for index, line := range titleLines {
		openLines += line
		if filledCount := max(h.countTitleCells(line), h.countTitleCells(openLines)); filledCount >= requiredCount {
			return fmt.Errorf("row %d: %d cells above the header in row %d could be data; move the row below the header or delete it", index+1, filledCount, h.rowNumber)
		}
		if strings.Count(openLines, `"`)%2 == 0 {
			openLines = ""
		}
	}
	return nil
}

// countTitleCells returns the cells with a value that text has as a row: under the header's delimiter, or under another
// one that gives it as many fields as the header. Unbalanced quotes, as in one line of a longer row, count as text.
func (h *header) countTitleCells(text string) (filledCount int) {
	isBalanced := splitLine(text, h.delimiter) != nil
	for _, delimiter := range delimiters {
		fields := splitLine(text, delimiter)
		if fields == nil && (!isBalanced || !strings.HasPrefix(text, `"`)) {
			fields = strings.Split(text, string(delimiter))
		}
		if delimiter == h.delimiter || len(fields) >= len(h.fields) {
			filledCount = max(filledCount, trimFields(fields))
		}
	}
	return filledCount
}

// ReadRow returns the next row that is not empty, or io.EOF. A row must have as many fields as the
// header, because another count can mean that a decimal comma split an amount or that the file is
// truncated.
func (r *Reader) ReadRow() (Row, error) {
	for {
		fields, err := r.records.Read()
		if parseErr, isParseErr := errors.AsType[*csv.ParseError](err); isParseErr {
			return Row{}, fmt.Errorf("row %d: %w; put the cell in quotes and double each quote inside it", r.header.rowNumber+parseErr.StartLine, parseErr.Err)
		} else if err != nil {
			return Row{}, err
		}
		lineNumber, _ := r.records.FieldPos(0)
		row := Row{Number: r.header.rowNumber + lineNumber, Cells: r.cells}
		// Trimming would remove a line break at either end of a field.
		for fieldIndex, field := range fields[:min(len(fields), len(r.header.fields))] {
			if r.header.containsRows(field, fieldIndex) {
				return Row{}, fmt.Errorf("row %d: the quoted %s %.40q continues over lines that look like rows; close the quote, or use a delimiter other than %q",
					row.Number, r.header.fields[fieldIndex], field, r.header.delimiter)
			}
		}
		if trimFields(fields) == 0 {
			continue
		}
		if len(fields) != len(r.header.fields) {
			return Row{}, fmt.Errorf("row %d: %d fields, but the header has %d; a cell that contains %q needs quotes", row.Number, len(fields), len(r.header.fields), r.header.delimiter)
		}
		if err := r.fillRow(&row, fields); err != nil {
			return Row{}, fmt.Errorf("row %d: %w", row.Number, err)
		}
		return row, nil
	}
}

func (r *Reader) fillRow(row *Row, fields []string) error {
	for fieldIndex, field := range fields {
		name := r.header.fields[fieldIndex]
		switch columnIndex := slices.Index(r.header.fieldIndexes, fieldIndex); {
		case columnIndex >= 0 && !utf8.ValidString(field):
			return fmt.Errorf(`%s %.40q is not UTF-8; save the file as "CSV UTF-8"`, name, field)
		case columnIndex >= 0:
			row.Cells[columnIndex] = field
		case field != "":
			row.UnknownColumns = append(row.UnknownColumns, cmp.Or(name, fmt.Sprintf("column %d", fieldIndex+1)))
		}
	}
	return nil
}

// containsRows reports whether a field of several lines has a second reading, in which its quotes are
// text: its first line completes this row and its last line starts another, or a line between them is a whole row.
func (h *header) containsRows(field string, fieldIndex int) bool {
	if !strings.Contains(field, "\n") {
		return false
	}
	var delimiterCounts []int
	for line := range strings.SplitSeq(field, "\n") {
		delimiterCounts = append(delimiterCounts, strings.Count(line, string(h.delimiter)))
	}
	lastIndex, rowDelimiterCount := len(delimiterCounts)-1, len(h.fields)-1
	return (delimiterCounts[0] >= rowDelimiterCount-fieldIndex && delimiterCounts[lastIndex] >= fieldIndex) || slices.Contains(delimiterCounts[1:lastIndex], rowDelimiterCount)
}
