package csvtable

import (
	"bytes"

	"golang.org/x/text/transform"
)

// maxCarriageReturnCount bounds the carriage returns that form one line ending with a following line feed.
const maxCarriageReturnCount = 16

// lineEndingNormalizer is a transform.Transformer that makes each line ending one line feed.
type lineEndingNormalizer struct {
	// loneCarriageReturn replaces a carriage return that no line feed follows.
	loneCarriageReturn byte
	// quotedCarriageReturn replaces a carriage return in a quoted cell if preservesQuotedText is set.
	quotedCarriageReturn byte
	// preservesQuotedText keeps the carriage returns in a quoted cell, which release 0.4.0 has sent as a part of a memo.
	preservesQuotedText bool
	isQuoted            bool
}

// newLineEndingNormalizer lets a lone carriage return end a line if start, the start of the file, has
// one at the end of its first line or of most lines. Otherwise that character is a part of a cell.
func newLineEndingNormalizer(start []byte) *lineEndingNormalizer {
	normalizer := &lineEndingNormalizer{loneCarriageReturn: '\r', quotedCarriageReturn: '\r'}
	// Release 0.4.0 counts the carriage returns of CR LF too, and the memos that it has sent depend on the result.
	hasManyCarriageReturns := bytes.Count(start, []byte("\r")) > 2*bytes.Count(start, []byte("\n"))
	start, _, _ = transform.Bytes(normalizer, start) // Transform has no error of its own.
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	if bytes.Contains(firstLine, []byte("\r")) || hasManyCarriageReturns {
		normalizer.loneCarriageReturn = '\n'
	}
	if hasManyCarriageReturns {
		normalizer.quotedCarriageReturn = '\n'
	}
	normalizer.preservesQuotedText = true
	return normalizer
}

func (n *lineEndingNormalizer) Reset() { n.isQuoted = false }

func (n *lineEndingNormalizer) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, _ error) {
	for ; readCount < len(source); readCount++ {
		character := source[readCount]
		if character == '\r' && n.isQuoted && n.preservesQuotedText {
			character = n.quotedCarriageReturn
		} else if character == '\r' {
			lookahead := source[readCount:min(len(source), readCount+maxCarriageReturnCount+1)]
			rest := bytes.TrimLeft(lookahead, "\r")
			if len(rest) == 0 && len(lookahead) <= maxCarriageReturnCount && !isAtEOF {
				return writtenCount, readCount, transform.ErrShortSrc
			} else if len(rest) > 0 && rest[0] == '\n' {
				continue
			}
			character = n.loneCarriageReturn
		}
		if writtenCount == len(destination) {
			return writtenCount, readCount, transform.ErrShortDst
		}
		destination[writtenCount] = character
		writtenCount++
		n.isQuoted = n.isQuoted != (character == '"')
	}
	return writtenCount, readCount, nil
}
