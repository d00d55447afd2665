package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Statement is what precedes the entries of a camt.053.
type Statement struct {
	ID                             string // At most 35 characters.
	CreatedAt                      time.Time
	From, Through                  time.Time // Both are inclusive.
	Owner, Account, Currency       string
	OpeningBalance, ClosingBalance string
}

// StatementEntry is one debit or credit.
type StatementEntry struct {
	Position               uint64
	Time                   time.Time
	Kind                   protocol.OperationKind
	ID, Amount, Reason     string
	IsDebit, IsReservation bool
	// OriginalID identifies the transfer that the entry decides or returns. Memo, Label, Debtor and Creditor are then
	// those of that transfer.
	OriginalID, Memo, Label string
	Debtor, Creditor        Agent
	IsMemoUnreadable        bool
}

// StatementWriter writes one camt.053.001.08 in constant memory.
type StatementWriter struct {
	statement *Statement
	encoder   *xml.Encoder
	open      []xml.StartElement
}

// NewStatementWriter writes the start of the document. The results of AppendEntry must follow in output.
func NewStatementWriter(output io.Writer, statement *Statement) (*StatementWriter, error) {
	w := &StatementWriter{statement: statement, encoder: xml.NewEncoder(output)}
	w.encoder.Indent("", " ")
	newBalance := func(code, amount string, instant time.Time) *Element {
		return newParent("Bal", newText("Tp/CdOrPrtry/Cd", code), newAmount("Amt", Money{amount, statement.Currency}), newText("CdtDbtInd", "CRDT"), newTime("Dt/DtTm", instant))
	}
	account := newLedgerAccount("Acct", statement.Account, statement.Currency)
	account.insertBefore(nil, newText("Ownr/Nm", statement.Owner))
	_, err := io.WriteString(output, xml.Header)
	return w, errors.Join(err,
		w.openElement("Document", newNamespaceAttribute(namespacePrefix+"camt.053.001.08")), w.openElement("BkToCstmrStmt"),
		w.encoder.Encode(newParent("GrpHdr", newText("MsgId", statement.ID), newTime("CreDtTm", statement.CreatedAt))),
		w.openElement("Stmt"),
		w.encoder.Encode([]*Element{
			newText("Id", statement.ID), newParent("FrToDt", newTime("FrDtTm", statement.From), newTime("ToDtTm", statement.Through)), account,
			newBalance("OPBD", statement.OpeningBalance, statement.From), newBalance("CLBD", statement.ClosingBalance, statement.Through),
		}),
		w.encoder.Flush())
}

func (w *StatementWriter) openElement(name string, attributes ...xml.Attr) error {
	start := xml.StartElement{Name: xml.Name{Local: name}, Attr: attributes}
	w.open = append([]xml.StartElement{start}, w.open...)
	return w.encoder.EncodeToken(start)
}

// Close writes the end of the document.
func (w *StatementWriter) Close() (err error) {
	for _, start := range w.open {
		err = errors.Join(err, w.encoder.EncodeToken(start.End()))
	}
	return errors.Join(err, w.encoder.EncodeToken(xml.CharData("\n")), w.encoder.Close())
}

// AppendEntry appends entry as booked. So is a reservation, since it lowers the balance; its release is a reversal.
// It is safe for concurrent use.
func (w *StatementWriter) AppendEntry(buffer []byte, entry *StatementEntry) []byte {
	amount, direction := newAmount("Amt", Money{entry.Amount, w.statement.Currency}), "CRDT"
	if entry.IsDebit {
		direction = "DBIT"
	}
	code, reversal := entry.Kind.String(), ""
	if entry.IsReservation {
		code = "reservation"
	} else if entry.Kind.IsDecision() && entry.Kind != protocol.KindAcceptance {
		reversal = "true"
	}
	reference := strconv.FormatUint(entry.Position, 10) + "-" + direction // One position can debit and credit an account.
	return newParent("Ntry",
		amount, newText("CdtDbtInd", direction), newText("RvslInd", reversal), newText("Sts/Cd", "BOOK"),
		newTime("BookgDt/DtTm", entry.Time), newTime("ValDt/DtTm", entry.Time), newText("AcctSvcrRef", reference),
		newText("BkTxCd/Prtry/Cd", code), entry.buildDetails()).appendXML(buffer, len(w.open))
}

// buildDetails copies only what the schema permits, so that no other member's memo can invalidate the statement.
func (e *StatementEntry) buildDetails() *Element {
	var source *Element
	var uetr string
	if payment := decodeTransfer(e.Memo); payment != nil {
		rule := getTransactionRule()
		source, uetr = rule.copyValidContent(payment.Transaction), strings.ToLower(payment.Transaction.GetValue("PmtId/UETR"))
	} else if memo := decodeFormat1Memo(e.Memo); memo != nil {
		source = memo.buildTransaction()
	} else {
		source = newParent(transactionElement, newRemittance(e.Memo))
	}
	copyParty := func(name string) *Element { return copyElement(name+"/Pty", source.FindChild(name)) }
	transferID, note := cmp.Or(e.OriginalID, e.ID), ""
	if e.IsMemoUnreadable {
		note = "This node cannot read the memo, so the identifiers and parties are missing."
	}
	if !IsUETROf(uetr, transferID) {
		uetr = selectUETR(e.Label, transferID)
	}
	return newParent("NtryDtls/TxDtls",
		newParent("Refs", source.FindChild("PmtId/InstrId"), source.FindChild("PmtId/EndToEndId"), newUETR(uetr), source.FindChild("PmtId/TxId"),
			newText("ClrSysRef", FormatClearingReference(transferID)), newText("AcctSvcrTxId", FormatClearingReference(e.ID))),
		copyElement("AmtDtls/InstdAmt/Amt", source.FindChild("InstdAmt")),
		newParent("RltdPties", copyParty("Dbtr"), source.FindChild("DbtrAcct"), copyParty("UltmtDbtr"), copyParty("Cdtr"), source.FindChild("CdtrAcct"), copyParty("UltmtCdtr")),
		newParent("RltdAgts", e.Debtor.buildElement("DbtrAgt"), e.Creditor.buildElement("CdtrAgt")),
		source.FindChild("Purp"), source.FindChild("RmtInf"), newText("RtrInf/Rsn/Cd", e.Reason), newText("AddtlTxInf", note))
}
