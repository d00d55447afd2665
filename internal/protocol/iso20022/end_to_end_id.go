package iso20022

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// FindEndToEndID returns the first EndToEndId that memo states, or "". It runs during commits, on memos that other members have
// written. So it passes once over the bytes before the ID and validates none: a tokenizer takes ten times as long on the worst input.
func FindEndToEndID(memo []byte) string {
	document, err := decompressMemo(memo)
	if err != nil {
		return ""
	}
	_, payment := findMember(document, "payment")
	name, value := findMember(payment, "PmtId", "end_to_end_id") // Format version 1 has the second.
	if name == "PmtId" {
		if _, value = findMember(value, "EndToEndId"); bytes.HasPrefix(value, []byte("{")) {
			_, value = findMember(value, textKey)
		}
	}
	if !bytes.HasPrefix(value, []byte(`"`)) {
		return ""
	}
	text, err := jsontext.AppendUnquote(nil, value[:findStringEnd(value, 0)])
	if err != nil {
		return ""
	}
	return string(text)
}

// findMember returns the name of the first member that has one of names, in the JSON object with which text starts, and the
// remainder of text from that member's value on. Both are empty if there is none.
func findMember(text []byte, names ...string) (name string, remainder []byte) {
	const whiteSpace = " \t\r\n"
	if text = bytes.TrimLeft(text, whiteSpace); !bytes.HasPrefix(text, []byte("{")) {
		return "", nil
	}
	var lastString []byte
	for index, depth := 1, 1; index < len(text) && depth > 0; index++ {
		switch text[index] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case '"':
			lastString = text[index:findStringEnd(text, index)]
			index += len(lastString) - 1
		case ':':
			if depth > 1 || lastString == nil {
				continue
			}
			if nameIndex := slices.IndexFunc(names, func(name string) bool { return isSameName(lastString, name) }); nameIndex >= 0 {
				return names[nameIndex], bytes.TrimLeft(text[index+1:], whiteSpace)
			}
			lastString = nil
		}
	}
	return "", nil
}

// isSameName reports whether the JSON string quoted equals name. Only the escape \u00XX can stand for a character of name.
func isSameName(quoted []byte, name string) bool {
	const escapePrefix, escapeSizeBytes = `\u00`, 6
	quoted = quoted[1:]
	for _, expected := range []byte(name) {
		var decoded [1]byte
		if len(quoted) > 0 && quoted[0] == expected {
			quoted = quoted[1:]
		} else if len(quoted) < escapeSizeBytes || string(quoted[:len(escapePrefix)]) != escapePrefix {
			return false
		} else if _, err := hex.Decode(decoded[:], quoted[len(escapePrefix):escapeSizeBytes]); err != nil || decoded[0] != expected {
			return false
		} else {
			quoted = quoted[escapeSizeBytes:]
		}
	}
	return string(quoted) == `"`
}

// findStringEnd returns the index after the JSON string that starts at startIndex, or the length of text if that string has no end.
func findStringEnd(text []byte, startIndex int) int {
	for index := startIndex + 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			return index + 1
		}
	}
	return len(text)
}
