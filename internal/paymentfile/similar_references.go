package paymentfile

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lindqvist-cooperative/ledger/client"
)

// A new reference makes new payments, so a mistyped one would pay a file again. The ledger has no references, only IDs.
// So a new file looks for its first payment under the first ID of each reference that is one typing error away.
// See journal/bug-two-references-pay-twice.md.

const (
	// similarReferenceWindow is shorter than a month, whose name can be one letter away from the previous one.
	similarReferenceWindow = 14 * 24 * time.Hour
	// maxEditedLength is the length in characters above which a reference is taken to be generated, not typed.
	maxEditedLength     = 64
	referenceSeparators = "-_ ./"
	typedCharacters     = "abcdefghijklmnopqrstuvwxyz0123456789" + referenceSeparators
	// maxCounterDigitCount bounds a number without leading zeros whose length changes within a series.
	maxCounterDigitCount = 3
)

var (
	numberPattern      = regexp.MustCompile(`[0-9]+`)
	separatorPattern   = regexp.MustCompile(`[` + referenceSeparators + `]`)
	counterWordPattern = regexp.MustCompile(`^(\pL{1,2}|[0-9a-f]{1,2}|[ivx]+)$`)
	tokenPattern       = regexp.MustCompile(`[0-9]+|\pL+|.`)
)

// listSimilarReferences returns the texts that differ from the normalized reference by one inserted, deleted, replaced or
// transposed character, or only in all of its separators or leading zeros.
func listSimilarReferences(reference string) []string {
	characters := []rune(reference)
	if len(characters) > maxEditedLength {
		return nil
	}
	similar := []string{separatorPattern.ReplaceAllString(reference, "")}
	for _, separator := range referenceSeparators {
		similar = append(similar, separatorPattern.ReplaceAllString(reference, string(separator)))
	}
	for digitCount := 1; digitCount <= 4; digitCount++ {
		similar = append(similar, numberPattern.ReplaceAllStringFunc(reference, func(number string) string {
			return fmt.Sprintf("%0*s", digitCount, strings.TrimLeft(number, "0"))
		}))
	}
	alphabet := slices.Compact(slices.Sorted(slices.Values(append([]rune(typedCharacters), characters...))))
	for index := range len(characters) + 1 {
		prefix, suffix, rest := string(characters[:index]), string(characters[index:]), string(characters[min(index+1, len(characters)):])
		similar = append(similar, prefix+rest)
		for _, character := range alphabet {
			similar = append(similar, prefix+string(character)+suffix, prefix+string(character)+rest)
		}
		if index+1 < len(characters) {
			similar = append(similar, prefix+string([]rune{characters[index+1], characters[index]})+string(characters[index+2:]))
		}
	}
	slices.Sort(similar)
	return slices.DeleteFunc(slices.Compact(similar), func(text string) bool { return text == reference })
}

// differInCounterWord reports whether two references differ only in one word that is a counter with letters in at least one of them.
func differInCounterWord(first, second string) bool {
	left, right := separatorPattern.Split(first, -1), separatorPattern.Split(second, -1)
	if len(left) != len(right) {
		return false
	}
	for index, word := range left {
		if other := right[index]; word != other {
			return slices.Equal(left[index+1:], right[index+1:]) && counterWordPattern.MatchString(word) && counterWordPattern.MatchString(other) &&
				strings.ContainsFunc(word+other, unicode.IsLetter)
		}
	}
	return false
}

// areInOneSeries reports whether two references differ only in a counter: a counter word, or a number or a single letter, which one may lack.
func areInOneSeries(first, second string) bool {
	if differInCounterWord(first, second) {
		return true
	}
	left, right := tokenPattern.FindAllString(first, -1), tokenPattern.FindAllString(second, -1)
	for len(left) > 0 && len(right) > 0 && left[0] == right[0] {
		left, right = left[1:], right[1:]
	}
	for len(left) > 0 && len(right) > 0 && left[len(left)-1] == right[len(right)-1] {
		left, right = left[:len(left)-1], right[:len(right)-1]
	}
	isNumber := numberPattern.MatchString
	isLetter := func(token string) bool {
		character, sizeBytes := utf8.DecodeRuneInString(token)
		return sizeBytes == len(token) && unicode.IsLetter(character)
	}
	isShortCounter := func(number string) bool {
		return len(number) <= maxCounterDigitCount && (len(number) == 1 || number[0] != '0')
	}
	switch tokens := slices.Concat(left, right); {
	case len(tokens) == 1:
		return isNumber(tokens[0]) || isLetter(tokens[0])
	case len(left) != 1 || len(right) != 1:
		return false
	case isNumber(left[0]) && isNumber(right[0]):
		return len(left[0]) == len(right[0]) || (isShortCounter(left[0]) && isShortCounter(right[0]))
	}
	return isLetter(left[0]) && isLetter(right[0])
}

// findEqualAttempt returns an attempt of the first ordinal under reference that may equal payment, or nil. A tombstone
// stands for the rejection that it hides, and counts if the node does not show that entry.
func (f *File) findEqualAttempt(ctx context.Context, node Node, payment *Payment, reference string) (*client.Operation, error) {
	for rejectionCount := 0; ; rejectionCount++ {
		attempt, err := f.findAttempt(ctx, node, payment, f.deriveIDUnder(reference, 1, rejectionCount))
		if attempt == nil || err != nil {
			return nil, err
		}
		content := attempt
		if isTombstone(attempt) {
			if content, err = f.readHiddenRejection(ctx, node, attempt.ID, *attempt.RetryOf); content == nil {
				return attempt, err
			}
			// An entry lacks a memo that the token may not read.
			content.Memo, content.IsMemoUnreadable = cmp.Or(content.Memo, payment.Transfer.Memo), false
		}
		if f.findChangedField(&payment.Transfer, content) == "" {
			return attempt, nil
		}
		if content.Status != client.StatusRejected {
			return nil, nil
		}
	}
}

func (f *File) isRecent(attempt *client.Operation) bool {
	now := f.network.Reference.Time
	return now.Sub(cmp.Or(attempt.Time, attempt.ExpiresAt, now)) <= similarReferenceWindow
}

// continuesCounter reports whether the reference differs from similarReference only in one number without leading
// zeros, and a recent file has used the preceding number, as run-999 precedes run-1000, which is similar to run-100.
// That file must follow similarAttempt, which is otherwise a mistyped run of this file.
func (f *File) continuesCounter(ctx context.Context, node Node, similarReference string, similarAttempt *client.Operation) (bool, error) {
	reference := f.options.Reference
	for _, bounds := range numberPattern.FindAllStringIndex(reference, -1) {
		prefix, digits, suffix := reference[:bounds[0]], reference[bounds[0]:bounds[1]], reference[bounds[1]:]
		remainder, hasPrefix := strings.CutPrefix(similarReference, prefix)
		similarDigits, hasSuffix := strings.CutSuffix(remainder, suffix)
		counter, err := strconv.ParseUint(digits, 10, 64)
		similarCounter, similarErr := strconv.ParseUint(similarDigits, 10, 64)
		if hasPrefix && hasSuffix && err == nil && similarErr == nil && digits[0] != '0' && similarDigits[0] != '0' && similarCounter < counter {
			previous, err := f.findOperation(ctx, node, f.deriveIDUnder(prefix+strconv.FormatUint(counter-1, 10)+suffix, 1, 0))
			return previous != nil && f.isRecent(previous) && precedesInLedger(similarAttempt, previous), err
		}
	}
	return false, nil
}

func precedesInLedger(first, second *client.Operation) bool {
	firstPosition, secondPosition := cmp.Or(first.Position, first.MarkerPosition), cmp.Or(second.Position, second.MarkerPosition)
	return firstPosition != nil && (secondPosition == nil || *firstPosition < *secondPosition)
}

// checkSimilarReferences fails if the reference is unused, and a recent file under a similar one starts with the same payment.
func (f *File) checkSimilarReferences(ctx context.Context, node Node, history []attempts) error {
	indexes := f.listDerivedIndexes()
	if len(indexes) == 0 || f.options.AllowsSimilarReference || slices.ContainsFunc(indexes, func(index int) bool { return history[index].last != nil }) {
		return nil
	}
	references := listSimilarReferences(f.options.Reference)
	ids := make([]string, len(references))
	for index, reference := range references {
		ids[index] = f.deriveIDUnder(reference, 1, 0)
	}
	knownIDs, err := f.filterKnownIDs(ctx, node, slices.Clone(ids))
	if err != nil {
		return err
	}
	first := &f.Payments[indexes[0]]
	return lookUpRange(ctx, 0, len(knownIDs), func(ctx context.Context, knownIndex int) error {
		index := slices.Index(ids, knownIDs[knownIndex])
		if index < 0 || areInOneSeries(f.options.Reference, references[index]) {
			return nil
		}
		earlier, err := f.findEqualAttempt(ctx, node, first, references[index])
		if earlier == nil || err != nil {
			return err
		}
		if !f.isRecent(earlier) {
			return nil
		}
		if isContinued, err := f.continuesCounter(ctx, node, references[index], earlier); isContinued || err != nil {
			return err
		}
		return fmt.Errorf("--reference %q is new, but a payment equal to %s was sent as %s under the similar reference %q. "+
			"If this is that file, run it with that reference. If it holds new payments, add --allow-similar-reference",
			f.statedReference, f.formatLabel(first.Number), earlier.ID, references[index])
	})
}
