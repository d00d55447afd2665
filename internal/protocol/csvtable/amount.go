package csvtable

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrAmbiguousAmount reports a separator that can mark decimals or thousands.
var ErrAmbiguousAmount = errors.New("ambiguous amount")

var (
	// groupedInteger matches groups of three digits, and the Indian groups of two before the last.
	groupedInteger  = regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(_\d{3})+|[1-9]\d?(_\d{2})+_\d{3})$`)
	groupSeparators = strings.NewReplacer(".", "_", ",", "_", " ", "_", "'", "_", "\u2019", "_", "\u00A0", "_", "\u202F", "_")
	// currencySymbols omits the currencies whose symbol is letters.
	currencySymbols = map[string]string{"USD": "$", "CAD": "$", "AUD": "$", "EUR": "€", "GBP": "£", "JPY": "¥", "INR": "₹"}
)

// ParseAmount converts a cell to minor units. It accepts a decimal point or comma, grouped digits,
// and the currency's own code or symbol. It never rounds.
func (r *Reader) ParseAmount(cell string, currency protocol.Currency) (uint64, error) {
	code := currency.Code.String()
	number := cell
	for _, unit := range [...]string{code, currencySymbols[code]} {
		number = strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(number, unit), unit))
	}
	if scientificNumber.MatchString(number) {
		return 0, fmt.Errorf("%w: %.40q is in scientific notation, in which a spreadsheet drops digits; format the column as a plain number",
			protocol.ErrInvalidAmount, cell)
	}
	separator, isAmbiguous := r.DecimalSeparator, false
	if separator == 0 {
		separator, isAmbiguous = inferDecimalSeparator(number)
	}
	// Three decimals after a point, between commas, is the plain form of a currency such as KWD.
	if isPlainForm := separator == '.' && r.header.delimiter == ',' && currency.Exponent == 3; isAmbiguous && !isPlainForm {
		whole, fraction, _ := strings.Cut(number, string(separator))
		return 0, fmt.Errorf("%w: %q can mean %s%s or %s with the decimals %s; write it without a thousands separator and with other than 3 decimals",
			ErrAmbiguousAmount, cell, whole, fraction, whole, fraction)
	}
	whole, fraction, _ := strings.Cut(number, string(separator))
	if !isDigits(whole) && !strings.Contains(whole, "_") {
		if grouped := groupSeparators.Replace(whole); groupedInteger.MatchString(grouped) {
			whole = strings.ReplaceAll(grouped, "_", "")
		}
	}
	if whole+fraction == "" || !isDigits(whole) || !isDigits(fraction) {
		return 0, fmt.Errorf("%w: %.40q is not an unsigned decimal number of %s such as 1234%c50", protocol.ErrInvalidAmount, cell, code, separator)
	}
	return protocol.ParseAmount(whole+"."+fraction, currency.Exponent)
}

var scientificNumber = regexp.MustCompile(`^[0-9][0-9.,]*[eE][+-]?[0-9]+$`)

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// inferDecimalSeparator uses only the number itself, since people paste rows from several sources.
func inferDecimalSeparator(number string) (separator byte, isAmbiguous bool) {
	index := strings.LastIndexAny(number, ".,")
	switch {
	case index < 0:
		return '.', false
	case strings.IndexByte(number, number[index]) == index:
		whole, fraction := strings.TrimLeft(number[:index], "0"), number[index+1:]
		return number[index], len(fraction) == 3 && isDigits(fraction) && len(whole) >= 1 && len(whole) <= 3 && isDigits(whole)
	case number[index] == '.': // A repeated separator groups digits.
		return ',', false
	default:
		return '.', false
	}
}
