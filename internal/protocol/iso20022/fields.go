package iso20022

import (
	"fmt"
	"unicode/utf8"
)

// maxIdentifierLength is that of Max35Text, in characters.
const maxIdentifierLength = 35

// getHeaderField returns the field for a path below GrpHdr, or nil.
func (m *Message) getHeaderField(path string) *string {
	switch path {
	case "MsgId":
		return &m.ID
	case "NbOfTxs":
		return &m.TransactionCount
	case "CtrlSum":
		return &m.ControlSum
	case "TtlIntrBkSttlmAmt":
		return &m.TotalAmount
	case "TtlIntrBkSttlmAmt/@Ccy":
		return &m.TotalCurrency
	case "IntrBkSttlmDt":
		return &m.SettlementDate
	}
	return nil
}

// getField returns the field for a child of CdtTrfTxInf and a path below that child, or nil. For a
// repeatable element it appends a field.
func (t *Transaction) getField(child, path string) *string {
	switch child {
	case "PmtId":
		return selectField(path, namedField{"UETR", &t.UETR}, namedField{"EndToEndId", &t.EndToEndID},
			namedField{"InstrId", &t.InstructionID}, namedField{"TxId", &t.TransactionID})
	case "IntrBkSttlmAmt":
		return selectField(path, namedField{"", &t.Amount}, namedField{"@Ccy", &t.Currency})
	case "IntrBkSttlmDt":
		return selectField(path, namedField{"", &t.SettlementDate})
	case "Purp":
		return selectField(path, namedField{"Cd", &t.Purpose}, namedField{"Prtry", &t.Purpose})
	case "DbtrAgt":
		return t.DebtorAgent.getField(path)
	case "CdtrAgt":
		return t.CreditorAgent.getField(path)
	case "DbtrAgtAcct":
		return selectAccountField(path, &t.DebtorAgent.Account)
	case "CdtrAgtAcct":
		return selectAccountField(path, &t.CreditorAgent.Account)
	case "Dbtr":
		return t.Debtor.getField(path)
	case "Cdtr":
		return t.Creditor.getField(path)
	case "DbtrAcct":
		return selectAccountField(path, &t.Debtor.Account)
	case "CdtrAcct":
		return selectAccountField(path, &t.Creditor.Account)
	case "RmtInf":
		if path == "Ustrd" || path == "Strd/CdtrRefInf/Ref" || path == "Strd/RfrdDocInf/Nb" || path == "Strd/AddtlRmtInf" {
			return appendField(&t.Remittance)
		}
	}
	return nil
}

func (a *Agent) getField(path string) *string {
	return selectField(path, namedField{"FinInstnId/BICFI", &a.BIC}, namedField{"FinInstnId/BIC", &a.BIC},
		namedField{"FinInstnId/ClrSysMmbId/MmbId", &a.ClearingID}, namedField{"FinInstnId/LEI", &a.LEI},
		namedField{"FinInstnId/Othr/Id", &a.OtherID}, namedField{"FinInstnId/Nm", &a.Name})
}

func (p *Party) getField(path string) *string {
	switch path {
	case "Nm":
		return &p.Name
	case "PstlAdr/StrtNm", "PstlAdr/BldgNb", "PstlAdr/PstBx", "PstlAdr/PstCd", "PstlAdr/TwnNm", "PstlAdr/CtrySubDvsn", "PstlAdr/Ctry", "PstlAdr/AdrLine":
		return appendField(&p.Address)
	}
	return nil
}

type namedField struct {
	path  string
	field *string
}

func selectField(path string, candidates ...namedField) *string {
	for _, candidate := range candidates {
		if candidate.path == path {
			return candidate.field
		}
	}
	return nil
}

func selectAccountField(path string, account *string) *string {
	return selectField(path, namedField{"Id/IBAN", account}, namedField{"Id/Othr/Id", account})
}

func appendField(list *[]string) *string {
	*list = append(*list, "")
	return &(*list)[len(*list)-1]
}

// checkFields requires the elements without which a transaction cannot be listed or answered.
func (m *Message) checkFields() error {
	if err := checkIdentifier("GrpHdr/MsgId", m.ID, true); err != nil {
		return NewError("FF01", "%v", err)
	}
	if len(m.Transactions) == 0 {
		return NewError("FF01", "the message has no CdtTrfTxInf")
	}
	for index := range m.Transactions {
		if err := m.Transactions[index].checkFields(); err != nil {
			return NewError("FF01", "CdtTrfTxInf[%d]/%v", index+1, err)
		}
	}
	return nil
}

func (t *Transaction) checkFields() error {
	for _, required := range [][2]string{
		{"IntrBkSttlmAmt", t.Amount}, {"IntrBkSttlmAmt/@Ccy", t.Currency},
		{"DbtrAgt/FinInstnId", t.DebtorAgent.GetIdentifier()}, {"CdtrAgt/FinInstnId", t.CreditorAgent.GetIdentifier()},
	} {
		if required[1] == "" {
			return fmt.Errorf("%s is missing or empty", required[0])
		}
	}
	for index, identifier := range [][2]string{{"PmtId/EndToEndId", t.EndToEndID}, {"PmtId/InstrId", t.InstructionID}, {"PmtId/TxId", t.TransactionID}} {
		if err := checkIdentifier(identifier[0], identifier[1], index == 0); err != nil {
			return err
		}
	}
	return nil
}

func checkIdentifier(path, text string, isRequired bool) error {
	if text == "" && isRequired {
		return fmt.Errorf("%s is missing or empty", path)
	}
	if length := utf8.RuneCountInString(text); length > maxIdentifierLength {
		return fmt.Errorf("%s has %d characters, which exceeds the maximum %d", path, length, maxIdentifierLength)
	}
	return nil
}
