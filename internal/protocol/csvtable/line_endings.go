package csvtable

import (
	"bytes"
	"strings"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// A file that release 0.4.0 accepts must keep its cells, because a paid row with another memo can pay again. Each rule
// here is that release's, or applies only to text that it refuses. See journal/bugs/title-quote-changes-released-memo.md.

// maxCarriageReturnCount bounds the carriage returns that form one line ending with a following line feed.
const maxCarriageReturnCount = 16

// locateHeader returns the header in start, the start of a file, the transformer under which the file has it, and
// the offset of the first row in the transformed file.
func locateHeader(start []byte, columns []Column) (found header, transformer transform.Transformer, rowOffset int, err error) {
	released := transform.Transformer(transform.Nop)
	if !bytes.Contains(start, []byte("\n")) || bytes.Count(start, []byte("\r")) > 2*bytes.Count(start, []byte("\n")) {
		isCarriageReturn := runes.Predicate(func(character rune) bool { return character == '\r' })
		released = runes.If(isCarriageReturn, runes.Map(func(rune) rune { return '\n' }), nil)
	}
	for _, transformer = range []transform.Transformer{released, &lineEndingNormalizer{}} {
		text, _, _ := transform.String(transformer, string(start)) // No transformer here has an error of its own.
		lines := strings.SplitAfterN(text, "\n", maxHeaderRowNumber+1)
		if found, err = findHeader(lines[:min(len(lines), maxHeaderRowNumber)], columns); err == nil {
			return found, transformer, len(strings.Join(lines[:found.rowNumber], "")), nil
		}
	}
	return found, nil, 0, err
}

// lineEndingNormalizer is a transform.Transformer that makes each line ending one line feed.
type lineEndingNormalizer struct {
	// requiresClosingQuote limits it to the carriage returns between a closing quote and a line feed, of which
	// encoding/csv refuses more than one. The text must then start with a row.
	requiresClosingQuote bool
	isQuoted             bool
	previousCharacter    byte
}

func (n *lineEndingNormalizer) Reset() { n.isQuoted, n.previousCharacter = false, 0 }

func (n *lineEndingNormalizer) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, _ error) {
	for ; readCount < len(source); readCount++ {
		character := source[readCount]
		if character == '\r' && (!n.requiresClosingQuote || (n.previousCharacter == '"' && !n.isQuoted)) {
			lookahead := source[readCount:min(len(source), readCount+maxCarriageReturnCount+1)]
			switch rest := bytes.TrimLeft(lookahead, "\r"); {
			case len(rest) == 0 && len(lookahead) <= maxCarriageReturnCount && !isAtEOF:
				return writtenCount, readCount, transform.ErrShortSrc
			case len(rest) > 0 && rest[0] == '\n':
				continue
			case !n.requiresClosingQuote:
				character = '\n'
			}
		}
		if writtenCount == len(destination) {
			return writtenCount, readCount, transform.ErrShortDst
		}
		destination[writtenCount] = character
		writtenCount++
		n.isQuoted, n.previousCharacter = n.isQuoted != (character == '"'), character
	}
	return writtenCount, readCount, nil
}
