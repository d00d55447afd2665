package paymentfile

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Release 0.1.0 hashed the exact reference into its IDs, so only a look-up of each spelling finds one in another case.
// See journal/bug-first-release-reference-case-pays-twice.md.

const (
	// maxSpelledWordCount bounds the words whose cases are combined, each of which triples the spellings.
	maxSpelledWordCount = 4
	// maxSpelledPaymentCount bounds the payments that are looked up under each spelling. Release 0.1.0 sent in file order.
	maxSpelledPaymentCount = 4
)

var spelledWordPattern = regexp.MustCompile(`[\pL\pM]+`)

func capitalizeText(text string) string {
	first, sizeBytes := utf8.DecodeRuneInString(text)
	return string(unicode.ToTitle(first)) + strings.ToLower(text[sizeBytes:])
}

// listSpellings returns the other common spellings of reference, which is not blank. They have no extra spaces.
func listSpellings(reference string) []string {
	text := strings.Join(strings.Fields(reference), " ")
	spellings := []string{text, strings.ToLower(text), strings.ToUpper(text), capitalizeText(text), spelledWordPattern.ReplaceAllStringFunc(text, capitalizeText)}
	if words := spelledWordPattern.FindAllStringIndex(text, -1); len(words) <= maxSpelledWordCount {
		combinations := []string{text}
		for _, bounds := range slices.Backward(words) { // A change of case can move the later offsets.
			word := text[bounds[0]:bounds[1]]
			var extended []string
			for _, combination := range combinations {
				for _, form := range []string{strings.ToLower(word), strings.ToUpper(word), capitalizeText(word)} {
					extended = append(extended, combination[:bounds[0]]+form+combination[bounds[1]:])
				}
			}
			combinations = extended
		}
		spellings = append(spellings, combinations...)
	}
	slices.Sort(spellings)
	return slices.DeleteFunc(slices.Compact(spellings), func(spelling string) bool { return spelling == reference })
}

// checkSpelledContentIDs is checkContentID for the first payments at indexes, under the other spellings of the reference.
func (f *File) checkSpelledContentIDs(ctx context.Context, node Node, indexes []int) error {
	var ids []string
	spellings := listSpellings(f.statedReference)
	for _, index := range indexes[:min(len(indexes), maxSpelledPaymentCount)] {
		for _, spelling := range spellings {
			ids = append(ids, f.deriveContentID(index, spelling))
		}
	}
	knownIDs, err := f.filterKnownIDs(ctx, node, slices.Clone(ids))
	if err != nil {
		return err
	}
	return lookUpRange(ctx, 0, len(knownIDs), func(ctx context.Context, knownIndex int) error {
		offset := slices.Index(ids, knownIDs[knownIndex])
		if offset < 0 {
			return nil
		}
		return f.checkContentID(ctx, node, indexes[offset/len(spellings)], spellings[offset%len(spellings)])
	})
}
