package iso20022

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// The lengths of ClrSysId/Cd, Max34Text and Max140Text, in characters.
const (
	maxClearingSystemCodeLength = 5
	maxAccountIDLength          = 34
	maxLineLength               = 140
)

// newParent returns the nested elements of path around the children that are not nil, or nil if there are none.
func newParent(path string, children ...*Element) *Element {
	children = slices.DeleteFunc(children, func(child *Element) bool { return child == nil })
	if len(children) == 0 {
		return nil
	}
	return nestElement(path, &Element{Children: children})
}

// newText returns the nested elements of path around text, or nil if text is empty.
func newText(path, text string) *Element {
	if text == "" {
		return nil
	}
	return nestElement(path, &Element{Text: text})
}

func nestElement(path string, innermost *Element) *Element {
	name, rest, isNested := strings.Cut(path, "/")
	if isNested {
		return &Element{Name: name, Children: []*Element{nestElement(rest, innermost)}}
	}
	innermost.Name = name
	return innermost
}

// copyElement returns the content of source at path, or nil if source is nil.
func copyElement(path string, source *Element) *Element {
	if source == nil {
		return nil
	}
	return nestElement(path, new(*source))
}

// insertBefore inserts the children that are not nil before the first child with one of names, or at the end.
func (e *Element) insertBefore(names []string, children ...*Element) {
	index := slices.IndexFunc(e.Children, func(child *Element) bool { return slices.Contains(names, child.Name) })
	if index < 0 {
		index = len(e.Children)
	}
	e.Children = slices.DeleteFunc(slices.Insert(e.Children, index, children...), func(child *Element) bool { return child == nil })
}

func newCurrencyAttribute(currency string) xml.Attr {
	return xml.Attr{Name: xml.Name{Local: "Ccy"}, Value: currency}
}

func newAmount(name string, money Money) *Element {
	return &Element{Name: name, Text: money.Amount, Attributes: []xml.Attr{newCurrencyAttribute(money.Currency)}}
}

func newTime(path string, instant time.Time) *Element {
	return newText(path, instant.UTC().Format(time.RFC3339Nano))
}

func (a Agent) buildElement(name string) *Element {
	return a.buildElementWithBIC(name, "BICFI")
}

// buildElementWithBIC is buildElement for a version that has the BIC in the element bicName.
func (a Agent) buildElementWithBIC(name, bicName string) *Element {
	systemPath := "ClrSysId/Cd"
	if utf8.RuneCountInString(a.ClearingSystem) > maxClearingSystemCodeLength {
		systemPath = "ClrSysId/Prtry"
	}
	return newParent(name+"/FinInstnId", newText(bicName, a.BIC),
		newParent("ClrSysMmbId", newText(systemPath, a.ClearingSystem), newText("MmbId", a.ClearingID)), newText("Nm", a.Name))
}

// newLedgerAccount identifies an account whose name exceeds Max34Text by a hash, with the name in Nm.
func newLedgerAccount(path, account, currency string) *Element {
	id, name := account, ""
	if len(account) > maxAccountIDLength {
		hash := sha256.Sum256([]byte(account))
		id, name = hex.EncodeToString(hash[:maxAccountIDLength/2]), account
	}
	return newParent(path, newText("Id/Othr/Id", id), newText("Ccy", currency), newText("Nm", name))
}

// newUETR returns nil for an id that is not a version 4 UUID, which the schemas require.
func newUETR(id string) *Element { return newText("UETR", uetrPattern.FindString(id)) }

// FormatClearingReference returns a ledger ID as a ClrSysRef. With hyphens it would exceed Max35Text.
func FormatClearingReference(id string) string { return strings.ReplaceAll(id, "-", "") }

func newRemittance(text string) *Element {
	return newParent("RmtInf", newTextLines("Ustrd", text, maxLineLength)...)
}

// newTextLines splits text into elements of at most maxLength characters.
func newTextLines(name, text string, maxLength int) (lines []*Element) {
	for characters := range slices.Chunk([]rune(text), maxLength) {
		lines = append(lines, newText(name, string(characters)))
	}
	return lines
}
