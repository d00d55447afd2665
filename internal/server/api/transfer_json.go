package api

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lindqvist-cooperative/ledger/client"
)

// ordinaryFieldNames are the JSON names of the fields that decodeOrdinaryTransfer accepts.
var ordinaryFieldNames = [...]string{"id", "debit_account", "creditor", "credit_account", "amount", "currency", "memo", "label", "expires_at"}

// decodeOrdinaryTransfer decodes a valid one-line object of ordinaryFieldNames without escapes, for which reflection
// takes several times as long (journal/measurements/own-transfer-cost.md). It leaves all other data, and so every error, to the JSON library.
func decodeOrdinaryTransfer(data []byte) (_ client.TransferRequest, isDecoded bool) {
	data = bytes.TrimSuffix(data, []byte("\n"))
	if bytes.Count(data, []byte(`"`)) > 4*len(ordinaryFieldNames) || bytes.IndexByte(data, '\\') >= 0 || hasControlCharacter(data) || !utf8.Valid(data) {
		return client.TransferRequest{}, false
	}
	var values [len(ordinaryFieldNames)]string
	var isPresent [len(ordinaryFieldNames)]bool
	remainder := string(data) // One allocation backs every field.
	for delimiter := "{"; delimiter == "{" || remainder != "}"; delimiter = "," {
		name, afterName, hasName := cutString(remainder, delimiter)
		value, afterValue, hasValue := cutString(afterName, ":")
		index := slices.Index(ordinaryFieldNames[:], name)
		if !hasName || !hasValue || index < 0 || isPresent[index] {
			return client.TransferRequest{}, false
		}
		values[index], isPresent[index], remainder = value, true, afterValue
	}
	transfer := client.TransferRequest{
		ID: values[0], DebitAccount: values[1], Creditor: values[2], CreditAccount: values[3], Amount: values[4], Currency: values[5], Memo: values[6], Label: values[7],
	}
	if isPresent[8] {
		expiresAt := transfer.ExpiresAt // The copy lets transfer stay on the stack.
		if decodeTime([]byte(`"`+values[8]+`"`), &expiresAt) != nil {
			return client.TransferRequest{}, false
		}
		transfer.ExpiresAt = expiresAt
	}
	return transfer, true
}

// cutString removes delimiter, an optional space and a quoted value from the start of text, which has no escapes.
func cutString(text, delimiter string) (value, remainder string, isFound bool) {
	text, hasDelimiter := strings.CutPrefix(text, delimiter)
	text, hasQuote := strings.CutPrefix(strings.TrimPrefix(text, " "), `"`)
	value, remainder, isFound = strings.Cut(text, `"`)
	return value, remainder, hasDelimiter && hasQuote && isFound
}

// hasControlCharacter reports whether data has a byte below 0x20. It tests eight bytes at a time.
func hasControlCharacter(data []byte) bool {
	const lowBits = 0x0101010101010101
	var borrows uint64
	for ; len(data) >= 8; data = data[8:] {
		word := binary.LittleEndian.Uint64(data)
		borrows |= (word - 0x20*lowBits) &^ word
	}
	return borrows&(0x80*lowBits) != 0 || slices.ContainsFunc(data, func(character byte) bool { return character < 0x20 })
}
