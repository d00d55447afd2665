package ceremony

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var balanceColumns = strings.Split(protocol.BalancesHeader, ",")

// Balances is a validated set of opening balances, sorted by member and account, so that its
// canonical file does not depend on how the input was ordered or saved.
type Balances struct {
	// Currencies holds the declared currencies, then the added ones in order of code.
	Currencies  []protocol.Currency
	memberNames []string
	rows        []balanceRow
}

type balanceRow struct {
	account   string
	balance   uint64
	rowNumber uint32
	member    protocol.MemberIndex
	currency  protocol.CurrencyCode
	exponent  uint8
}

// BalanceRules says what a balances file may contain.
type BalanceRules struct {
	// MemberNames is in order of member index.
	MemberNames []string
	Currencies  []protocol.Currency
	// AddsCurrencies accepts any other ISO 4217 currency too.
	AddsCurrencies bool
}

// FindISOCurrency returns an ISO 4217 currency with its exponent.
func FindISOCurrency(code string) (protocol.Currency, error) {
	parsedCode, err := protocol.ParseCurrencyCode(code)
	if err != nil {
		return protocol.Currency{}, err
	}
	exponent, isKnown := iso4217.GetDigits(code)
	if !isKnown {
		return protocol.Currency{}, fmt.Errorf("currency %q is not in ISO 4217", code)
	}
	return protocol.Currency{Code: parsedCode, Exponent: exponent}, nil
}

// ReadBalancesFile is ReadBalances for the file at path.
func ReadBalancesFile(path string, rules BalanceRules) (*Balances, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read balances: %w", err)
	}
	defer file.Close()
	balances, err := ReadBalances(file, rules)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return balances, nil
}

// ReadBalances reads CSV as spreadsheets save it: UTF-8 or UTF-16, LF or CRLF, quotes, commas,
// semicolons or tabs, blank rows, and a header in any case and order. A row's number is its line.
func ReadBalances(file io.Reader, rules BalanceRules) (*Balances, error) {
	reader := newCSVReader(file)
	parser := &balanceParser{
		Balances:       Balances{Currencies: slices.Clone(rules.Currencies), memberNames: rules.MemberNames},
		addsCurrencies: rules.AddsCurrencies, members: map[string]protocol.MemberIndex{}, supply: map[protocol.CurrencyCode]uint64{},
	}
	for index, name := range rules.MemberNames {
		parser.members[name] = protocol.MemberIndex(index)
	}
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		rowNumber, _ := reader.FieldPos(0)
		if err := parser.parseRow(fields, rowNumber); err != nil {
			return nil, fmt.Errorf("row %d: %w", rowNumber, err)
		}
	}
	if parser.columnIndexes == nil {
		return nil, fmt.Errorf("row 1: the file is empty, expected the header %q", protocol.BalancesHeader)
	}
	slices.SortFunc(parser.Currencies[len(rules.Currencies):], compareCurrencies)
	return &parser.Balances, parser.sortRows()
}

func newCSVReader(file io.Reader) *csv.Reader {
	text := bufio.NewReaderSize(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), 1<<16)
	start, _ := text.Peek(256) // Read reports any error again.
	reader := csv.NewReader(text)
	if index := bytes.IndexAny(start, ",;\t"); index >= 0 {
		reader.Comma = rune(start[index])
	}
	reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = -1, true, reader.Comma != '\t'
	return reader
}

type balanceParser struct {
	Balances
	addsCurrencies bool
	members        map[string]protocol.MemberIndex
	supply         map[protocol.CurrencyCode]uint64
	columnIndexes  []int // The field index of each of balanceColumns; nil before the header.
	fieldCount     int
}

func (p *balanceParser) parseRow(fields []string, rowNumber int) error {
	for index := range fields {
		fields[index] = strings.TrimSpace(fields[index])
	}
	switch {
	case !slices.ContainsFunc(fields, func(field string) bool { return field != "" }):
		return nil
	case p.columnIndexes == nil:
		return p.parseHeader(fields)
	case len(fields) != p.fieldCount:
		return fmt.Errorf("%d fields, but the header has %d", len(fields), p.fieldCount)
	}
	getField := func(column int) string { return fields[p.columnIndexes[column]] }
	member, isMember := p.members[getField(0)]
	if !isMember {
		return fmt.Errorf("member %q is not one of the %d members", getField(0), len(p.members))
	}
	if err := protocol.ValidateName(getField(1)); err != nil {
		return fmt.Errorf("account: %w", err)
	}
	currency, err := p.findCurrency(strings.ToUpper(getField(2)))
	if err != nil {
		return err
	}
	balance, err := protocol.ParseAmount(getField(3), currency.Exponent)
	if err != nil {
		return fmt.Errorf("balance: %w", err)
	}
	supply, carry := bits.Add64(p.supply[currency.Code], balance, 0)
	if carry != 0 {
		return fmt.Errorf("the balances in %s add up to more than 2^64 - 1 minor units", currency.Code)
	}
	p.supply[currency.Code] = supply
	p.rows = append(p.rows, balanceRow{strings.Clone(getField(1)), balance, uint32(rowNumber), member, currency.Code, currency.Exponent})
	return nil
}

func (p *balanceParser) parseHeader(fields []string) error {
	for _, column := range balanceColumns {
		isColumn := func(field string) bool { return strings.EqualFold(field, column) }
		index := slices.IndexFunc(fields, isColumn)
		if index < 0 || slices.ContainsFunc(fields[index+1:], isColumn) {
			return fmt.Errorf("the header needs exactly one column %q, as in %q", column, protocol.BalancesHeader)
		}
		p.columnIndexes = append(p.columnIndexes, index)
	}
	p.fieldCount = len(fields)
	return nil
}

func (p *balanceParser) findCurrency(code string) (protocol.Currency, error) {
	if index := slices.IndexFunc(p.Currencies, func(known protocol.Currency) bool { return string(known.Code[:]) == code }); index >= 0 {
		return p.Currencies[index], nil
	}
	if !p.addsCurrencies {
		return protocol.Currency{}, fmt.Errorf("currency %q is not one of the ledger's currencies", code)
	}
	added, err := FindISOCurrency(code)
	p.Currencies = append(p.Currencies, added)
	return added, err
}

func compareCurrencies(a, b protocol.Currency) int { return bytes.Compare(a.Code[:], b.Code[:]) }

func (p *balanceParser) sortRows() error {
	slices.SortFunc(p.rows, func(a, b balanceRow) int {
		return cmp.Or(cmp.Compare(a.member, b.member), strings.Compare(a.account, b.account), cmp.Compare(a.rowNumber, b.rowNumber))
	})
	for index := 1; index < len(p.rows); index++ {
		if previous, row := p.rows[index-1], p.rows[index]; previous.member == row.member && previous.account == row.account {
			return fmt.Errorf("row %d: account %q of %s is already in row %d", row.rowNumber, row.account, p.memberNames[row.member], previous.rowNumber)
		}
	}
	return nil
}

// WriteCanonical writes the file that genesis binds and that nodes read.
func (b *Balances) WriteCanonical(file io.Writer) error {
	writer := bufio.NewWriterSize(file, 1<<20)
	fmt.Fprintln(writer, protocol.BalancesHeader)
	for _, row := range b.rows {
		fmt.Fprintf(writer, "%s,%s,%s,%s\n", b.memberNames[row.member], row.account, row.currency[:], protocol.FormatAmount(row.balance, row.exponent))
	}
	return writer.Flush() // It returns the first error of any write.
}
