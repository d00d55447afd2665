package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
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
)

const (
	messageElement     = "FIToFICstmrCdtTrf"
	transactionElement = "CdtTrfTxInf"
)

var definitionPattern = regexp.MustCompile(`pacs\.008\.\d{3}\.\d{2}`)

// IsXML reports whether data starts with a tag, after any byte order mark and white space.
func IsXML(data []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(data, "\xef\xbb\xbf\xff\xfe\x00 \t\r\n"), []byte("<"))
}

// Parse reads the one pacs.008 message in data, whatever its version, prefixes and envelope. It
// does not check the totals. An error is an *Error.
func Parse(data []byte) (*Message, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, NewError("FF01", "decode text: %v", err)
	}
	p := parser{source: &tokenSource{text: text}, isDecoded: !bytes.Equal(text, data)}
	p.decoder = xml.NewDecoder(p.source)
	p.decoder.CharsetReader = p.decodeCharset
	if err := p.readTokens(); err != nil {
		return nil, NewError("FF01", "%v", err)
	}
	if p.message == nil {
		return nil, NewError("FF01", "the file has no %s element, so it is not a pacs.008 message", messageElement)
	}
	p.message.Definition = cmp.Or(p.message.Definition, p.headerDefinition, "pacs.008")
	if err := p.message.checkFields(); err != nil {
		return nil, err
	}
	return p.message, nil
}

// tokenSource stops the decoder within one oversized token, which it would otherwise buffer whole.
type tokenSource struct {
	text                []byte
	offset, tokenOffset int
}

// ReadByte implements io.ByteReader, so that the decoder does not read ahead.
func (s *tokenSource) ReadByte() (byte, error) {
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

type parser struct {
	source           *tokenSource
	decoder          *xml.Decoder
	isDecoded        bool // Whether source is known to be UTF-8.
	message          *Message
	headerDefinition string
	// path holds the local names of the open elements, each after a slash, and pathOffsets the
	// index of each slash.
	path        []byte
	pathOffsets []int
	// messageDepth is the depth of the message element while it is open, and otherwise 0.
	messageDepth int
	text         []byte // Of the innermost element.
	hasChild     bool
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
			err = p.openElement(token)
		case xml.CharData:
			p.text = append(p.text, token...)
		case xml.EndElement:
			err = p.closeElement(token)
		case xml.Directive:
			err = errors.New("ISO 20022 allows no DOCTYPE or entity declaration")
		}
		if err != nil {
			lineNumber, _ := p.decoder.InputPos()
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func (p *parser) openElement(element xml.StartElement) error {
	p.pathOffsets = append(p.pathOffsets, len(p.path))
	p.path, p.text, p.hasChild = append(append(p.path, '/'), element.Name.Local...), p.text[:0], false
	switch depth := len(p.pathOffsets); {
	case depth > MaxDepth:
		return fmt.Errorf("the nesting of elements exceeds the maximum depth %d", MaxDepth)
	case p.messageDepth == 0 && element.Name.Local == messageElement && p.message != nil:
		return fmt.Errorf("a second %s starts here; save each message in its own file", messageElement)
	case p.messageDepth == 0 && element.Name.Local == messageElement:
		p.message, p.messageDepth = &Message{}, depth
	case p.messageDepth == 0 && element.Name.Local == transactionElement:
		return fmt.Errorf("%s is outside a %s element, so it is not part of a pacs.008 message", transactionElement, messageElement)
	case p.messageDepth > 0 && depth == p.messageDepth+1:
		return p.openSection(element.Name)
	}
	for _, attribute := range element.Attr {
		if attribute.Name.Local == "Ccy" {
			if err := p.storeValue("/@Ccy", []byte(attribute.Value)); err != nil {
				return err
			}
		}
	}
	return nil
}

// openSection opens a child of the message element.
func (p *parser) openSection(name xml.Name) error {
	if name.Local == "GrpHdr" {
		p.message.Definition = definitionPattern.FindString(name.Space)
	}
	if name.Local != transactionElement {
		return nil
	}
	if len(p.message.Transactions) == MaxTransactionCount {
		return fmt.Errorf("the message exceeds the maximum of %d transactions", MaxTransactionCount)
	}
	p.message.Transactions = append(p.message.Transactions, Transaction{})
	return nil
}

func (p *parser) closeElement(element xml.EndElement) (err error) {
	depth := len(p.pathOffsets)
	switch {
	case depth == p.messageDepth:
		p.messageDepth = 0
	case p.messageDepth == 0 && element.Name.Local == "MsgDefIdr" && p.headerDefinition == "":
		p.headerDefinition = string(definitionPattern.Find(p.text))
	case !p.hasChild:
		err = p.storeValue("", p.text)
	}
	p.path, p.pathOffsets, p.hasChild = p.path[:p.pathOffsets[depth-1]], p.pathOffsets[:depth-1], true
	return err
}

// storeValue stores the value at the current path plus suffix. Paths are matched whole, so that
// supplementary data cannot be mistaken for the message.
func (p *parser) storeValue(suffix string, value []byte) error {
	if value = bytes.TrimSpace(value); p.messageDepth == 0 || len(p.pathOffsets) <= p.messageDepth || len(value) == 0 {
		return nil
	}
	path := string(p.path[p.pathOffsets[p.messageDepth]+1:]) + suffix
	var field *string
	switch section, sectionPath, _ := strings.Cut(path, "/"); section {
	case "GrpHdr":
		field = p.message.getHeaderField(sectionPath)
	case transactionElement:
		child, childPath, _ := strings.Cut(sectionPath, "/")
		field = p.message.Transactions[len(p.message.Transactions)-1].getField(child, childPath)
	}
	if field == nil {
		return nil
	}
	if *field != "" {
		return fmt.Errorf("%s has two values, %.40q and %.40q", path, *field, value)
	}
	*field = string(value)
	return nil
}
