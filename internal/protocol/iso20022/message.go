// Package iso20022 reads credit transfers (pacs.008), returns (pacs.004) and recalls (camt.056), converts
// them to and from memos, and writes credit transfers, status reports (pacs.002) and statements (camt.053).
package iso20022

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Message is a pacs.008, pacs.004 or camt.056. Identifiers hold the file's exact text, and other fields hold it
// without surrounding white space.
type Message struct {
	ID string
	// Definition is for example pacs.008.001.08, or pacs.008 if the file names no version.
	Definition       string
	TransactionCount string // NbOfTxs.
	ControlSum       string
	TotalAmount      string
	TotalCurrency    string
	Transactions     []Transaction

	messageType                 *messageType
	businessHeader, groupHeader *Element
	controlData, recallCase     *Element // Only in a camt.056.
	supplements                 []*Element
}

// Transaction is the summary of one CdtTrfTxInf or TxInf element. Message.GetPayment returns all of it.
type Transaction struct {
	UETR, EndToEndID, InstructionID, TransactionID string
	Amount, Currency                               string // IntrBkSttlmAmt.
	DebtorAgent, CreditorAgent                     Agent
	// encoded is the element as JSON, which takes a fraction of the memory of its tree.
	encoded       string
	originalGroup *Element
}

// Agent is a financial institution. ClearingID is unique only within ClearingSystem.
type Agent struct {
	BIC, ClearingSystem, ClearingID, LEI, OtherID, Name string
}

// GetIdentifier returns the first of the BIC, clearing ID, LEI, other ID and name that is present.
func (a Agent) GetIdentifier() string { return cmp.Or(a.BIC, a.ClearingID, a.LEI, a.OtherID, a.Name) }

// Error is a defect of a message.
type Error struct {
	Reason string // An ISO 20022 status reason code.
	Detail string
}

func (e *Error) Error() string { return e.Reason + " " + e.Detail }

// NewError formats an Error.
func NewError(reason, format string, arguments ...any) *Error {
	return &Error{reason, fmt.Sprintf(format, arguments...)}
}

// decimalPattern is the non-negative xs:decimal, bounded in length.
var decimalPattern = regexp.MustCompile(`^\+?(\d{1,40}\.?\d{0,40}|\.\d{1,40})$`)

// ParseDecimal reads an amount or sum exactly, and reports whether text is one.
func ParseDecimal(text string) (*big.Rat, bool) {
	if !decimalPattern.MatchString(text) {
		return nil, false
	}
	return new(big.Rat).SetString(text)
}

// CheckTotals compares the group header's count and sums with all transactions. It returns the defects.
func (m *Message) CheckTotals() (defects []*Error) {
	names, section := m.messageType, cmp.Or(m.controlData, m.groupHeader).Name
	if names.name == TypeRecall && m.controlData == nil {
		return nil
	}
	if count, err := strconv.Atoi(m.TransactionCount); err != nil || count != len(m.Transactions) {
		defects = append(defects, NewError("AM18", "%s/NbOfTxs is %.20q, but the message has %d transactions", section, m.TransactionCount, len(m.Transactions)))
	}
	if names.name == TypeRecall && m.ControlSum == "" {
		return defects // Its amounts are optional.
	}
	sum, decimalCount, otherCurrency := new(big.Rat), 0, ""
	for index := range m.Transactions {
		transaction := &m.Transactions[index]
		amount, isValid := ParseDecimal(transaction.Amount)
		if !isValid {
			return append(defects, NewError("AM12", "%s[%d]/%s %.40q is not a decimal number such as 1234.50", names.transaction, index+1, names.amount, transaction.Amount))
		}
		_, fraction, _ := strings.Cut(transaction.Amount, ".")
		sum, decimalCount = sum.Add(sum, amount), max(decimalCount, len(fraction))
		if transaction.Currency != m.TotalCurrency {
			otherCurrency = transaction.Currency
		}
	}
	for _, total := range [][2]string{{"CtrlSum", m.ControlSum}, {names.total, m.TotalAmount}} {
		if stated, isValid := ParseDecimal(total[1]); total[1] != "" && (!isValid || stated.Cmp(sum) != 0) {
			defects = append(defects, NewError("AM10", "%s/%s is %.40q, but the transactions add up to %s", section, total[0], total[1], sum.FloatString(decimalCount)))
		}
	}
	if m.TotalAmount != "" && otherCurrency != "" {
		defects = append(defects, NewError("AM10", "GrpHdr/%s is in %.10q, but a transaction is in %.10q", names.total, m.TotalCurrency, otherCurrency))
	}
	return defects
}
