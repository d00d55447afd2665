// Package operationbuilder converts the text fields of API requests to operations. The node and the
// client's signer share it, so that both accept the same input.
package operationbuilder

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// Fields has the layout of client.TransferRequest, which converts to it.
type Fields struct {
	ID, DebitAccount, Creditor, CreditAccount, Amount, Currency, Memo string
	Payment                                                           *iso20022.PaymentDetails
	ExpiresAt, SettleBy                                               time.Time
	RetryOf                                                           *uint64
	Label                                                             string
	DuplicateCheck                                                    *DuplicateCheck
}

// CounterLegFields has the layout of client.CounterLeg, which converts to it.
type CounterLegFields struct {
	DebitAccount, CreditAccount, Amount, Currency, Key, Signature string
}

// FieldError reports an invalid field.
type FieldError struct {
	Field  string
	Reason string // An ISO 20022 code, or empty.
	Detail string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Detail }

// DependsOnEpoch reports whether the field names a member or a currency that a later epoch can add.
func (e *FieldError) DependsOnEpoch() bool {
	return e.Reason == "CNOR" || e.Reason == "DNOR" || e.Reason == "AM03"
}

// parser keeps the first error, so that a caller checks once.
type parser struct {
	epoch *protocol.Epoch
	err   error
}

func (p *parser) rejectField(field, reason, format string, arguments ...any) {
	if p.err == nil {
		p.err = &FieldError{Field: field, Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
	}
}

func (p *parser) checkPresence(field, text string) bool {
	if text == "" {
		p.rejectField(field, "CH21", "the field is required")
	}
	return text != ""
}

// BuildOperation validates the fields that kind uses. The result has the plaintext memo, and an
// expiry of 0 if none is given. An error is a *FieldError.
func BuildOperation(epoch *protocol.Epoch, kind protocol.OperationKind, member protocol.MemberIndex, fields Fields) (protocol.Operation, error) {
	parser := parser{epoch: epoch}
	operation := protocol.Operation{Kind: kind, Member: member, Creditor: member, ID: parser.parseID("id", fields.ID)}
	if fields.Payment != nil {
		fields.Memo = parser.encodePayment(kind, fields)
	}
	// One allocation backs the three byte strings.
	text := []byte(fields.DebitAccount + fields.CreditAccount + fields.Memo)
	creditOffset, memoOffset := len(fields.DebitAccount), len(fields.DebitAccount)+len(fields.CreditAccount)
	if kind != protocol.KindIssue && kind != protocol.KindOpenAccount {
		operation.DebitAccount = parser.parseAccount("debit_account", "AC02", text[:creditOffset:creditOffset])
	}
	if kind == protocol.KindOpenAccount {
		operation.CreditAccount = parser.parseAccount("account", "AC01", text[creditOffset:memoOffset:memoOffset])
		operation.Currency, _ = parser.parseCurrency("currency", fields.Currency)
	} else {
		if kind != protocol.KindRedeem {
			operation.Creditor = parser.parseMember("creditor", fields.Creditor)
			operation.CreditAccount = parser.parseAccount("credit_account", "AC03", text[creditOffset:memoOffset:memoOffset])
		}
		operation.Amount, operation.Currency = parser.parseMoney("amount", fields.Amount, "currency", fields.Currency)
	}
	if kind == protocol.KindRedeem && fields.Creditor != "" {
		// Only the creditor fields can name another member's account.
		operation.Creditor = parser.parseMember("removed_member", fields.Creditor)
		operation.DebitAccount, operation.CreditAccount = nil, operation.DebitAccount
	}
	operation.Memo = parser.parseMemo(text[memoOffset:])
	operation.ExpiresAtMs = parser.parseExpiry(fields.ExpiresAt, kind == protocol.KindExchange)
	parser.addExtensions(&operation, &fields)
	parser.addSettleBy(&operation, fields.SettleBy)
	parser.checkDuplicateCheck(fields.DuplicateCheck, kind == protocol.KindTransfer)
	return operation, cmp.Or(parser.err, CheckIDs(operation))
}

// CheckIDs refuses the nil UUID, which is what an unset variable holds. An error is a *FieldError.
func CheckIDs(operations ...protocol.Operation) error {
	for index := range operations {
		if operations[index].ID == uuid.Nil {
			return &FieldError{Field: "id", Reason: "CH21", Detail: fmt.Sprintf("the nil UUID %s identifies no payment", uuid.Nil)}
		}
	}
	return nil
}

// BuildCounterLeg validates the terms of a counter leg, and its key and signature if isSigned.
func BuildCounterLeg(epoch *protocol.Epoch, fields CounterLegFields, isSigned bool) (protocol.CounterLeg, error) {
	parser := parser{epoch: epoch}
	leg := protocol.CounterLeg{
		DebitAccount:  parser.parseAccount("counter_leg.debit_account", "AC02", []byte(fields.DebitAccount)),
		CreditAccount: parser.parseAccount("counter_leg.credit_account", "AC03", []byte(fields.CreditAccount)),
	}
	leg.Amount, leg.Currency = parser.parseMoney("counter_leg.amount", fields.Amount, "counter_leg.currency", fields.Currency)
	if isSigned {
		if err := leg.Key.UnmarshalText([]byte(fields.Key)); err != nil {
			parser.rejectField("counter_leg.key", "DS0B", "%v", err)
		}
		if err := leg.Signature.UnmarshalText([]byte(fields.Signature)); err != nil {
			parser.rejectField("counter_leg.signature", "DS0B", "%v", err)
		}
	}
	return leg, parser.err
}

func parseOffer(epoch *protocol.Epoch, creditor protocol.MemberIndex, debtorName string, fields Fields,
	legFields CounterLegFields) (operation protocol.Operation, leg protocol.CounterLeg, err error) {
	debtor, isMember := epoch.FindMember(debtorName)
	if !isMember {
		return operation, leg, &FieldError{Field: "debtor", Reason: "DNOR", Detail: fmt.Sprintf("%.70q is not a member", debtorName)}
	}
	if operation, err = BuildOperation(epoch, protocol.KindExchange, debtor, fields); err != nil {
		return operation, leg, err
	}
	if operation.Creditor != creditor {
		return operation, leg, &FieldError{Field: "creditor", Reason: "DS0H", Detail: fmt.Sprintf("%q is not the signing member %q", fields.Creditor, epoch.Members[creditor].Name)}
	}
	leg, err = BuildCounterLeg(epoch, legFields, false)
	return operation, leg, err
}

// ParseID parses a UUID in its 36-character form. An error is a *FieldError.
func ParseID(text string) (protocol.OperationID, error) {
	var parser parser
	id := parser.parseID("id", text)
	return id, parser.err
}

func (p *parser) parseID(field, text string) protocol.OperationID {
	const hyphenatedLength = 36 // uuid.Parse accepts other forms, one of them without checking it.
	id, err := uuid.Parse(text)
	if p.checkPresence(field, text) && (err != nil || len(text) != hyphenatedLength) {
		p.rejectField(field, "CH16", "%.50q is not a UUID such as 8a562c67-ca16-48ba-b074-65581be6f011", text)
	}
	return id
}

func (p *parser) parseAccount(field, reason string, name []byte) []byte {
	if len(name) == 0 {
		p.checkPresence(field, "")
	} else if err := protocol.ValidateName(name); err != nil {
		p.rejectField(field, reason, "%v", err)
	}
	return name
}

func (p *parser) parseMember(field, name string) protocol.MemberIndex {
	index, isMember := p.epoch.FindMember(name)
	if p.checkPresence(field, name) && !isMember {
		p.rejectField(field, "CNOR", "%.70q is not a member", name)
	}
	return index
}

func (p *parser) parseCurrency(field, text string) (code protocol.CurrencyCode, exponent uint8) {
	copy(code[:], text)
	if currency := p.epoch.FindCurrency(code); currency != nil && len(text) == len(code) {
		return code, currency.Exponent
	}
	if p.checkPresence(field, text) {
		codes := make([]string, len(p.epoch.Currencies))
		for index, currency := range p.epoch.Currencies {
			codes[index] = currency.Code.String()
		}
		p.rejectField(field, "AM03", "%.10q is not one of the ledger's currencies %v", text, codes)
	}
	return code, 0
}

func (p *parser) parseMoney(amountField, amountText, currencyField, currencyText string) (uint64, protocol.CurrencyCode) {
	p.checkPresence(amountField, amountText)
	code, exponent := p.parseCurrency(currencyField, currencyText)
	amount, err := protocol.ParseAmount(amountText, exponent)
	switch {
	case errors.Is(err, protocol.ErrAmountPrecision):
		p.rejectField(amountField, "CH20", "%v", err)
	case err != nil:
		p.rejectField(amountField, "AM12", "%v", err)
	case amount == 0:
		p.rejectField(amountField, "AM01", "the amount must be greater than zero")
	}
	return amount, code
}

// encodePayment returns the memo that carries fields.Payment.
func (p *parser) encodePayment(kind protocol.OperationKind, fields Fields) string {
	memo, defect := fields.Payment.EncodeMemo()
	switch {
	case kind != protocol.KindTransfer:
		p.rejectField("payment", "CH17", "the field needs the type transfer, but the type is %s", kind)
	case fields.Memo != "":
		p.rejectField("memo", "CH17", "the field excludes payment; put the text in payment.remittance_lines")
	case defect != nil:
		p.rejectField("payment"+defect.Path, "CH16", "%s", defect.Detail)
	}
	return memo
}

func (p *parser) parseMemo(memo []byte) []byte {
	switch {
	case len(memo) == 0:
		return nil
	case len(memo) > protocol.MaxMemoPlaintextBytes:
		p.rejectField("memo", "CH16", "size %d bytes exceeds the maximum %d", len(memo), protocol.MaxMemoPlaintextBytes)
	case !utf8.Valid(memo):
		p.rejectField("memo", "FF01", "the text is not valid UTF-8")
	}
	return memo
}

func (p *parser) addExtensions(operation *protocol.Operation, fields *Fields) {
	const maxLabelBytes = 64
	if len(fields.Label) > maxLabelBytes || !utf8.ValidString(fields.Label) {
		p.rejectField("label", "CH16", "%.70q is not UTF-8 of at most %d bytes", fields.Label, maxLabelBytes)
	} else if fields.Label != "" {
		operation.Extensions = operation.Extensions.ReplaceValue(protocol.ExtensionLabel, []byte(fields.Label))
	}
	if fields.RetryOf != nil && *fields.RetryOf > protocol.MaxPosition {
		p.rejectField("retry_of", "CH16", "%d is not a ledger position", *fields.RetryOf)
	} else if fields.RetryOf != nil {
		operation.SetPredecessor(protocol.NewPredecessor(*fields.RetryOf))
	}
}

func (p *parser) parseExpiry(expiresAt time.Time, isRequired bool) int64 {
	if expiresAt.IsZero() {
		if isRequired {
			p.checkPresence("expires_at", "")
		}
		return 0
	}
	return p.parseTime("expires_at", expiresAt)
}

func (p *parser) parseTime(field string, instant time.Time) int64 {
	if instant.UnixMilli() <= 0 || instant.UTC().Year() > 9999 {
		p.rejectField(field, "DT01", "%s is outside the years 1970 to 9999", instant.Format(time.RFC3339))
	}
	return instant.UnixMilli()
}

// addSettleBy encodes settleBy only in a transfer. Every other kind settles when it executes, so its expiry suffices.
func (p *parser) addSettleBy(operation *protocol.Operation, settleBy time.Time) {
	if settleBy.IsZero() {
		return
	}
	settleByMs := p.parseTime("settle_by", settleBy)
	if settleByMs < operation.ExpiresAtMs {
		p.rejectField("settle_by", "DT01", "%s is before expires_at", settleBy.Format(time.RFC3339Nano))
	}
	if operation.Kind == protocol.KindTransfer {
		operation.SetSettleByMs(settleByMs)
	}
}
