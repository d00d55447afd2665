package ceremony

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/csvtable"
)

var balanceColumns = []csvtable.Column{{Name: "member"}, {Name: "account"}, {Name: "currency"}, {Name: "balance"}}

// Balances is a validated set of opening balances, sorted by member and account, so that its
// canonical file does not depend on how the input was ordered or saved.
type Balances struct {
	// Currencies holds the declared currencies, then the added ones in order of code.
	Currencies []protocol.Currency
	rowCount   int
	canonical  spool
	supply     map[protocol.CurrencyCode]uint64
}

// A row is sorted as its key, which is the member, the account and a zero byte, followed by its value.
const (
	memberSizeBytes = 2
	// The value is the row's number (8 bytes), the balance (8), the exponent (1) and the currency (3).
	rowValueSizeBytes = 20
)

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

// ReadBalances reads CSV in any form that csvtable accepts. A row's number is its line. Its memory is bounded: a large
// file needs about twice its size in the directory for temporary files.
func ReadBalances(file io.Reader, rules BalanceRules) (*Balances, error) {
	return readBalances(file, rules, defaultChunkSizeBytes)
}

func readBalances(file io.Reader, rules BalanceRules, chunkSizeBytes int) (*Balances, error) {
	reader, err := csvtable.NewReader(file, balanceColumns)
	if err != nil {
		return nil, err
	}
	parser := &balanceParser{
		Balances: Balances{Currencies: slices.Clone(rules.Currencies), canonical: spool{maxMemoryBytes: chunkSizeBytes}, supply: map[protocol.CurrencyCode]uint64{}},
		reader:   reader, sorter: rowSorter{chunkSizeBytes: chunkSizeBytes, sorted: spool{maxMemoryBytes: chunkSizeBytes}},
		addsCurrencies: rules.AddsCurrencies, members: map[string]protocol.MemberIndex{},
	}
	for index, name := range rules.MemberNames {
		parser.members[name] = protocol.MemberIndex(index)
	}
	for {
		row, err := reader.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := parser.parseRow(row.Cells, row.Number); err != nil {
			return nil, fmt.Errorf("row %d: %w", row.Number, err)
		}
	}
	if parser.rowCount == 0 {
		return nil, errors.New("the file has a header but no row; omit --balances to start without it")
	}
	if !reader.HasFinalLineEnding() {
		return nil, fmt.Errorf("row %d has no line ending, so the file may be truncated; if it is complete, end that line", parser.lastRowNumber)
	}
	slices.SortFunc(parser.Currencies[len(rules.Currencies):], compareCurrencies)
	return &parser.Balances, parser.writeSortedRows(rules.MemberNames)
}

type balanceParser struct {
	Balances
	reader         *csvtable.Reader
	addsCurrencies bool
	members        map[string]protocol.MemberIndex
	sorter         rowSorter
	buffer         []byte
	lastRowNumber  int
}

func (p *balanceParser) parseRow(cells []string, rowNumber int) error {
	memberName, account, currencyCode, balanceText := cells[0], cells[1], cells[2], cells[3]
	member, isMember := p.members[memberName]
	if !isMember {
		return fmt.Errorf("member %q is not one of the %d members", memberName, len(p.members))
	}
	if err := protocol.ValidateName(account); err != nil {
		return fmt.Errorf("account: %w", err)
	}
	currency, err := p.findCurrency(strings.ToUpper(currencyCode))
	if err != nil {
		return err
	}
	balance, err := p.reader.ParseAmount(balanceText, currency)
	if err != nil {
		return fmt.Errorf("balance: %w", err)
	}
	supply, carry := bits.Add64(p.supply[currency.Code], balance, 0)
	if carry != 0 {
		return fmt.Errorf("the balances in %s add up to more than 2^64 - 1 minor units", currency.Code)
	}
	p.supply[currency.Code] = supply
	p.rowCount, p.lastRowNumber = p.rowCount+1, rowNumber
	row := append(append(binary.BigEndian.AppendUint16(p.buffer[:0], uint16(member)), account...), 0)
	row = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(row, uint64(rowNumber)), balance)
	p.buffer = append(append(row, currency.Exponent), currency.Code[:]...)
	return p.sorter.addRow(p.buffer)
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

// writeSortedRows fills p.canonical, unless an account is repeated.
func (p *balanceParser) writeSortedRows(memberNames []string) error {
	writer := bufio.NewWriterSize(&p.canonical, spoolBufferBytes)
	var previousKey []byte
	var previousNumber uint64
	err := p.sorter.visitRows(func(row []byte) error {
		key, value := row[:len(row)-rowValueSizeBytes], row[len(row)-rowValueSizeBytes:]
		member, account, number := memberNames[binary.BigEndian.Uint16(key)], key[memberSizeBytes:len(key)-1], binary.BigEndian.Uint64(value)
		if bytes.Equal(key, previousKey) {
			return fmt.Errorf("row %d: account %q of %s is already in row %d", number, account, member, previousNumber)
		}
		previousKey, previousNumber = append(previousKey[:0], key...), number
		_, err := fmt.Fprintf(writer, "%s,%s,%s,%s\n", member, account, value[17:], protocol.FormatAmount(binary.BigEndian.Uint64(value[8:]), value[16]))
		return err
	})
	return cmp.Or(err, writer.Flush())
}

// WriteCanonical writes the file that genesis binds and that nodes read.
func (b *Balances) WriteCanonical(file io.Writer) error {
	_, err := io.Copy(file, io.MultiReader(strings.NewReader(protocol.BalancesHeader+"\n"), b.canonical.newReader(0, b.canonical.sizeBytes)))
	return err
}

// DescribeTotals returns the number of accounts and the sum of each currency.
func (b *Balances) DescribeTotals() string {
	parts := []string{fmt.Sprintf("%d accounts", b.rowCount)}
	for _, currency := range b.Currencies {
		parts = append(parts, fmt.Sprintf("%s %s", protocol.FormatAmount(b.supply[currency.Code], currency.Exponent), currency.Code))
	}
	return strings.Join(parts, ", ")
}

// CheckControlSum compares text, which is CODE:SUM, with the balances. Only that detects a file that lacks whole rows.
func (b *Balances) CheckControlSum(text string) error {
	code, sumText, hasSum := strings.Cut(text, ":")
	index := slices.IndexFunc(b.Currencies, func(currency protocol.Currency) bool { return currency.Code.String() == code })
	if !hasSum || index < 0 {
		return errors.New("expected CODE:SUM with a CODE of --currency, together with --balances")
	}
	currency := b.Currencies[index]
	expected, err := protocol.ParseAmount(sumText, currency.Exponent)
	if actual := b.supply[currency.Code]; err == nil && actual != expected {
		return fmt.Errorf("the balances in %s add up to %s", code, protocol.FormatAmount(actual, currency.Exponent))
	}
	return err
}
