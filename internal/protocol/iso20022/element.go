package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"slices"
	"strings"
)

// Element is an XML element that has either text or children, as in every ISO 20022 schema.
type Element struct {
	Name string
	// Attributes has xmlns only where the namespace differs from that of the parent.
	Attributes []xml.Attr
	Text       string
	Children   []*Element
}

// FindChild returns the first element at a path such as PmtId/UETR, or nil. e may be nil.
func (e *Element) FindChild(path string) *Element {
	for name := range strings.SplitSeq(path, "/") {
		if e == nil {
			return nil
		}
		index := slices.IndexFunc(e.Children, func(child *Element) bool { return child.Name == name })
		if index < 0 {
			return nil
		}
		e = e.Children[index]
	}
	return e
}

// GetText returns the exact text at path, which is empty if the element is absent.
func (e *Element) GetText(path string) string {
	if child := e.FindChild(path); child != nil {
		return child.Text
	}
	return ""
}

// GetValue is GetText without surrounding white space, for codes, numbers and times.
func (e *Element) GetValue(path string) string { return strings.TrimSpace(e.GetText(path)) }

func (e *Element) getCurrency() string {
	if e != nil {
		for _, attribute := range e.Attributes {
			if attribute.Name.Local == "Ccy" {
				return strings.TrimSpace(attribute.Value)
			}
		}
	}
	return ""
}

// omitChildren returns a shallow copy of e without the children that have one of names.
func (e *Element) omitChildren(names ...string) *Element {
	copied := *e
	copied.Children = slices.DeleteFunc(slices.Clone(e.Children), func(child *Element) bool { return slices.Contains(names, child.Name) })
	return &copied
}

func newNamespaceAttribute(namespace string) xml.Attr {
	return xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: namespace}
}

// declaresReservedNamespace reports whether attribute would be written with a declaration that Namespaces in XML forbids.
func declaresReservedNamespace(attribute xml.Attr) bool {
	const xmlNamespace, xmlnsNamespace = "http://www.w3.org/XML/1998/namespace", "http://www.w3.org/2000/xmlns/"
	return attribute.Name.Space == xmlnsNamespace || attribute == newNamespaceAttribute(xmlnsNamespace) || attribute == newNamespaceAttribute(xmlNamespace)
}

// MarshalXML implements xml.Marshaler. It omits the attributes of a memo that declare a reserved namespace.
func (e *Element) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	start := xml.StartElement{Name: xml.Name{Local: e.Name}, Attr: slices.DeleteFunc(slices.Clone(e.Attributes), declaresReservedNamespace)}
	err := cmp.Or(encoder.EncodeToken(start), encoder.EncodeToken(xml.CharData(e.Text)))
	for _, child := range e.Children {
		err = cmp.Or(err, child.MarshalXML(encoder, start))
	}
	return cmp.Or(err, encoder.EncodeToken(start.End()))
}

// appendXML appends what an xml.Encoder that indents by one space writes for e at depth. No attribute may have a namespace.
func (e *Element) appendXML(buffer []byte, depth int) []byte {
	buffer = append(append(appendIndent(buffer, depth), '<'), e.Name...)
	for _, attribute := range e.Attributes {
		buffer = append(append(append(buffer, ' '), attribute.Name.Local...), `="`...)
		buffer = append(appendEscapedText(buffer, attribute.Value), '"')
	}
	buffer = append(buffer, '>')
	for line := range strings.Lines(e.Text) { // Only an attribute needs an escaped line feed.
		content, hasLineFeed := strings.CutSuffix(line, "\n")
		if buffer = appendEscapedText(buffer, content); hasLineFeed {
			buffer = append(buffer, '\n')
		}
	}
	for _, child := range e.Children {
		buffer = child.appendXML(buffer, depth+1)
	}
	if len(e.Children) > 0 {
		buffer = appendIndent(buffer, depth)
	}
	return append(append(append(buffer, "</"...), e.Name...), '>')
}

func appendIndent(buffer []byte, depth int) []byte {
	buffer = append(buffer, '\n')
	for range depth {
		buffer = append(buffer, ' ')
	}
	return buffer
}

func appendEscapedText(buffer []byte, text string) []byte {
	if !strings.ContainsFunc(text, func(character rune) bool {
		return character < ' ' || character > '~' || character == '<' || character == '>' || character == '&' || character == '"' || character == '\''
	}) {
		return append(buffer, text...)
	}
	output := bytes.NewBuffer(buffer)
	_ = xml.EscapeText(output, []byte(text)) // A bytes.Buffer does not fail.
	return output.Bytes()
}
