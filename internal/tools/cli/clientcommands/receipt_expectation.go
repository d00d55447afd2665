package clientcommands

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// anyStatus is the expected status that accepts both a final and a rejected entry.
const anyStatus = "any"

// paymentTypes are the types of which a final entry moves its amount as a payment of its own. Others, such as a
// recall, repeat the fields of a transfer.
var paymentTypes = []string{protocol.KindTransfer.String(), protocol.KindExchange.String(), protocol.KindIssue.String(), protocol.KindRedeem.String()}

// expectations maps the fields of a receipt to their expected values.
type expectations map[string]string

// parseExpectations reads the values of --expect. The status is final unless they name another.
func parseExpectations(arguments []string) (expectations, error) {
	expected := expectations{}
	for _, argument := range arguments {
		name, value, _ := strings.Cut(argument, "=")
		if value == "" || expected[name] != "" {
			return nil, fmt.Errorf("--expect is %q, expected FIELD=VALUE with a non-empty value, once per field", argument)
		}
		expected[name] = value
	}
	switch expected["status"] {
	case "":
		expected["status"] = receipt.StatusFinal
	case anyStatus:
		delete(expected, "status")
	}
	return expected, nil
}

func (e expectations) checkEntry(entry receipt.Entry) error {
	expectsContent := len(e) > 1 || (len(e) == 1 && e["status"] == "")
	// A redemption has the debited account of a removed member in the creditor's fields.
	isFalseCredit := entry.Type == protocol.KindRedeem.String() && (e["creditor"] != "" || e["credit_account"] != "")
	if expectsContent && e["type"] == "" && (isFalseCredit || !slices.Contains(paymentTypes, entry.Type)) {
		return fmt.Errorf("its type is %s, which is not a payment; to accept it, add --expect type=%[1]s", entry.Type)
	}
	encoded, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	if err := decoder.Decode(&fields); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(e)) {
		value, isPresent := fields[name]
		if !isPresent {
			return fmt.Errorf("it has no field %q, only %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if actual := fmt.Sprint(value); normalizeField(name, actual) != normalizeField(name, e[name]) {
			return fmt.Errorf("its %s is %q, expected %q", name, actual, e[name])
		}
	}
	return nil
}

// normalizeField removes the trailing zeros of an amount's fraction.
func normalizeField(name, value string) string {
	if strings.HasSuffix(name, "amount") && strings.Contains(value, ".") {
		return strings.TrimSuffix(strings.TrimRight(value, "0"), ".")
	}
	return value
}
