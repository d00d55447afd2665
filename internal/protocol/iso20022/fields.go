package iso20022

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxIdentifierLength is that of Max35Text, in characters.
const maxIdentifierLength = 35

// repeatableNames are the elements that some version of the schemas lets repeat.
var repeatableNames = strings.Fields(`AddtlInf AddtlRmtInf AdjstmntAmtAndRsn AdrLine ChrgsInf DscntApldAmt Dtls Inf InstrForCdtrAgt InstrForNxtAgt
	LineDtls Rcrd RfrdDocInf RgltryRptg Rltd RltdRmtInf RmtAmtAndTp RmtLctnDtls SplmtryData Strd SvcLvl TaxAmt Ustrd Authstn CxlRsnInf RtrRsnInf
	CtctDtls/Othr LineDtls/Id OrgId/Othr PrvtId/Othr`)

// checkRepeats refuses a second occurrence of an element that has one value, since readers would
// disagree on which one counts.
func checkRepeats(element *Element) error {
	if element == nil || element.Name == supplementElement {
		return nil
	}
	const maxScannedChildCount = 16 // Above it, a map is faster than the quadratic scan.
	var names map[string]bool
	if len(element.Children) > maxScannedChildCount {
		names = map[string]bool{}
	}
	for index, child := range element.Children {
		isRepeated := names[child.Name]
		if names != nil {
			names[child.Name] = true
		} else {
			isRepeated = slices.ContainsFunc(element.Children[:index], func(earlier *Element) bool { return earlier.Name == child.Name })
		}
		switch {
		case isRepeated && !slices.Contains(repeatableNames, child.Name) && !slices.Contains(repeatableNames, element.Name+"/"+child.Name):
			return fmt.Errorf("%s has two values", child.Name)
		case isRepeated && element.Children[index-1].Name != child.Name:
			return fmt.Errorf("%s is repeated after %s, but its occurrences must be adjacent", child.Name, element.Children[index-1].Name)
		}
		if err := checkRepeats(child); err != nil {
			return fmt.Errorf("%s/%w", child.Name, err)
		}
	}
	return nil
}

// checkHeaders accepts nil for an absent header.
func (t *messageType) checkHeaders(businessHeader, groupHeader *Element) error {
	for _, header := range []*Element{businessHeader, groupHeader} {
		if err := checkRepeats(header); err != nil {
			return fmt.Errorf("%s/%w", header.Name, err)
		}
	}
	return checkIdentifier(t.header+"/"+t.headerID, groupHeader.GetText(t.headerID), true)
}

// NewAgent reads an element such as CdtrAgt, which may be nil.
func NewAgent(element *Element) Agent {
	institution := element.FindChild("FinInstnId")
	return Agent{
		BIC:            cmp.Or(institution.GetValue("BICFI"), institution.GetValue("BIC")),
		ClearingSystem: cmp.Or(institution.GetValue("ClrSysMmbId/ClrSysId/Cd"), institution.GetValue("ClrSysMmbId/ClrSysId/Prtry")),
		ClearingID:     institution.GetValue("ClrSysMmbId/MmbId"),
		LEI:            institution.GetValue("LEI"), OtherID: institution.GetValue("Othr/Id"), Name: institution.GetValue("Nm"),
	}
}

// newTransaction requires the elements without which a transaction cannot be listed or reported.
func (t *messageType) newTransaction(element *Element) (Transaction, error) {
	if t.name != TypeTransfer {
		return t.newLinkedTransaction(element)
	}
	transaction := Transaction{
		UETR: element.GetValue("PmtId/UETR"), EndToEndID: element.GetText("PmtId/EndToEndId"),
		InstructionID: element.GetText("PmtId/InstrId"), TransactionID: element.GetText("PmtId/TxId"),
		Amount: element.GetValue("IntrBkSttlmAmt"), Currency: element.FindChild("IntrBkSttlmAmt").getCurrency(),
		DebtorAgent: NewAgent(element.FindChild("DbtrAgt")), CreditorAgent: NewAgent(element.FindChild("CdtrAgt")),
	}
	return transaction, cmp.Or(
		checkRepeats(element),
		checkPresence("IntrBkSttlmAmt", transaction.Amount),
		checkPresence("IntrBkSttlmAmt/@Ccy", transaction.Currency),
		checkPresence("DbtrAgt/FinInstnId", transaction.DebtorAgent.GetIdentifier()),
		checkPresence("CdtrAgt/FinInstnId", transaction.CreditorAgent.GetIdentifier()),
		checkIdentifier("PmtId/EndToEndId", transaction.EndToEndID, true),
		checkIdentifier("PmtId/InstrId", transaction.InstructionID, false),
		checkIdentifier("PmtId/TxId", transaction.TransactionID, false),
	)
}

// newLinkedTransaction reads a return or a recall. Its InstructionID is its own, and the other identifiers are the original's.
func (t *messageType) newLinkedTransaction(element *Element) (Transaction, error) {
	idName := "CxlId"
	if t.name == TypeReturn {
		idName = "RtrId"
	}
	transaction := Transaction{
		UETR: element.GetValue("OrgnlUETR"), EndToEndID: element.GetText("OrgnlEndToEndId"),
		InstructionID: element.GetText(idName), TransactionID: element.GetText("OrgnlTxId"),
		Amount: element.GetValue(t.amount), Currency: element.FindChild(t.amount).getCurrency(),
	}
	err := cmp.Or(
		checkRepeats(element),
		checkIdentifier(idName, transaction.InstructionID, false),
		checkIdentifier("OrgnlEndToEndId", transaction.EndToEndID, false),
		checkIdentifier("OrgnlTxId", transaction.TransactionID, false),
	)
	if t.name == TypeReturn {
		err = cmp.Or(err, checkPresence(t.amount, transaction.Amount), checkPresence(t.amount+"/@Ccy", transaction.Currency))
	}
	return transaction, err
}

func checkPresence(path, text string) error {
	if strings.TrimSpace(text) == "" {
		return fmt.Errorf("%s is missing or empty", path)
	}
	return nil
}

func checkIdentifier(path, text string, isRequired bool) error {
	if length := utf8.RuneCountInString(text); length > maxIdentifierLength {
		return fmt.Errorf("%s has %d characters, which exceeds the maximum %d", path, length, maxIdentifierLength)
	}
	if isRequired {
		return checkPresence(path, text)
	}
	return nil
}
