package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ParseCurrency parses an ISO 4217 code, or CODE:EXPONENT.
func ParseCurrency(text string) (protocol.Currency, error) {
	codeText, exponentText, hasExponent := strings.Cut(text, ":")
	if !hasExponent {
		return FindISOCurrency(text)
	}
	exponent, err := strconv.ParseUint(exponentText, 10, 8)
	if err != nil {
		return protocol.Currency{}, fmt.Errorf("exponent %q is not a number of decimal digits", exponentText)
	}
	// An exponent can never be changed, so a wrong one must not reach the ledger.
	if standard, err := FindISOCurrency(codeText); err == nil && standard.Exponent != uint8(exponent) {
		return protocol.Currency{}, fmt.Errorf("exponent %d differs from the ISO 4217 exponent %d of %s", exponent, standard.Exponent, codeText)
	}
	code, err := protocol.ParseCurrencyCode(codeText)
	return protocol.Currency{Code: code, Exponent: uint8(exponent)}, err
}

// AddIssuer parses CODE:MEMBER:CAP, and appends the issuer to that one of currencies.
func AddIssuer(currencies []protocol.Currency, text string) error {
	fields := strings.Split(text, ":")
	index := slices.IndexFunc(currencies, func(currency protocol.Currency) bool { return currency.Code.String() == fields[0] })
	if len(fields) != 3 || index < 0 {
		return errors.New("expected CODE:MEMBER:CAP with a CODE of the ledger or of --currency")
	}
	capMinorUnits, err := protocol.ParseAmount(fields[2], currencies[index].Exponent)
	currencies[index].Issuers = append(currencies[index].Issuers, protocol.Issuer{Member: fields[1], CapMinorUnits: capMinorUnits})
	return err
}

// SetParameters applies each NAME=INTEGER to the field of destination with that name in the genesis file.
func SetParameters(destination any, assignments []string) error {
	values := map[string]int64{}
	for _, text := range assignments {
		name, valueText, _ := strings.Cut(text, "=")
		value, err := strconv.ParseInt(valueText, 10, 64)
		if _, isRepeated := values[strings.ToLower(name)]; err != nil || isRepeated {
			return fmt.Errorf("--parameter %q: expected NAME=INTEGER, and each NAME once", text)
		}
		values[strings.ToLower(name)] = value
	}
	document, err := json.Marshal(values)
	if err == nil {
		err = protocol.DecodeJSON(document, destination)
	}
	if err != nil {
		return fmt.Errorf("--parameter: %w", err)
	}
	return nil
}
