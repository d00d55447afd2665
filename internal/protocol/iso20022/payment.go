package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// memoFormatVersion 1 was a selection of fields.
	memoFormatVersion = 2
	namespacePrefix   = "urn:iso:std:iso:20022:tech:xsd:"
)

// Payment is one transaction with everything in its message that applies to it: a pacs.008 of one
// transaction. Its JSON form is the memo of a transfer.
type Payment struct {
	FormatVersion int    `json:"format_version"`
	Definition    string `json:"message"`
	// BusinessHeader is AppHdr without its signature, which covers bytes that are not carried.
	BusinessHeader *Element `json:"header,omitzero"`
	// GroupHeader is GrpHdr without the count and the sums, which describe other creditors' payments.
	GroupHeader *Element `json:"group"`
	// Transaction is CdtTrfTxInf.
	Transaction *Element `json:"payment"`
	// Supplements holds the SplmtryData elements of the message.
	Supplements []*Element `json:"supplements,omitzero"`
}

// GetPayment returns the transaction with the given index.
func (m *Message) GetPayment(index int) (*Payment, error) {
	payment := &Payment{
		Definition: m.Definition, BusinessHeader: m.businessHeader, Supplements: m.supplements,
		GroupHeader: m.groupHeader.omitChildren("NbOfTxs", "CtrlSum", "TtlIntrBkSttlmAmt"), Transaction: &Element{Name: transactionElement},
	}
	return payment, json.Unmarshal(m.Transactions[index].encoded, payment.Transaction)
}

// EncodeMemo returns the JSON form, compressed if it would exceed a memo. It never shortens a payment.
func (p *Payment) EncodeMemo() (string, error) {
	p.FormatVersion = memoFormatVersion
	memo, err := json.Marshal(p)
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

// DecodeMemo is the inverse of EncodeMemo. It applies the structural checks of Parse, since any
// member can write a memo.
func DecodeMemo(memo string) (*Payment, error) {
	document, err := decompressMemo([]byte(memo))
	if err != nil {
		return nil, fmt.Errorf("decode the memo as a payment: %w", err)
	}
	payment := &Payment{}
	if err := json.Unmarshal(document, payment, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("decode the memo as a payment: %w", err)
	}
	switch {
	case payment.FormatVersion != memoFormatVersion:
		return nil, fmt.Errorf("format_version is %d, expected %d", payment.FormatVersion, memoFormatVersion)
	case payment.Definition != cmp.Or(definitionPattern.FindString(payment.Definition), unversionedDefinition):
		return nil, fmt.Errorf("message %.40q is not a pacs.008 definition", payment.Definition)
	case payment.GroupHeader == nil || payment.Transaction == nil || slices.Contains(payment.Supplements, nil):
		return nil, errors.New("group, payment or an item of supplements is missing")
	}
	payment.GroupHeader.Name, payment.Transaction.Name = groupHeaderElement, transactionElement
	if payment.BusinessHeader != nil {
		payment.BusinessHeader.Name = businessHeaderElement
	}
	for _, supplement := range payment.Supplements {
		supplement.Name = supplementElement
	}
	_, transactionErr := newTransaction(payment.Transaction)
	if err := cmp.Or(checkHeaders(payment.BusinessHeader, payment.GroupHeader), transactionErr); err != nil {
		return nil, err
	}
	return payment, nil
}

// IsSamePayment reports whether two payments differ at most in the message that carried them.
func (p *Payment) IsSamePayment(other *Payment) bool {
	getContent := func(payment *Payment) []*Element {
		return append([]*Element{payment.GroupHeader.omitChildren("MsgId", "CreDtTm"), payment.Transaction}, payment.Supplements...)
	}
	return reflect.DeepEqual(getContent(p), getContent(other))
}

// WriteXML writes the payment as a pacs.008 Document, in an Envelope if it has a business header.
func (p *Payment) WriteXML(output io.Writer) error {
	group := p.GroupHeader.omitChildren("NbOfTxs")
	countIndex := len(group.Children) - len(group.omitChildren("MsgId", "CreDtTm", "XpryDtTm", "BtchBookg").Children)
	group.Children = slices.Insert(group.Children, countIndex, &Element{Name: "NbOfTxs", Text: "1"})
	root := &Element{Name: "Document", Children: []*Element{{Name: messageElement, Children: append([]*Element{group, p.Transaction}, p.Supplements...)}}}
	if p.Definition != unversionedDefinition {
		root.Attributes = []xml.Attr{newNamespaceAttribute(namespacePrefix + p.Definition)}
	}
	if p.BusinessHeader != nil {
		root = &Element{Name: "Envelope", Children: []*Element{p.BusinessHeader, root}}
	}
	return writeDocument(output, root)
}

func writeDocument(output io.Writer, root any) error {
	encoded, err := xml.MarshalIndent(root, "", "  ")
	if err == nil {
		_, err = output.Write(slices.Concat([]byte(xml.Header), encoded, []byte("\n")))
	}
	return err
}
