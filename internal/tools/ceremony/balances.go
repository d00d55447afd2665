package ceremony

import (
	"bufio"
	"bytes"
	"cmp"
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
	Currencies  []protocol.Currency
	memberNames []string
	rows        []balanceRow
	supply      map[protocol.CurrencyCode]uint64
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

// ReadBalances reads CSV in any form that csvtable accepts. A row's number is its line.
func ReadBalances(file io.Reader, rules BalanceRules) (*Balances, error) {
	reader, err := csvtable.NewReader(file, balanceColumns)
	if err != nil {
		return nil, err
	}
	parser := &balanceParser{
		Balances: Balances{Currencies: slices.Clone(rules.Currencies), memberNames: rules.MemberNames, supply: map[protocol.CurrencyCode]uint64{}}, reader: reader,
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
	if len(parser.rows) == 0 {
		return nil, errors.New("the file has a header but no row; omit --balances to start without it")
	}
	if !reader.HasFinalLineEnding() {
		return nil, fmt.Errorf("row %d has no line ending, so the file may be truncated; if it is complete, end that line", parser.rows[len(parser.rows)-1].rowNumber)
	}
	slices.SortFunc(parser.Currencies[len(rules.Currencies):], compareCurrencies)
	return &parser.Balances, parser.sortRows()
}

type balanceParser struct {
	Balances
	reader         *csvtable.Reader
	addsCurrencies bool
	members        map[string]protocol.MemberIndex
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
	p.rows = append(p.rows, balanceRow{strings.Clone(account), balance, uint32(rowNumber), member, currency.Code, currency.Exponent})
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

// DescribeTotals returns the number of accounts and the sum of each currency.
func (b *Balances) DescribeTotals() string {
	parts := []string{fmt.Sprintf("%d accounts", len(b.rows))}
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
