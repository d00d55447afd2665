package iso20022

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"unicode/utf8"
)

// The limits of a plain transaction. Within them, it exceeds none of those of Parse.
const (
	maxPlainXMLSizeBytes    = 16 << 10
	maxPlainXMLElementCount = 1024
)

// plainXMLReader reads the content of an ordinary transaction: elements with ASCII names and the transaction's prefix,
// whose only attribute is Ccy, and no comment, reference or CDATA section. It is faster than encoding/xml,
// to which it leaves all other content, and so every error. See journal/measurements/file-speed.md.
type plainXMLReader struct {
	remainder string
	prefix    string // With its colon.
	// Each transaction reuses the memory of the previous one.
	elements         []Element
	children, parsed []*Element
}

// readPlainTransaction completes transaction, whose start tag the decoder has just returned, if its content is plain.
// The decoder then reads only the line breaks of that content, so that later errors have their line numbers.
func (p *parser) readPlainTransaction(transaction *Element) {
	source, reader := p.source, &p.plainReader
	startTag := source.text[bytes.LastIndexByte(source.text[:source.offset], '<')+1 : source.offset]
	name := startTag[:bytes.IndexAny(startTag, " \t\r\n/>")]
	content := source.text[source.offset:min(len(source.text), source.offset+maxPlainXMLSizeBytes)]
	sizeBytes := bytes.Index(content, slices.Concat([]byte("</"), name))
	hasRoom := len(p.stack)+maxPlainDepth < MaxDepth && p.elementCount+maxPlainXMLElementCount < MaxElementCount
	if sizeBytes <= 0 || !hasRoom || bytes.HasSuffix(startTag, []byte("/>")) || !utf8.Valid(content[:sizeBytes]) {
		return
	}
	reader.remainder, reader.prefix = string(content[:sizeBytes]), string(name[:len(name)-len(transaction.Name)])
	reader.elements, reader.children, reader.parsed = slices.Grow(reader.elements[:0], maxPlainXMLElementCount), reader.children[:0], reader.parsed[:0]
	if children, isPlain := reader.readChildren(1); isPlain && reader.remainder == "" {
		transaction.Children = children
		source.offset += sizeBytes
		source.pendingLineCount = bytes.Count(content[:sizeBytes], []byte("\n"))
	}
}

func (r *plainXMLReader) skipPrefix(prefix string) (isFound bool) {
	r.remainder, isFound = strings.CutPrefix(r.remainder, prefix)
	return isFound
}

func (r *plainXMLReader) skipWhiteSpace() {
	for r.remainder != "" && (r.remainder[0] == ' ' || r.remainder[0] == '\n' || r.remainder[0] == '\t' || r.remainder[0] == '\r') {
		r.remainder = r.remainder[1:]
	}
}

// readChildren reads at least one element, up to an end tag or the end of the content.
func (r *plainXMLReader) readChildren(depth int) (_ []*Element, isPlain bool) {
	startIndex := len(r.parsed)
	for r.skipWhiteSpace(); r.remainder != "" && !strings.HasPrefix(r.remainder, "</"); r.skipWhiteSpace() {
		child := r.readElement(depth)
		if child == nil {
			return nil, false
		}
		r.parsed = append(r.parsed, child)
	}
	count := len(r.parsed) - startIndex
	r.children, r.parsed = append(r.children, r.parsed[startIndex:]...), r.parsed[:startIndex]
	return slices.Clip(r.children[len(r.children)-count:]), count > 0
}

// readElement returns nil for anything but a plain element.
func (r *plainXMLReader) readElement(depth int) *Element {
	if depth == maxPlainDepth || len(r.elements) == maxPlainXMLElementCount || !r.skipPrefix("<") || !r.skipPrefix(r.prefix) {
		return nil
	}
	tag, content, isClosed := strings.Cut(r.remainder, ">")
	name, currency, hasCurrency := strings.Cut(tag, ` Ccy="`)
	r.elements, r.remainder = append(r.elements, Element{Name: name}), content
	element := &r.elements[len(r.elements)-1]
	if !isClosed || !isPlainName(name) || name == "xmlns" { // The decoder gives that name no namespace.
		return nil
	}
	if hasCurrency {
		if currency, isClosed = strings.CutSuffix(currency, `"`); !isClosed || !isPlainName(currency) {
			return nil
		}
		element.Attributes = []xml.Attr{newCurrencyAttribute(currency)}
	}
	if !r.readContent(element, depth) || !r.skipPrefix("</") || !r.skipPrefix(r.prefix) || !r.skipPrefix(name) || !r.skipPrefix(">") {
		return nil
	}
	return element
}

func (r *plainXMLReader) readContent(element *Element, depth int) (isPlain bool) {
	text, afterText, _ := strings.Cut(r.remainder, "<")
	if !strings.HasPrefix(afterText, "/") {
		element.Children, isPlain = r.readChildren(depth + 1)
		return isPlain
	}
	if element.Text, r.remainder = text, r.remainder[len(text):]; element.Attributes != nil {
		element.Text = strings.TrimSpace(text)
	}
	// The decoder replaces a carriage return and a reference, and refuses "]]>".
	return !strings.ContainsFunc(text, func(character rune) bool {
		return character == '\r' || character == '&' || character == '>' || isForbiddenInXML(character)
	})
}
