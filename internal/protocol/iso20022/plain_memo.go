package iso20022

import (
	"encoding/xml"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// The limits of the plain form. They bound the recursion, and the quadratic search for a repeated key.
const (
	maxPlainDepth       = 32
	maxPlainMemberCount = 64
)

// plainDecoder decodes what Element.appendJSON writes for ordinary elements: no white space, ASCII names, no
// namespaced attributes, and adjacent repeats. It is faster than the JSON library, to which it leaves all other
// input, and so every error. See journal/measurements/file-speed.md.
type plainDecoder struct {
	remainder string
	// All elements share two allocations.
	elements []Element
	children []*Element
}

func newPlainDecoder(text string) plainDecoder {
	if !utf8.ValidString(text) {
		return plainDecoder{}
	}
	capacity := strings.Count(text, ":") + 1
	return plainDecoder{text, make([]Element, 0, capacity), make([]*Element, 0, capacity)}
}

// decodePlainPayment returns the result of json.Unmarshal, or nil unless memo has the plain form and no supplements.
func decodePlainPayment(memo string) *Payment {
	afterPrefix, hasPrefix := strings.CutPrefix(memo, MemoPrefix+`2,"message":`)
	if !hasPrefix {
		return nil
	}
	d, payment, isValid := newPlainDecoder(afterPrefix), &Payment{FormatVersion: memoFormatVersion}, false
	payment.Definition, isValid = d.readString()
	readSection := func(key string) (section *Element) {
		if isValid && d.skipPrefix(key) {
			section = d.readElement("", 0)
			isValid = section != nil && len(section.Children) > 0
		}
		return section
	}
	payment.BusinessHeader, payment.GroupHeader, payment.Transaction = readSection(`,"header":`), readSection(`,"group":`), readSection(`,"payment":`)
	if !isValid || payment.Transaction == nil || d.remainder != "}" {
		return nil
	}
	return payment
}

// decodePlainElement returns nil unless text has the plain form.
func decodePlainElement(name, text string) *Element {
	d := newPlainDecoder(text)
	if element := d.readElement(name, 0); d.remainder == "" {
		return element
	}
	return nil
}

func (d *plainDecoder) skipPrefix(prefix string) (isFound bool) {
	d.remainder, isFound = strings.CutPrefix(d.remainder, prefix)
	return isFound
}

func (d *plainDecoder) skipByte(expected byte) bool {
	if d.remainder == "" || d.remainder[0] != expected {
		return false
	}
	d.remainder = d.remainder[1:]
	return true
}

func (d *plainDecoder) readString() (_ string, isValid bool) {
	text, hasEscape := d.remainder, false
	for index := 1; index < len(text) && text[0] == '"' && text[index] >= ' '; index++ {
		switch text[index] {
		case '\\':
			hasEscape = true
			index++
		case '"':
			if d.remainder = text[index+1:]; !hasEscape {
				return text[1:index], true
			}
			unquoted, err := jsontext.AppendUnquote(nil, []byte(text[:index+1]))
			return string(unquoted), err == nil
		}
	}
	return "", false
}

func isPlainName(name string) bool {
	for index := range len(name) {
		if character := name[index]; (character|0x20)-'a' >= 26 && (index == 0 || character-'0' >= 10) {
			return false
		}
	}
	return name != ""
}

// readElement returns nil for anything but the plain form.
func (d *plainDecoder) readElement(name string, depth int) *Element {
	if len(d.elements) == cap(d.elements) {
		d.elements = make([]Element, 0, maxPlainMemberCount)
	}
	d.elements = d.elements[:len(d.elements)+1]
	element := &d.elements[len(d.elements)-1]
	var isValid bool
	if element.Name = name; d.skipByte('{') {
		isValid = depth < maxPlainDepth && d.readMembers(element, depth+1)
	} else {
		element.Text, isValid = d.readString()
	}
	if !isValid {
		return nil
	}
	return element
}

func (d *plainDecoder) readMembers(element *Element, depth int) bool {
	keys, children := make([]string, 0, 16), make([]*Element, 0, 16)
	for hasMember := true; hasMember; hasMember = d.skipByte(',') {
		key, isValid := d.readString()
		if !isValid || !d.skipByte(':') || len(keys) == maxPlainMemberCount || slices.Contains(keys, key) {
			return false
		}
		switch keys = append(keys, key); {
		case isPlainName(key):
			children, isValid = d.appendChildren(children, key, depth)
		case key == textKey:
			element.Text, isValid = d.readString()
		case strings.HasPrefix(key, "@") && isPlainName(key[1:]):
			element.Attributes = append(element.Attributes, xml.Attr{Name: xml.Name{Local: key[1:]}})
			element.Attributes[len(element.Attributes)-1].Value, isValid = d.readString()
		default:
			return false
		}
		if !isValid {
			return false
		}
	}
	if len(children) > 0 {
		d.children = append(d.children, children...)
		element.Children = slices.Clip(d.children[len(d.children)-len(children):])
	}
	return d.skipByte('}') && (element.Text == "" || len(children) == 0)
}

// appendChildren reads one element, or an array of at least two.
func (d *plainDecoder) appendChildren(children []*Element, name string, depth int) (_ []*Element, isValid bool) {
	isArray := d.skipByte('[')
	for count := 1; ; count++ {
		child := d.readElement(name, depth)
		if children = append(children, child); child == nil || !isArray {
			return children, child != nil
		} else if !d.skipByte(',') {
			return children, count > 1 && d.skipByte(']')
		}
	}
}

// hasRepeatedChild reports whether two adjacent children have one of names. e may be nil.
func (e *Element) hasRepeatedChild(names ...string) bool {
	for index := 1; e != nil && index < len(e.Children); index++ {
		if name := e.Children[index].Name; name == e.Children[index-1].Name && slices.Contains(names, name) {
			return true
		}
	}
	return false
}
