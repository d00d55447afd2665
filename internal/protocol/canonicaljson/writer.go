// Package canonicaljson writes the JSON that is hashed or signed. Its callers list their fields by hand,
// so neither a new struct field nor another JSON library changes a hash or the validity of an action.
package canonicaljson

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Writer appends compact JSON to a buffer.
type Writer struct {
	// Version is the protocol version whose fields are written. A field of a later version than 1 is
	// written only if Version has it and its value is not zero.
	Version uint32
	buffer  []byte
}

// Object is a value with a canonical encoding.
type Object interface {
	// WriteFields writes the fields in their canonical order.
	WriteFields(*Writer)
}

// Encode returns object with the fields of the protocol version.
func Encode(object Object, version uint32) []byte {
	writer := Writer{Version: version}
	writer.WriteObject(object)
	return writer.buffer
}

// StartField writes the name of a field. The next call writes its value.
func (w *Writer) StartField(name string) *Writer {
	if w.buffer[len(w.buffer)-1] != '{' {
		w.buffer = append(w.buffer, ',')
	}
	w.WriteString(name)
	w.buffer = append(w.buffer, ':')
	return w
}

// WriteObject writes a nested object.
func (w *Writer) WriteObject(object Object) {
	w.buffer = append(w.buffer, '{')
	object.WriteFields(w)
	w.buffer = append(w.buffer, '}')
}

// WriteInt writes a decimal number.
func (w *Writer) WriteInt(value int64) { w.buffer = strconv.AppendInt(w.buffer, value, 10) }

// WriteBool writes true or false.
func (w *Writer) WriteBool(value bool) { w.buffer = strconv.AppendBool(w.buffer, value) }

// WriteHex writes a key or hash as a string of lower-case hexadecimal digits.
func (w *Writer) WriteHex(value [32]byte) {
	w.buffer = append(hex.AppendEncode(append(w.buffer, '"'), value[:]), '"')
}

// WriteString writes text with the escapes of protocol version 1.
func (w *Writer) WriteString(text string) {
	const escapedCharacters, escapeLetters = "\"\\\b\f\n\r\t", `"\bfnrt`
	w.buffer = append(w.buffer, '"')
	for len(text) > 0 {
		character, sizeBytes := utf8.DecodeRuneInString(text)
		text = text[sizeBytes:]
		isInvalid := character == utf8.RuneError && sizeBytes == 1
		switch escapeIndex := strings.IndexRune(escapedCharacters, character); {
		case escapeIndex >= 0:
			w.buffer = append(w.buffer, '\\', escapeLetters[escapeIndex])
		case character < ' ' || isInvalid || strings.ContainsRune("<>&\u2028\u2029", character):
			w.buffer = fmt.Appendf(w.buffer, `\u%04x`, character)
		default:
			w.buffer = utf8.AppendRune(w.buffer, character)
		}
	}
	w.buffer = append(w.buffer, '"')
}

// WriteList writes an array, or null for a nil list.
func WriteList[T any](w *Writer, items []T, writeItem func(*Writer, T)) {
	if items == nil {
		w.buffer = append(w.buffer, "null"...)
		return
	}
	w.buffer = append(w.buffer, '[')
	for index, item := range items {
		if index > 0 {
			w.buffer = append(w.buffer, ',')
		}
		writeItem(w, item)
	}
	w.buffer = append(w.buffer, ']')
}

// WriteOptionalList writes the field name with an array, unless items is empty.
func WriteOptionalList[T any](w *Writer, name string, items []T, writeItem func(*Writer, T)) {
	if len(items) > 0 {
		WriteList(w.StartField(name), items, writeItem)
	}
}

// WriteItem is Writer.WriteObject for the items of a list.
func WriteItem[T Object](w *Writer, item T) { w.WriteObject(item) }

// WriteOptionalString writes the field name, unless text is empty.
func (w *Writer) WriteOptionalString(name, text string) {
	if text != "" {
		w.StartField(name).WriteString(text)
	}
}

// WriteOptionalHex writes the field name, unless value is zero.
func (w *Writer) WriteOptionalHex(name string, value [32]byte) {
	if value != [32]byte{} {
		w.StartField(name).WriteHex(value)
	}
}
