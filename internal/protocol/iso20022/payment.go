package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// memoFormatVersion 1 was a selection of fields.
	memoFormatVersion = 2
	// MemoPrefix starts the JSON form of every Payment, in every format version.
	MemoPrefix      = `{"format_version":`
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// ReservedInstruction marks the pacs.008 of an unpaid transfer. Unlike an element, it is valid under every version of the schema.
	ReservedInstruction = `<?lindqvist transfer-status="reserved"?>`
)

// Payment is one transaction with everything in its message that applies to it: a pacs.008 of one
// transaction. Its JSON form is the memo of a transfer.
type Payment struct {
	FormatVersion int    `json:"format_version"`
	Definition    string `json:"message"`
	// BusinessHeader is AppHdr without its signature, which covers bytes that are not carried.
	BusinessHeader *Element `json:"header,omitzero"`
	// GroupHeader is GrpHdr without the count and the sums, which describe other creditors' payments, or Assgnmt.
	// The sections on a case or an original message follow its children. It is nil in the memo of a PaymentDetails.
	GroupHeader *Element `json:"group,omitzero"`
	// Transaction is CdtTrfTxInf or TxInf.
	Transaction *Element `json:"payment"`
	// Supplements holds the SplmtryData elements of the message.
	Supplements []*Element `json:"supplements,omitzero"`
	// IsReserved makes WriteXML add ReservedInstruction. No memo can set it.
	IsReserved bool `json:"-"`
}

// GetPayment returns the transaction with the given index.
func (m *Message) GetPayment(index int) (*Payment, error) {
	payment := &Payment{
		Definition: m.Definition, BusinessHeader: m.businessHeader, Supplements: m.supplements,
		GroupHeader: m.messageType.omitTotals(m.groupHeader), Transaction: &Element{Name: m.messageType.transaction},
	}
	payment.GroupHeader.insertBefore(nil, m.recallCase, m.Transactions[index].originalGroup)
	if plain := decodePlainElement(payment.Transaction.Name, m.Transactions[index].encoded); plain != nil {
		payment.Transaction = plain
		return payment, nil
	}
	return payment, json.Unmarshal([]byte(m.Transactions[index].encoded), payment.Transaction)
}

// EncodeIdentifyingMemo returns a memo that is equal, as a payment, to the transaction with the given index, or "" if none fits.
// It omits the sections that a transaction need not have had when it was paid.
func (m *Message) EncodeIdentifyingMemo(index int) string {
	payment, err := m.GetPayment(index)
	if err != nil {
		return ""
	}
	payment.BusinessHeader, payment.Supplements = nil, nil
	payment.GroupHeader = newParent(m.messageType.header, payment.GroupHeader.FindChild("MsgId"))
	memo, err := payment.EncodeMemo()
	if err != nil {
		payment.Transaction = payment.Transaction.omitChildren("RmtInf", supplementElement)
		memo, _ = payment.EncodeMemo() // It is empty after an error.
	}
	return memo
}

// EncodeMemo returns the JSON form, compressed if it would exceed a memo. It never shortens a payment.
func (p *Payment) EncodeMemo() (string, error) {
	p.FormatVersion = memoFormatVersion
	memo, err := p.appendJSON(make([]byte, 0, protocol.MaxMemoPlaintextBytes/2))
	if err == nil && len(memo) > protocol.MaxMemoPlaintextBytes && len(memo) <= maxDecompressedSizeBytes {
		memo, err = compressMemo(memo)
	}
	if err != nil || len(memo) <= protocol.MaxMemoPlaintextBytes {
		return string(memo), err
	}
	largestName, largestSizeBytes := "", 0
	for _, element := range slices.Concat([]*Element{p.BusinessHeader, p.GroupHeader}, p.Transaction.Children, p.Supplements) {
		encoded, _ := json.Marshal(element) // It was encoded as a part of memo.
		if element != nil && len(encoded) > largestSizeBytes {
			largestName, largestSizeBytes = element.Name, len(encoded)
		}
	}
	return "", NewError("CH16", "the transaction with EndToEndId %q takes %d bytes, which exceeds the %d bytes of a memo; its largest element is %s, with %d bytes",
		p.Transaction.GetText("PmtId/EndToEndId"), len(memo), protocol.MaxMemoPlaintextBytes, largestName, largestSizeBytes)
}

func unmarshalPayment(memo string) (*Payment, error) {
	if plain := decodePlainPayment(memo); plain != nil {
		return plain, nil
	}
	document, err := decompressMemo([]byte(memo))
	if err != nil {
		return nil, err
	}
	payment := &Payment{}
	return payment, json.Unmarshal(document, payment, json.RejectUnknownMembers(true))
}

// DecodeMemo is the inverse of EncodeMemo. It applies the structural checks of Parse, since any
// member can write a memo.
func DecodeMemo(memo string) (*Payment, error) {
	payment, err := unmarshalPayment(memo)
	if err != nil {
		return nil, fmt.Errorf("decode the memo as a payment: %w", err)
	}
	names := payment.getType()
	switch {
	case payment.FormatVersion != memoFormatVersion:
		return nil, fmt.Errorf("format_version is %d, expected %d", payment.FormatVersion, memoFormatVersion)
	case names == nil || payment.Definition != cmp.Or(names.findDefinition(payment.Definition), names.name):
		return nil, fmt.Errorf("message %.40q is not a pacs.008 definition, nor one of pacs.004 or camt.056", payment.Definition)
	case payment.Transaction == nil || slices.Contains(payment.Supplements, nil):
		return nil, errors.New("payment or an item of supplements is missing")
	}
	payment.Transaction.Name = names.transaction
	if payment.BusinessHeader != nil {
		payment.BusinessHeader.Name = businessHeaderElement
	}
	for _, supplement := range payment.Supplements {
		supplement.Name = supplementElement
	}
	if payment.GroupHeader == nil {
		err = cmp.Or(checkRepeats(payment.Transaction), checkIdentifier("PmtId/EndToEndId", payment.Transaction.GetText("PmtId/EndToEndId"), true))
	} else {
		payment.GroupHeader.Name = names.header
		_, err = names.newTransaction(payment.Transaction)
		err = cmp.Or(names.checkHeaders(payment.BusinessHeader, payment.GroupHeader), err)
	}
	if err != nil {
		return nil, err
	}
	return payment, nil
}

func (p *Payment) getType() *messageType {
	return findMessageType(func(candidate *messageType) bool { return strings.HasPrefix(p.Definition, candidate.name) })
}

// IsSamePayment reports whether two payments differ at most in the message that carried them.
func (p *Payment) IsSamePayment(other *Payment) bool {
	return p.GroupHeader != nil && other.GroupHeader != nil && reflect.DeepEqual(p.listContent(), other.listContent())
}

// GetMessageID returns GrpHdr/MsgId, or Assgnmt/Id of a camt.056. p is a result of DecodeMemo.
func (p *Payment) GetMessageID() string { return p.GroupHeader.GetValue(p.getType().headerID) }

// EncodeContent returns what IsSamePayment compares. p is a result of DecodeMemo that has a group header.
func (p *Payment) EncodeContent() []byte {
	encoded, _ := json.Marshal(p.listContent()) // It was decoded from JSON.
	return encoded
}

func (p *Payment) listContent() []*Element {
	return append([]*Element{p.GroupHeader.omitChildren(p.getType().headerID, "CreDtTm"), p.Transaction}, p.Supplements...)
}

// WriteXML writes a pacs.008 transaction that has a group header as a Document, in an Envelope if it has a business header.
func (p *Payment) WriteXML(output io.Writer) error {
	group := p.getType().omitTotals(p.GroupHeader)
	countIndex := len(group.Children) - len(group.omitChildren("MsgId", "CreDtTm", "XpryDtTm", "BtchBookg").Children)
	group.Children = slices.Insert(group.Children, countIndex, &Element{Name: "NbOfTxs", Text: "1"})
	root := &Element{Name: "Document", Children: []*Element{{Name: p.getType().root, Children: append([]*Element{group, p.Transaction}, p.Supplements...)}}}
	if p.Definition != TypeTransfer {
		root.Attributes = []xml.Attr{newNamespaceAttribute(namespacePrefix + p.Definition)}
	}
	if p.BusinessHeader != nil {
		root = &Element{Name: "Envelope", Children: []*Element{p.BusinessHeader, root}}
	}
	if p.IsReserved {
		return writeDocument(output, root, ReservedInstruction+"\n")
	}
	return writeDocument(output, root)
}

func writeDocument(output io.Writer, root any, prologLines ...string) error {
	_, err := io.WriteString(output, xml.Header+strings.Join(prologLines, ""))
	encoder := xml.NewEncoder(output)
	encoder.Indent("", "  ")
	return cmp.Or(err, encoder.Encode(root), encoder.EncodeToken(xml.CharData("\n")), encoder.Close())
}
