package api

import (
	"cmp"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/goccy/go-json/jsontext"

	"github.com/lindqvist-cooperative/ledger/client"
)

// appendOperationJSON appends the result of json.Marshal. It encodes the fields of an ordinary transfer itself, because
// reflection takes several times as long (journal/decisions/api/json-codecs.md).
func appendOperationJSON(buffer []byte, operation *client.Operation) ([]byte, error) {
	ordinary := client.Operation{
		Type: operation.Type, ID: operation.ID, Debtor: operation.Debtor, DebitAccount: operation.DebitAccount,
		Creditor: operation.Creditor, CreditAccount: operation.CreditAccount, Amount: operation.Amount, Currency: operation.Currency,
		Memo: operation.Memo, ExpiresAt: operation.ExpiresAt, Status: operation.Status, Position: operation.Position, Time: operation.Time,
	}
	if *operation != ordinary {
		encoded, err := json.Marshal(*operation) // The copy lets operation stay on its caller's stack.
		return append(buffer, encoded...), err
	}
	encoder := fieldEncoder{buffer: buffer}
	encoder.appendString(`{"type":`, operation.Type)
	encoder.appendString(`,"id":`, operation.ID)
	encoder.appendString(`,"debtor":`, operation.Debtor)
	encoder.appendOptionalString(`,"debit_account":`, operation.DebitAccount)
	encoder.appendOptionalString(`,"creditor":`, operation.Creditor)
	encoder.appendOptionalString(`,"credit_account":`, operation.CreditAccount)
	encoder.appendOptionalString(`,"amount":`, operation.Amount)
	encoder.appendOptionalString(`,"currency":`, operation.Currency)
	encoder.appendOptionalString(`,"memo":`, operation.Memo)
	encoder.appendTime(`,"expires_at":`, operation.ExpiresAt)
	encoder.appendString(`,"status":`, string(operation.Status))
	if operation.Position != nil {
		encoder.buffer = strconv.AppendUint(append(encoder.buffer, `,"position":`...), *operation.Position, 10)
	}
	if !operation.Time.IsZero() {
		encoder.appendTime(`,"time":`, operation.Time)
	}
	return append(encoder.buffer, '}'), encoder.err
}

// fieldEncoder appends JSON values, each after a literal prefix. It keeps the first error.
type fieldEncoder struct {
	buffer []byte
	err    error
}

func (e *fieldEncoder) appendString(prefix, value string) {
	buffer, err := jsontext.AppendQuote(append(e.buffer, prefix...), value)
	e.buffer, e.err = buffer, cmp.Or(e.err, err)
}

func (e *fieldEncoder) appendOptionalString(prefix, value string) {
	if value != "" {
		e.appendString(prefix, value)
	}
}

func (e *fieldEncoder) appendTime(prefix string, value time.Time) {
	buffer, err := value.AppendText(append(append(e.buffer, prefix...), '"'))
	e.buffer, e.err = append(buffer, '"'), cmp.Or(e.err, err)
}

// appendOperation is appendJSON for an operation.
func (s *responseStream) appendOperation(operation *client.Operation) {
	if s.err == nil {
		var encoded []byte
		encoded, s.err = appendOperationJSON(s.AvailableBuffer(), operation)
		s.Write(encoded)
	}
}
