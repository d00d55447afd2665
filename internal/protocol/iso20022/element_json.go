package iso20022

import (
	"encoding/xml"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const textKey = "#"

// runKeyPattern matches NAME#NUMBER, the key of a child that is repeated after a child with another name.
var runKeyPattern = regexp.MustCompile(`^([\pL_][\pL\pN_.-]*)#[0-9]+$`)

// keyPattern matches NAME, @NAME and @{NAMESPACE}NAME. Another member writes the keys, and they
// become XML names without escaping.
var keyPattern = regexp.MustCompile(`^(@(?:\{([^{}]+)\})?)?([\pL_][\pL\pN_.-]*)$`)

// checkNameCharacters fails if name, which keyPattern matches, has a letter or digit that XML forbids in a name, such as U+00AA.
func checkNameCharacters(name string) error {
	if utf8.RuneCountInString(name) == len(name) {
		return nil
	}
	if _, err := xml.NewDecoder(strings.NewReader("<" + name + "/>")).RawToken(); err != nil {
		return fmt.Errorf("key %.40q is not an XML name", name)
	}
	return nil
}

// MarshalJSON is MarshalJSONTo for other JSON libraries.
func (e *Element) MarshalJSON() ([]byte, error) { return json.Marshal(e) }

// UnmarshalJSON is UnmarshalJSONFrom for other JSON libraries.
func (e *Element) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, e) }

// MarshalJSONTo writes an element that has only text as a string, and any other as an object in
// document order: "@NAME" for an attribute, "#" for the text, and an array for a repeated child. Repeats that are
// not adjacent have the keys "NAME#2", "NAME#3" and so on.
func (e *Element) MarshalJSONTo(encoder *jsontext.Encoder) error {
	encoded, err := e.appendJSON(nil)
	if err != nil {
		return err
	}
	return encoder.WriteValue(encoded)
}

// jsonWriter keeps the first error.
type jsonWriter struct {
	buffer []byte
	err    error
}

func (e *Element) appendJSON(buffer []byte) ([]byte, error) {
	writer := jsonWriter{buffer: buffer}
	writer.writeElement(e)
	return writer.buffer, writer.err
}

func (w *jsonWriter) writeLiteral(text string) { w.buffer = append(w.buffer, text...) }

// writeString writes text in quotes, and then suffix.
func (w *jsonWriter) writeString(text, suffix string) {
	buffer, err := jsontext.AppendQuote(w.buffer, text)
	if w.buffer = append(buffer, suffix...); err != nil && w.err == nil {
		w.err = err
	}
}

func (w *jsonWriter) writeElement(e *Element) {
	if len(e.Attributes)+len(e.Children) == 0 {
		w.writeString(e.Text, "")
		return
	}
	w.writeLiteral("{")
	keyCounts := map[string]int{}
	for _, attribute := range e.Attributes {
		key := "@" + attribute.Name.Local
		if attribute.Name.Space != "" {
			key = "@{" + attribute.Name.Space + "}" + attribute.Name.Local
		}
		if keyCounts[key]++; keyCounts[key] > 1 && w.err == nil {
			w.err = fmt.Errorf("%s has a duplicate of the attribute %.40q", e.Name, key)
		}
		w.writeString(key, ":")
		w.writeString(attribute.Value, ",")
	}
	if e.Text != "" {
		w.writeString(textKey, ":")
		w.writeString(e.Text, ",")
	}
	for index, child := range e.Children {
		isFirst := index == 0 || e.Children[index-1].Name != child.Name
		isLast := index == len(e.Children)-1 || e.Children[index+1].Name != child.Name
		if isFirst {
			key := child.Name
			if keyCounts[key]++; keyCounts[key] > 1 {
				key += "#" + strconv.Itoa(keyCounts[key])
			}
			w.writeString(key, ":")
		}
		if isFirst && !isLast {
			w.writeLiteral("[")
		}
		if w.writeElement(child); isLast && !isFirst {
			w.writeLiteral("]")
		}
		w.writeLiteral(",")
	}
	w.buffer[len(w.buffer)-1] = '}'
}

// appendJSON appends the result of json.Marshal, which would parse each element again.
func (p *Payment) appendJSON(buffer []byte) ([]byte, error) {
	w := jsonWriter{buffer: strconv.AppendInt(append(buffer, MemoPrefix...), int64(p.FormatVersion), 10)}
	w.writeLiteral(`,"message":`)
	w.writeString(p.Definition, "")
	writeSection := func(prefix string, section *Element) {
		if section != nil {
			w.writeLiteral(prefix)
			w.writeElement(section)
		}
	}
	writeSection(`,"header":`, p.BusinessHeader)
	writeSection(`,"group":`, p.GroupHeader)
	writeSection(`,"payment":`, p.Transaction)
	prefix := `,"supplements":[`
	for _, supplement := range p.Supplements {
		writeSection(prefix, supplement)
		prefix = ","
	}
	if len(p.Supplements) > 0 {
		w.writeLiteral("]")
	}
	return append(w.buffer, '}'), w.err
}

// UnmarshalJSONFrom is the inverse of MarshalJSONTo. It leaves e.Name unchanged.
func (e *Element) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	switch {
	case err != nil:
		return err
	case token.Kind() == '"':
		e.Text = token.String()
		return nil
	case token.Kind() != '{':
		return fmt.Errorf("%s is neither a string nor an object", decoder.StackPointer())
	case decoder.StackDepth() > 2*MaxDepth:
		return fmt.Errorf("the nesting of elements exceeds the maximum depth %d", MaxDepth)
	}
	for decoder.PeekKind() != '}' {
		if err := e.decodeMember(decoder); err != nil {
			return err
		}
	}
	if e.Text != "" && len(e.Children) > 0 {
		return fmt.Errorf("%s has both text and child elements", e.Name)
	}
	_, err = decoder.ReadToken()
	return err
}

func (e *Element) decodeMember(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	key := token.String()
	// keyPattern took half of the time to decode a memo, and nearly every key consists of letters.
	if key != "" && strings.TrimFunc(key, unicode.IsLetter) == "" {
		return e.decodeChildren(decoder, key)
	}
	if parts := runKeyPattern.FindStringSubmatch(key); parts != nil {
		return e.decodeChildren(decoder, parts[1])
	}
	parts := keyPattern.FindStringSubmatch(key)
	if parts == nil && key != textKey {
		return fmt.Errorf("key %.40q is not an XML name", key)
	}
	if parts != nil && !strings.HasPrefix(key, "@") {
		return e.decodeChildren(decoder, key)
	}
	token, err = decoder.ReadToken()
	switch {
	case err != nil:
		return err
	case token.Kind() != '"':
		return fmt.Errorf("%s is not a string", decoder.StackPointer())
	case key == textKey:
		e.Text = token.String()
	default:
		e.Attributes = append(e.Attributes, xml.Attr{Name: xml.Name{Space: parts[2], Local: parts[3]}, Value: token.String()})
		return checkNameCharacters(parts[3])
	}
	return nil
}

func (e *Element) decodeChildren(decoder *jsontext.Decoder, name string) error {
	if err := checkNameCharacters(name); err != nil {
		return err
	}
	decodeChild := func() error {
		child := &Element{Name: name}
		e.Children = append(e.Children, child)
		return child.UnmarshalJSONFrom(decoder)
	}
	if decoder.PeekKind() != '[' {
		return decodeChild()
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		err = decodeChild()
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}
