package paymentfile

import (
	"regexp"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// Greek drops its accents in capitals, and marks a vowel with a diaeresis if the dropped accent had kept it out of a digraph.

const (
	combiningAcute, combiningDiaeresis = "\u0301", "\u0308"
	// accentedSyllableCount is how far from the end of a word its one accent can be.
	accentedSyllableCount = 3
	// Limits of listAccentedVariants, which allow six words with five forms each.
	maxAccentedVariantCount, maxAccentedVariantsSizeBytes = 1 << 14, 1 << 22
)

var (
	greekWordPattern     = regexp.MustCompile(`\p{Greek}+`)
	brokenDigraphPattern = regexp.MustCompile(`([αεο])` + combiningAcute + `([ιυ])`)
	greekAccentPattern   = regexp.MustCompile(`(\p{Greek}` + combiningDiaeresis + `?)` + combiningAcute)
	// greekVowelPattern matches the vowel of a syllable, of which the last letter takes the accent.
	greekVowelPattern = regexp.MustCompile(`[αεου]ι|[αεηο]υ|[αεηιουωϊϋ]`)

	accentedMonosyllables = map[string]string{"η": "ή", "που": "πού", "πως": "πώς"}
)

// listUnaccentedVariants returns reference in Greek capitals, with and without those diaereses.
func listUnaccentedVariants(reference string) []string {
	separated := brokenDigraphPattern.ReplaceAllString(norm.NFD.String(normalizeReference(reference)), "$1$2"+combiningDiaeresis)
	return []string{cases.Upper(language.Greek).String(reference), strings.ToUpper(greekAccentPattern.ReplaceAllString(separated, "$1"))}
}

// listAccentedForms returns the words in lower case that have the normalized word as their form in capitals, except word itself.
func listAccentedForms(word string) (forms []string) {
	vowels := greekVowelPattern.FindAllStringIndex(word, -1)
	if len(vowels) < 2 || strings.Contains(norm.NFD.String(word), combiningAcute) {
		return nil
	}
	// An ι before another vowel may be no syllable of its own, as in τέλειωσα.
	skippedCount := max(0, len(vowels)-accentedSyllableCount-strings.Count(word, "ι"))
	for _, vowel := range vowels[skippedCount:] {
		head, tail := word[:vowel[1]]+combiningAcute, word[vowel[1]:]
		if strings.HasPrefix(tail, "ϊ") || strings.HasPrefix(tail, "ϋ") {
			tail = strings.Replace(norm.NFD.String(tail), combiningDiaeresis, "", 1)
		}
		forms = append(forms, norm.NFC.String(head+tail))
	}
	return forms
}

// listGreekWordForms returns the normalized word with its final sigma and each possible accent. It also has forms
// without an accent, as an acronym, a word in capitals or a monosyllable such as για has among accented words.
func listGreekWordForms(word string) []string {
	if stem, hasSigma := strings.CutSuffix(word, "σ"); hasSigma {
		word = stem + "ς"
	}
	forms := append(listAccentedForms(word), word)
	if accented, hasAccent := accentedMonosyllables[word]; hasAccent {
		forms = append(forms, accented)
	}
	for _, capitals := range listUnaccentedVariants(word) {
		forms = append(forms, normalizeReference(capitals))
	}
	return sortUnique(forms)
}

// listAccentedVariants returns the normalized reference with each combination of the forms of its Greek words.
// It returns false if there are over maxAccentedVariantCount.
func listAccentedVariants(reference string) (variants []string, isComplete bool) {
	variants = []string{""}
	offset := 0
	for _, bounds := range greekWordPattern.FindAllStringIndex(reference, -1) {
		forms := listGreekWordForms(reference[bounds[0]:bounds[1]])
		if count := len(variants) * len(forms); count > maxAccentedVariantCount || (count > 1 && count*len(reference) > maxAccentedVariantsSizeBytes) {
			return nil, false
		}
		var extended []string
		for _, variant := range variants {
			for _, form := range forms {
				extended = append(extended, variant+reference[offset:bounds[0]]+form)
			}
		}
		variants, offset = extended, bounds[1]
	}
	for index := range variants {
		variants[index] += reference[offset:]
	}
	return variants, true
}
