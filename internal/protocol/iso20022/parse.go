package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits of Parse. A file beyond one is refused as soon as the parser reaches it.
const (
	MaxTransactionCount = 100_000
	MaxDepth            = 64
	// MaxTokenSizeBytes bounds one tag with its attributes, one text or one comment.
	MaxTokenSizeBytes = 1 << 20
	// MaxElementCount bounds the elements of one transaction, and those of all other sections together.
	MaxElementCount = 10_000
	// spareNamespaceSizeBytes plus the size of the file bounds the namespaces that replace its prefixes, together.
	spareNamespaceSizeBytes = maxDecompressedSizeBytes
)

const (
	transactionElement    = "CdtTrfTxInf"
	businessHeaderElement = "AppHdr"
	supplementElement     = "SplmtryData"
	// underlyingElement groups the transactions of a camt.056 by their original message.
	underlyingElement = "Undrlyg"
)

// IsXML reports whether data starts with a tag, after any byte order mark and white space.
func IsXML(data []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(data, "\xef\xbb\xbf\xff\xfe\x00 \t\r\n"), []byte("<"))
}

// Parse reads the one pacs.008, pacs.004 or camt.056 in data, whatever its version, prefixes and envelope. It
// does not check the totals. An error is an *Error.
func Parse(data []byte) (*Message, error) { return parseDocument(data, true) }

// parseDocument has the same result for each value of readsPlainXML.
func parseDocument(data []byte, readsPlainXML bool) (*Message, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, NewError("FF01", "decode text: %v", err)
	}
	p := parser{source: &tokenSource{text: text}, isDecoded: !bytes.Equal(text, data), stack: make([]openElement, 1), readsPlainXML: readsPlainXML}
	p.maxNamespaceSizeBytes = len(text) + spareNamespaceSizeBytes
	p.decoder = xml.NewDecoder(p.source)
	p.decoder.CharsetReader = p.decodeCharset
	if err := p.readTokens(); err != nil {
		return nil, NewError("FF01", "%v", err)
	}
	if p.message.messageType == nil {
		return nil, NewError("FF01", "the file has no FIToFICstmrCdtTrf, PmtRtr or FIToFIPmtCxlReq element, so it is not a pacs.008 message, nor a pacs.004 or camt.056")
	}
	if err := cmp.Or(p.message.readHeaders(), p.transactionErr); err != nil {
		return nil, NewError("FF01", "%v", err)
	}
	return &p.message, nil
}

func (m *Message) readHeaders() error {
	if len(m.Transactions) == 0 {
		return fmt.Errorf("the message has no %s", m.messageType.transaction)
	}
	names, totals := m.messageType, cmp.Or(m.controlData, m.groupHeader)
	m.Definition = cmp.Or(m.Definition, names.findDefinition(m.businessHeader.GetText("MsgDefIdr")), names.name)
	m.ID, m.TransactionCount, m.ControlSum = m.groupHeader.GetText(names.headerID), totals.GetValue("NbOfTxs"), totals.GetValue("CtrlSum")
	m.TotalAmount, m.TotalCurrency = totals.GetValue(names.total), totals.FindChild(names.total).getCurrency()
	return names.checkHeaders(m.businessHeader, m.groupHeader)
}

// tokenSource stops the decoder within one oversized token, which it would otherwise buffer whole.
type tokenSource struct {
	text                []byte
	offset, tokenOffset int
	// pendingLineCount line feeds precede the byte at offset, instead of the content that plainXMLReader has read.
	pendingLineCount int
}

// ReadByte implements io.ByteReader, so that the decoder does not read ahead.
func (s *tokenSource) ReadByte() (byte, error) {
	if s.pendingLineCount > 0 {
		s.pendingLineCount--
		return '\n', nil
	}
	if s.offset == len(s.text) {
		return 0, io.EOF
	}
	if s.offset-s.tokenOffset > MaxTokenSizeBytes {
		return 0, fmt.Errorf("the tag or text at offset %d exceeds the maximum size of %d bytes", s.tokenOffset, MaxTokenSizeBytes)
	}
	s.offset++
	return s.text[s.offset-1], nil
}

func (s *tokenSource) Read(buffer []byte) (count int, err error) {
	if buffer[0], err = s.ReadByte(); err == nil {
		count = 1
	}
	return count, err
}

// openElement is an element whose end tag has not been read.
type openElement struct {
	name xml.Name
	// element is nil outside the sections, which are AppHdr and the children of the message element.
	element     *Element
	text        []byte
	hasSections bool
}

type parser struct {
	source        *tokenSource
	decoder       *xml.Decoder
	isDecoded     bool // Whether source is known to be UTF-8.
	message       Message
	buffer        []byte // Is reused to encode each transaction.
	readsPlainXML bool
	plainReader   plainXMLReader
	// originalGroup describes the original message of the transactions that follow.
	originalGroup *Element
	// underlyingStartCount is the number of transactions before the open Undrlyg element.
	underlyingStartCount int
	// transactionErr is the first defect of a transaction. A defect of the file as a whole has precedence.
	transactionErr error
	// stack starts with an entry for the file itself.
	stack []openElement
	// elementCount counts the elements in memory, and sectionStartCount those before the open section.
	elementCount, sectionStartCount int
	// namespaceSizeBytes sums the namespaces of all elements and attributes. The file states each only once.
	namespaceSizeBytes, maxNamespaceSizeBytes int
}

// decodeCharset converts the rest of the file. A byte order mark overrides the declaration, and a
// declaration of UTF-16 that was readable without one is false.
func (p *parser) decodeCharset(label string, _ io.Reader) (io.Reader, error) {
	if p.isDecoded || strings.HasPrefix(strings.ToLower(label), "utf-16") {
		return p.source, nil
	}
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return nil, err
	}
	text, err := encoding.NewDecoder().Bytes(p.source.text[p.source.offset:])
	*p.source, p.isDecoded = tokenSource{text: text}, true
	return p.source, err
}

func (p *parser) readTokens() error {
	for {
		p.source.tokenOffset = p.source.offset
		token, err := p.decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.StartElement:
			err = p.startElement(token)
		case xml.CharData:
			if current := &p.stack[len(p.stack)-1]; current.element != nil {
				current.text = append(current.text, token...)
			}
		case xml.EndElement:
			err = p.endElement()
		case xml.Directive:
			err = errors.New("ISO 20022 allows no DOCTYPE or entity declaration")
		}
		if err != nil {
			lineNumber, _ := p.decoder.InputPos()
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func (p *parser) startElement(start xml.StartElement) error {
	parent, current := p.stack[len(p.stack)-1], openElement{name: start.Name}
	var startedType *messageType
	isRecall := p.message.messageType != nil && p.message.GetType() == TypeRecall
	if parent.element == nil {
		startedType = findMessageType(func(candidate *messageType) bool { return candidate.root == start.Name.Local })
		p.sectionStartCount = p.elementCount
	}
	switch name := start.Name.Local; {
	case len(p.stack) > MaxDepth:
		return fmt.Errorf("the nesting of elements exceeds the maximum depth %d", MaxDepth)
	case p.elementCount >= MaxElementCount:
		return fmt.Errorf("a transaction and its headers exceed the maximum of %d elements", MaxElementCount)
	case parent.element != nil:
		current.element = p.newElement(start, parent.name.Space)
		parent.element.Children = append(parent.element.Children, current.element)
	case parent.hasSections && isRecall && name == underlyingElement:
		current.hasSections, p.originalGroup, p.underlyingStartCount = true, nil, len(p.message.Transactions)
	case parent.hasSections:
		current.element = p.newElement(start, start.Name.Space)
	case name == businessHeaderElement:
		current.element = p.newElement(start, "")
	case startedType != nil && p.message.messageType != nil:
		return fmt.Errorf("a second %s starts here; save each message in its own file", name)
	case startedType != nil:
		p.message.messageType, current.hasSections = startedType, true
	case name == "CpyDplct" || name == "PssblDplct":
		return fmt.Errorf("%s is outside an %s element", name, businessHeaderElement)
	case name == transactionElement || name == "TxInf":
		return fmt.Errorf("%s is outside a FIToFICstmrCdtTrf, PmtRtr or FIToFIPmtCxlReq element, so it is not part of a pacs.008 message, nor a pacs.004 or camt.056", name)
	}
	if p.namespaceSizeBytes > p.maxNamespaceSizeBytes {
		return fmt.Errorf("the namespaces that the prefixes stand for exceed the maximum of %d bytes for a file of this size", p.maxNamespaceSizeBytes)
	}
	if len(p.stack) < cap(p.stack) { // The previous element at this depth no longer needs its buffer.
		current.text = p.stack[:len(p.stack)+1][len(p.stack)].text[:0]
	}
	p.stack = append(p.stack, current)
	if p.readsPlainXML && parent.hasSections && start.Name.Local == p.message.messageType.transaction {
		p.readPlainTransaction(current.element)
	}
	return nil
}

// newElement replaces the file's prefixes and namespace declarations, which have no meaning of their own.
func (p *parser) newElement(start xml.StartElement, inheritedNamespace string) *Element {
	p.elementCount++
	element := &Element{Name: start.Name.Local}
	if start.Name.Space != inheritedNamespace {
		element.Attributes = append(element.Attributes, newNamespaceAttribute(start.Name.Space))
		p.namespaceSizeBytes += len(start.Name.Space)
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Space != "xmlns" && attribute.Name.Local != "xmlns" {
			element.Attributes = append(element.Attributes, attribute)
			p.namespaceSizeBytes += len(attribute.Name.Space)
		}
	}
	return element
}

func (p *parser) endElement() error {
	current := p.stack[len(p.stack)-1]
	p.stack = p.stack[:len(p.stack)-1]
	switch element, value := current.element, bytes.TrimSpace(current.text); {
	case current.hasSections && current.name.Local == underlyingElement && len(p.message.Transactions) == p.underlyingStartCount:
		return fmt.Errorf("%s has no TxInf; list each transaction to recall", underlyingElement)
	case element == nil:
		return nil
	case len(element.Children) > 0 && len(value) > 0:
		return fmt.Errorf("%s has both text and child elements", element.Name)
	case len(element.Children) > 0 || element.getCurrency() != "":
		element.Text = string(value)
	default:
		element.Text = string(current.text)
	}
	if p.stack[len(p.stack)-1].element != nil {
		return nil
	}
	return p.addSection(current.element, current.name.Space)
}

func (p *parser) addSection(section *Element, namespace string) error {
	switch message, names := &p.message, p.message.messageType; {
	case section.Name == businessHeaderElement && message.businessHeader == nil:
		message.businessHeader = section.omitChildren("Sgntr")
	case section.Name == businessHeaderElement:
		return fmt.Errorf("%s is repeated", section.Name)
	case section.Name == names.transaction && len(message.Transactions) == MaxTransactionCount:
		return fmt.Errorf("the message exceeds the maximum of %d transactions", MaxTransactionCount)
	case section.Name == names.transaction:
		transaction, err := names.newTransaction(section)
		if err == nil {
			p.buffer, err = section.appendJSON(p.buffer[:0])
			transaction.encoded = string(p.buffer)
		}
		transaction.originalGroup = p.originalGroup
		message.Transactions, p.elementCount = append(message.Transactions, transaction), p.sectionStartCount
		if err != nil && p.transactionErr == nil {
			p.transactionErr = fmt.Errorf("%s[%d]/%w", section.Name, len(message.Transactions), err)
		}
	case section.Name == names.header && message.groupHeader == nil:
		message.groupHeader, message.Definition = section, names.findDefinition(namespace)
	case p.originalGroup == nil && (names.name == TypeReturn && section.Name == "OrgnlGrpInf" || names.name == TypeRecall && section.Name == "OrgnlGrpInfAndCxl"):
		if len(message.Transactions) > p.underlyingStartCount {
			return fmt.Errorf("%s follows a %s; move it before the first one", section.Name, names.transaction)
		}
		p.originalGroup = names.omitTotals(section)
		return checkRepeats(section)
	case names.name == TypeRecall && section.Name == "CtrlData" && message.controlData == nil:
		message.controlData = section
		return checkRepeats(section)
	case names.name == TypeRecall && section.Name == "Case" && message.recallCase == nil:
		message.recallCase = section
		return checkRepeats(section)
	case section.Name == supplementElement:
		message.supplements = append(message.supplements, section)
	default:
		return fmt.Errorf("%s is repeated or is not a section of a %s message", section.Name, names.name)
	}
	return nil
}
