package iso20022

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"math/big"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// NotProvided is the EndToEndId of a payment that has none.
	NotProvided        = "NOTPROVIDED"
	transferDefinition = "pacs.008.001.08"
	currencyKey        = "@Ccy"
)

// FieldError is a defect of a PaymentDetails.
type FieldError struct {
	Path   string // For example .debtor.name, or empty for the whole object.
	Detail string
}

func newFieldError(path, format string, arguments ...any) *FieldError {
	return &FieldError{path, fmt.Sprintf(format, arguments...)}
}

// fieldMapping holds the parsed tags of one field.
type fieldMapping struct {
	jsonName                string
	parentNames             []string
	name                    string // Of an element, or textKey or currencyKey.
	isRequired              bool
	maxLength, maxItemCount int // Zero is unlimited.
	pattern                 *regexp.Regexp
	fields                  []fieldMapping
}

var getDetailsMapping = sync.OnceValue(func() *fieldMapping {
	return &fieldMapping{fields: parseMappings(reflect.TypeFor[PaymentDetails]())}
})

func parseMappings(valueType reflect.Type) (mappings []fieldMapping) {
	if valueType.Kind() == reflect.String {
		return nil
	} else if valueType.Kind() != reflect.Struct {
		return parseMappings(valueType.Elem())
	}
	for field := range valueType.Fields() {
		jsonName, _, isOptional := strings.Cut(field.Tag.Get("json"), ",")
		names := strings.Split(field.Tag.Get("iso"), "/")
		mapping := fieldMapping{
			jsonName: jsonName, parentNames: names[:len(names)-1], name: names[len(names)-1], isRequired: !isOptional,
			pattern: regexp.MustCompile(field.Tag.Get("pattern")), fields: parseMappings(field.Type),
		}
		mapping.maxLength, _ = strconv.Atoi(field.Tag.Get("maxLength"))
		mapping.maxItemCount, _ = strconv.Atoi(field.Tag.Get("maxItems"))
		mappings = append(mappings, mapping)
	}
	return mappings
}

// EncodeMemo validates d and returns it as a Payment without what the ledger records anyway: the headers, the
// amount and the agents. The memo depends only on d, so a repeated request has the same content.
func (d *PaymentDetails) EncodeMemo() (string, *FieldError) {
	transaction, defect := d.buildTransaction()
	if defect != nil {
		return "", defect
	}
	memo, err := (&Payment{Definition: transferDefinition, Transaction: transaction}).EncodeMemo()
	if err != nil {
		return "", newFieldError("", "%v", err)
	}
	return memo, nil
}

// buildTransaction returns the valid fields of d as an element, and the first defect.
func (d *PaymentDetails) buildTransaction() (*Element, *FieldError) {
	details, transaction := *d, &Element{Name: transactionElement}
	details.EndToEndID, details.ChargeBearer = cmp.Or(d.EndToEndID, NotProvided), cmp.Or(d.ChargeBearer, "SLEV")
	return transaction, getDetailsMapping().encodeValue(transaction, reflect.ValueOf(&details))
}

func (m *fieldMapping) encodeValue(element *Element, value reflect.Value) (firstDefect *FieldError) {
	value = reflect.Indirect(value)
	if value.Kind() == reflect.String {
		element.Text = value.String()
		return m.checkText(element.Text)
	}
	for index := range m.fields {
		defect := m.fields[index].encodeField(element, value.Field(index))
		if defect != nil && firstDefect == nil {
			firstDefect = &FieldError{"." + m.fields[index].jsonName + defect.Path, defect.Detail}
		}
	}
	if firstDefect != nil {
		return firstDefect
	}
	return checkObject(value.Addr().Interface())
}

// encodeField adds no invalid value to parent.
func (m *fieldMapping) encodeField(parent *Element, value reflect.Value) *FieldError {
	switch {
	case value.IsZero() && m.isRequired:
		return newFieldError("", "the field is required")
	case value.IsZero():
		return nil
	case value.Kind() != reflect.Slice:
		return m.appendValue(parent, value)
	case m.maxItemCount > 0 && value.Len() > m.maxItemCount:
		return newFieldError("", "%d items exceed the maximum %d", value.Len(), m.maxItemCount)
	}
	for index := range value.Len() {
		defect := m.appendValue(parent, value.Index(index))
		if defect != nil {
			return &FieldError{"." + strconv.Itoa(index) + defect.Path, defect.Detail}
		}
	}
	return nil
}

func (m *fieldMapping) appendValue(parent *Element, value reflect.Value) *FieldError {
	child := &Element{Name: m.name}
	defect := m.encodeValue(child, value)
	if defect != nil {
		return defect
	}
	for _, name := range m.parentNames {
		if parent.FindChild(name) == nil {
			parent.Children = append(parent.Children, &Element{Name: name})
		}
		parent = parent.FindChild(name)
	}
	switch m.name {
	case textKey:
		parent.Text = child.Text
	case currencyKey:
		parent.Attributes = []xml.Attr{newCurrencyAttribute(child.Text)}
	default:
		parent.Children = append(parent.Children, child)
	}
	return nil
}

// checkText never quotes text, which is personal data that must stay out of logs.
func (m *fieldMapping) checkText(text string) *FieldError {
	isInvalid := func(character rune) bool {
		return unicode.IsControl(character) || character == 0xFFFE || character == 0xFFFF
	}
	switch length := utf8.RuneCountInString(text); {
	case strings.TrimSpace(text) == "":
		return newFieldError("", "the text is blank")
	case !utf8.ValidString(text) || strings.ContainsFunc(text, isInvalid):
		return newFieldError("", "the text has a control character or is not valid UTF-8")
	case m.maxLength > 0 && length > m.maxLength:
		return newFieldError("", "%d characters exceed the maximum %d", length, m.maxLength)
	case !m.pattern.MatchString(text):
		return newFieldError("", "the text does not match the pattern %s", m.pattern)
	}
	return nil
}

// checkObject applies the rules that no tag expresses.
func checkObject(object any) *FieldError {
	switch object := object.(type) {
	case *Party:
		if object.Organization != nil && object.Person != nil {
			return newFieldError("", "expected at most one of organization and person")
		}
	case *Charge:
		if object.AgentBIC == "" && object.AgentName == "" {
			return newFieldError("", "expected agent_bic or agent_name")
		}
	case *Birth:
		if date, err := time.Parse(time.DateOnly, object.Date); err != nil || date.Year() == 0 {
			return newFieldError(".date", "expected a date such as 1990-01-31")
		}
	case *CustomerAccount:
		if (object.IBAN == "") == (object.Number == "") {
			return newFieldError("", "expected exactly one of iban and number")
		} else if object.IBAN != "" && !hasValidCheckDigits(object.IBAN) {
			return newFieldError(".iban", "the check digits do not match")
		}
	}
	return nil
}

// hasValidCheckDigits applies ISO 7064 MOD 97-10 to an iban that matches its pattern.
func hasValidCheckDigits(iban string) bool {
	var digits []byte
	for _, character := range iban[4:] + iban[:4] {
		value, _ := strconv.ParseInt(string(character), 36, 0)
		digits = strconv.AppendInt(digits, value, 10)
	}
	number, _ := new(big.Int).SetString(string(digits), 10)
	return number.Mod(number, big.NewInt(97)).Int64() == 1
}

// DecodeDetails returns the party data in memo as its debtor wrote them, or nil if memo is no pacs.008 transaction.
func DecodeDetails(memo string) *PaymentDetails {
	if payment := decodeTransfer(memo); payment != nil {
		return payment.getDetails()
	}
	return nil
}

// decodeTransfer returns nil if memo is no pacs.008 transaction. Plain text costs one comparison.
func decodeTransfer(memo string) *Payment {
	if !strings.HasPrefix(memo, MemoPrefix) {
		return nil
	}
	if payment, err := DecodeMemo(memo); err == nil && payment.Transaction.Name == transactionElement {
		return payment
	}
	return nil
}

func (p *Payment) getDetails() *PaymentDetails {
	details := &PaymentDetails{}
	getDetailsMapping().decodeValue(p.Transaction, reflect.ValueOf(details).Elem())
	return details
}

// decodeValue appends to a slice, and otherwise sets value.
func (m *fieldMapping) decodeValue(element *Element, value reflect.Value) {
	switch value.Kind() {
	case reflect.String:
		value.SetString(element.Text)
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		m.decodeValue(element, value.Elem())
	case reflect.Slice:
		index := value.Len()
		value.Grow(1)
		value.SetLen(index + 1)
		if m.decodeValue(element, value.Index(index)); value.Index(index).IsZero() {
			value.SetLen(index) // An item without data takes far more as a struct and as JSON than in a memo.
		}
	default:
		for index := range m.fields {
			m.fields[index].decodeField(element, value.Field(index))
		}
	}
}

func (m *fieldMapping) decodeField(parent *Element, value reflect.Value) {
	for _, name := range m.parentNames {
		parent = parent.FindChild(name)
	}
	switch {
	case parent == nil:
	case m.name == textKey:
		value.SetString(parent.Text)
	case m.name == currencyKey:
		value.SetString(parent.getCurrency())
	default:
		for _, child := range parent.Children {
			if child.Name == m.name {
				m.decodeValue(child, value)
			}
		}
	}
}
