package paymentfile

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Release 0.1.0 hashed the exact reference into its IDs, so only a look-up of each spelling finds one in another case.
// See journal/bug-first-release-reference-case-pays-twice.md.

const (
	// maxSpelledWordCount bounds the words whose cases are combined, each of which multiplies the spellings.
	maxSpelledWordCount = 4
	// maxSpelledPaymentCount bounds the payments that are looked up under each spelling. Release 0.1.0 sent in file order.
	maxSpelledPaymentCount = 4
)

var spelledWordPattern = regexp.MustCompile(`[\pL\pM]+`)

// listCaseForms returns text in lower case, in upper case, with only its first letter a capital, and with each word capitalized.
// A nil mapping is the default one of Unicode.
func listCaseForms(text string, mapping unicode.SpecialCase) []string {
	capitalizeText := func(text string) string {
		offset := max(0, strings.IndexFunc(text, unicode.IsLetter))
		first, sizeBytes := utf8.DecodeRuneInString(text[offset:])
		return text[:offset] + string(mapping.ToTitle(first)) + strings.ToLowerSpecial(mapping, text[offset+sizeBytes:])
	}
	return []string{strings.ToLowerSpecial(mapping, text), strings.ToUpperSpecial(mapping, text), capitalizeText(text), spelledWordPattern.ReplaceAllStringFunc(text, capitalizeText)}
}

func listDefaultCaseForms(text string) []string { return sortUnique(listCaseForms(text, nil)) }

// listLanguageCaseForms adds to listDefaultCaseForms the forms that the case rules of German, Greek and Turkish give.
func listLanguageCaseForms(text string) []string {
	forms := listDefaultCaseForms(text)
	variants, _ := listCaseVariants(text) // adoptUsedReference refuses a new file with too many.
	for _, variant := range variants {
		forms = append(forms, listDefaultCaseForms(variant)...)
		forms = append(forms, strings.ReplaceAll(strings.ToUpper(variant), "ß", "ẞ"))
	}
	return sortUnique(append(forms, listCaseForms(norm.NFC.String(text), unicode.TurkishCase)...))
}

func sortUnique(texts []string) []string {
	slices.Sort(texts)
	return slices.Compact(texts)
}

// combineWordForms returns text with each combination of the forms of its words, or nil if they exceed maxSpelledWordCount or maxVariantCount.
func combineWordForms(text string, listForms func(word string) []string) []string {
	words := spelledWordPattern.FindAllStringIndex(text, -1)
	if len(words) > maxSpelledWordCount {
		return nil
	}
	combinations := []string{text}
	for _, bounds := range slices.Backward(words) { // A change of case can move the later offsets.
		forms := listForms(text[bounds[0]:bounds[1]])
		if len(combinations)*len(forms) > maxVariantCount {
			return nil
		}
		var extended []string
		for _, combination := range combinations {
			for _, form := range forms {
				extended = append(extended, combination[:bounds[0]]+form+combination[bounds[1]:])
			}
		}
		combinations = extended
	}
	return combinations
}

// listSpellings returns the other common spellings of reference, which is not blank. They have no extra spaces.
func listSpellings(reference string) []string {
	text := strings.Join(strings.Fields(reference), " ")
	spellings := slices.Concat([]string{text}, listLanguageCaseForms(text), combineWordForms(text, listDefaultCaseForms))
	if len(text) <= maxVariantsSizeBytes/maxVariantCount {
		spellings = append(spellings, combineWordForms(text, listLanguageCaseForms)...)
	}
	return slices.DeleteFunc(sortUnique(spellings), func(spelling string) bool { return spelling == reference })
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
