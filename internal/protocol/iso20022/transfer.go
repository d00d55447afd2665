package iso20022

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
)

// Transfer is what the ledger records of a payment.
type Transfer struct {
	Money
	ID, DebitAccount, CreditAccount, Memo, Label string
	Debtor, Creditor                             Agent
	Time                                         time.Time
}

// BuildPayment returns the pacs.008 transaction in the memo. If the memo holds only party data, the fields of format 1
// or other text, the rest comes from the ledger.
func (t *Transfer) BuildPayment() *Payment {
	stated := decodeTransfer(t.Memo)
	if stated != nil && stated.GroupHeader != nil {
		return stated
	}
	transaction := newParent(transactionElement, newText("PmtId/EndToEndId", NotProvided), newText("ChrgBr", "SLEV"),
		newText("Dbtr/Nm", t.Debtor.Name), newText("Cdtr/Nm", t.Creditor.Name), newRemittance(t.Memo))
	if stated != nil {
		if validated, defect := stated.getDetails().buildTransaction(); defect == nil && reflect.DeepEqual(validated, stated.Transaction) {
			transaction = validated
		}
	}
	reference := FormatClearingReference(t.ID)
	messageID, settlementDate := reference, t.Time.UTC().Format(time.DateOnly)
	if memo := decodeFormat1Memo(t.Memo); memo != nil {
		transaction, messageID, settlementDate = memo.buildCreditTransfer(), memo.MessageID, cmp.Or(memo.Details.SettlementDate, settlementDate)
	}
	transaction.FindChild("PmtId").insertBefore(nil, newUETR(selectUETR(t.Label, t.ID)), newText("ClrSysRef", reference))
	transaction.insertBefore([]string{"InstdAmt", "XchgRate", "ChrgBr"},
		newAmount("IntrBkSttlmAmt", t.Money), newText("IntrBkSttlmDt", settlementDate))
	transaction.insertBefore([]string{"Cdtr"},
		t.Debtor.buildElement("DbtrAgt"), newLedgerAccount("DbtrAgtAcct", t.DebitAccount, ""),
		t.Creditor.buildElement("CdtrAgt"), newLedgerAccount("CdtrAgtAcct", t.CreditAccount, ""))
	header := newParent("GrpHdr", newText("MsgId", messageID), newTime("CreDtTm", t.Time), newText("SttlmInf/SttlmMtd", "CLRG"))
	return &Payment{Definition: transferDefinition, GroupHeader: header, Transaction: transaction}
}

// BuildVerifiedPayment is BuildPayment for a reader that books the result. The debtor can write any memo, so
// it fails if the amount, the UETR or an account contradicts the ledger. Where the stated agents are not the two
// members, as isMember decides, it names those as InstgAgt and InstdAgt. A ClrSysRef in the form of an ID becomes the transfer's.
func (t *Transfer) BuildVerifiedPayment(isMember func(agent Agent, name string) bool) (*Payment, error) {
	payment := t.BuildPayment()
	if amount := payment.Transaction.FindChild("IntrBkSttlmAmt"); !amount.HasAmount(t.Money) {
		return nil, fmt.Errorf("IntrBkSttlmAmt is %.40q in %.10q, but the transfer moved %s %s", amount.Text, amount.getCurrency(), t.Amount, t.Currency)
	}
	if slices.ContainsFunc([]*Element{payment.BusinessHeader, payment.GroupHeader}, containsTransaction) {
		return nil, fmt.Errorf("a header contains a %s, which a reader could take for the transfer's", transactionElement)
	}
	if uetr := payment.Transaction.GetValue("PmtId/UETR"); uetr != "" && !IsUETROf(uetr, t.ID) {
		return nil, fmt.Errorf("PmtId/UETR is %.40q, but the transfer has the ID %s, which is no retry of it", uetr, t.ID)
	}
	// A return that copies the reference would name the transfer with that ID.
	if reference := payment.Transaction.FindChild("PmtId/ClrSysRef"); reference != nil && uuid.Validate(strings.TrimSpace(reference.Text)) == nil {
		reference.Text = FormatClearingReference(t.ID)
	}
	bicName := "BICFI"
	if payment.Definition == "pacs.008.001.02" {
		bicName = "BIC"
	}
	for _, side := range []struct {
		agentName, settlingName, account string
		member                           Agent
	}{{"CdtrAgt", "InstdAgt", t.CreditAccount, t.Creditor}, {"DbtrAgt", "InstgAgt", t.DebitAccount, t.Debtor}} {
		account := payment.Transaction.FindChild(side.agentName + "Acct")
		id := cmp.Or(account.GetValue("Id/IBAN"), account.GetValue("Id/Othr/Id"))
		if account != nil && id != side.account && id != newLedgerAccount("Acct", side.account, "").GetText("Id/Othr/Id") {
			return nil, fmt.Errorf("%s is %.70q, but the transfer has the account %q", account.Name, id, side.account)
		}
		agents := []*Element{payment.Transaction.FindChild(side.agentName), payment.Transaction.FindChild(side.settlingName), payment.GroupHeader.FindChild(side.settlingName)}
		if slices.ContainsFunc(agents, func(agent *Element) bool { return agent != nil && !isMember(NewAgent(agent), side.member.Name) }) {
			payment.GroupHeader, payment.Transaction = payment.GroupHeader.omitChildren(side.settlingName), payment.Transaction.omitChildren(side.settlingName)
			payment.Transaction.insertBefore([]string{"InstdAgt", "IntrmyAgt1", "UltmtDbtr", "InitgPty", "Dbtr"}, side.member.buildElementWithBIC(side.settlingName, bicName))
		}
	}
	return payment, nil
}

func containsTransaction(element *Element) bool {
	return element != nil && (element.Name == transactionElement || slices.ContainsFunc(element.Children, containsTransaction))
}

// HasAmount reports whether e, which may be nil, is numerically equal to money and has no other currency.
func (e *Element) HasAmount(money Money) bool {
	if e == nil || !strings.EqualFold(e.getCurrency(), money.Currency) {
		return false
	}
	actual, isActualValid := ParseDecimal(e.Text)
	expected, isExpectedValid := ParseDecimal(money.Amount)
	return isActualValid && isExpectedValid && actual.Cmp(expected) == 0 && !slices.ContainsFunc(e.Attributes, func(attribute xml.Attr) bool {
		return attribute.Name.Local == "Ccy" && !strings.EqualFold(strings.TrimSpace(attribute.Value), money.Currency)
	})
}

// GetMoney returns the text and the currency of the amount e.
func (e *Element) GetMoney() Money { return Money{Amount: e.Text, Currency: e.getCurrency()} }
