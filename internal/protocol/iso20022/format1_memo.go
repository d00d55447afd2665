package iso20022

import (
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	format1MemoPrefix = MemoPrefix + "1,"
	// The lengths of PstlAdr/AdrLine and Purp/Cd, in characters.
	maxAddressLineLength = 70
	maxPurposeCodeLength = 4
)

// format1Memo is the memo that release 0.1.0 wrote for a pacs.008 transaction.
type format1Memo struct {
	FormatVersion int    `json:"format_version"`
	Definition    string `json:"message"`
	MessageID     string `json:"message_id"`
	FileHash      string `json:"file_sha256"`
	Details       struct {
		EndToEndID      string `json:"end_to_end_id"`
		InstructionID   string `json:"instruction_id"`
		TransactionID   string `json:"transaction_id"`
		SettlementDate  string `json:"settlement_date"`
		Purpose         string `json:"purpose"`
		DebtorName      string `json:"debtor_name"`
		DebtorAccount   string `json:"debtor_account"`
		DebtorAddress   string `json:"debtor_address"`
		CreditorName    string `json:"creditor_name"`
		CreditorAccount string `json:"creditor_account"`
		CreditorAddress string `json:"creditor_address"`
		Remittance      string `json:"remittance"`
		IsTruncated     bool   `json:"is_truncated"`
	} `json:"payment"`
}

var (
	identifierRule     = parseRule("Id:35")
	ibanRule           = parseRule("IBAN:IBAN")
	settlementDateRule = parseRule("IntrBkSttlmDt:Date")
)

// decodeFormat1Memo returns nil if memo has another format, or no valid MsgId or EndToEndId. It clears an invalid settlement date.
func decodeFormat1Memo(memo string) *format1Memo {
	if !strings.HasPrefix(memo, format1MemoPrefix) {
		return nil
	}
	decoded := &format1Memo{}
	err := json.Unmarshal([]byte(memo), decoded, json.RejectUnknownMembers(true))
	if err != nil || !identifierRule.permitsText(decoded.MessageID) || !identifierRule.permitsText(decoded.Details.EndToEndID) {
		return nil
	}
	if !settlementDateRule.permitsText(decoded.Details.SettlementDate) {
		decoded.Details.SettlementDate = ""
	}
	return decoded
}

func (r *elementRule) permitsText(text string) bool {
	return r.copyValidText(&Element{Text: text}) != nil
}

// buildTransaction returns the identifiers, parties, accounts, purpose and remittance of m that the schema permits.
func (m *format1Memo) buildTransaction() *Element {
	details, purposePath := &m.Details, "Purp/Cd"
	if len(details.Purpose) > maxPurposeCodeLength {
		purposePath = "Purp/Prtry"
	}
	var remittanceLines []*Element
	for line := range strings.SplitSeq(details.Remittance, "\n") {
		remittanceLines = append(remittanceLines, newTextLines("Ustrd", line, maxLineLength)...)
	}
	rule := getTransactionRule()
	return rule.copyValidContent(newParent(transactionElement,
		newParent("PmtId", newText("InstrId", details.InstructionID), newText("EndToEndId", details.EndToEndID), newText("TxId", details.TransactionID)),
		newFormat1Party("Dbtr", details.DebtorName, details.DebtorAddress), newFormat1Account("DbtrAcct", details.DebtorAccount),
		newFormat1Party("Cdtr", details.CreditorName, details.CreditorAddress), newFormat1Account("CdtrAcct", details.CreditorAccount),
		newText(purposePath, details.Purpose), newParent("RmtInf", remittanceLines...)))
}

// buildCreditTransfer is buildTransaction with the ChrgBr, Dbtr and Cdtr that a pacs.008 requires.
func (m *format1Memo) buildCreditTransfer() *Element {
	transaction := m.buildTransaction()
	if transaction.FindChild("Cdtr") == nil {
		transaction.insertBefore([]string{"CdtrAcct", "Purp", "RmtInf"}, &Element{Name: "Cdtr"})
	}
	if transaction.FindChild("Dbtr") == nil {
		transaction.insertBefore([]string{"DbtrAcct", "Cdtr"}, &Element{Name: "Dbtr"})
	}
	transaction.insertBefore([]string{"Dbtr"}, newText("ChrgBr", "SLEV"))
	return transaction
}

func newFormat1Party(path, name, address string) *Element {
	return newParent(path, newText("Nm", name), newParent("PstlAdr", newTextLines("AdrLine", address, maxAddressLineLength)...))
}

// newFormat1Account takes an id with the pattern of an IBAN for one, since format 1 does not record the account's scheme.
func newFormat1Account(path, id string) *Element {
	if ibanRule.permitsText(id) {
		return newText(path+"/Id/IBAN", id)
	}
	return newText(path+"/Id/Othr/Id", id)
}

// DescribeFormat1Memo reports whether release 0.1.0 wrote memo, which then lacks InstdAmt and ClrSysRef, and whether it shortened a text.
func DescribeFormat1Memo(memo string) (isFormat1, isTruncated bool) {
	decoded := decodeFormat1Memo(memo)
	return decoded != nil, decoded != nil && decoded.Details.IsTruncated
}
