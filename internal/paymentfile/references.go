package paymentfile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// Some letters do not survive a conversion to upper case and back, so normalizeReference gives two results for one
// reference. Case folding would change the IDs of the files that release 0.2.0 started or will continue. So the
// IDs stay, and a run adopts the variant under which an earlier run sent. See journal/bug-reference-case-pays-twice.md.

// Limits of the variants of one reference. Their search takes a request per client.MaxIDListLength of them.
const (
	maxVariantCount      = 1 << 12
	maxVariantsSizeBytes = 1 << 20
)

// listCaseVariants returns the results of normalizeReference for the texts that differ from reference only in case.
func listCaseVariants(reference string) ([]string, error) {
	variants, rest := []string{""}, norm.NFKC.String(reference)
	for offset := 0; offset < len(rest); {
		sizeBytes, forms := findLowerCaseForms(rest[offset:])
		if forms == nil {
			offset += sizeBytes
			continue
		}
		if count := len(variants) * len(forms); count > maxVariantCount || count*len(reference) > maxVariantsSizeBytes {
			return nil, newVariantCountError(reference)
		}
		var extended []string
		for _, variant := range variants {
			for _, form := range forms {
				extended = append(extended, variant+rest[:offset]+form)
			}
		}
		variants, rest, offset = extended, rest[offset+sizeBytes:], 0
	}
	for index := range variants {
		variants[index] += rest
	}
	accented, isComplete := listAccentedVariants(normalizeReference(reference))
	if !isComplete {
		return nil, newVariantCountError(reference)
	}
	variants = slices.Concat(variants, accented, listUnaccentedVariants(reference), []string{cases.Upper(language.Und).String(reference)})
	for index, variant := range variants {
		variants[index] = normalizeReference(variant)
	}
	slices.Sort(variants)
	return slices.Compact(variants), nil
}

func newVariantCountError(reference string) error {
	return fmt.Errorf("--reference %.80q has too many spellings in lower case to search for an earlier run. "+
		"If the file may have been sent, use the exact reference of its first run, since a new reference pays it again. "+
		"Use a shorter reference only for a file that was never sent", reference)
}

// findLowerCaseForms returns the size of the first letter or digraph of text, and its forms in lower case if it has several.
func findLowerCaseForms(text string) (sizeBytes int, forms []string) {
	const dottedI = "i\u0307" // The lower case of İ outside Turkish.
	switch first, sizeBytes := utf8.DecodeRuneInString(text); {
	case strings.EqualFold(text[:min(len(text), 3)], "sss"):
		return 3, []string{"sss", "ßs", "sß"}
	case strings.EqualFold(text[:min(len(text), 2)], "ss"):
		return 2, []string{"ss", "ß"}
	case first == 'ß' || first == 'ẞ':
		return sizeBytes, []string{"ss", "ß"}
	case first == 'I' || first == 'ı':
		return sizeBytes, []string{"i", "ı"}
	case first == 'İ':
		return sizeBytes, []string{"i", dottedI}
	case strings.HasPrefix(text, dottedI):
		return len(dottedI), []string{"i", dottedI}
	case first == 'ς' || (unicode.ToLower(first) == 'σ' && !startsWithLetter(text[sizeBytes:])):
		return sizeBytes, []string{"σ", "ς"}
	default:
		return sizeBytes, nil
	}
}

func startsWithLetter(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return unicode.IsLetter(first)
}

// adoptUsedReference replaces an unused reference by its case variant under which a file was started, if there is one.
func (f *File) adoptUsedReference(ctx context.Context, node Node) error {
	variants, sizeErr := listCaseVariants(f.statedReference)
	if len(variants) == 1 && variants[0] == f.options.Reference {
		return nil
	}
	operation, err := f.findOperation(ctx, node, f.deriveID(1, 0))
	if operation != nil {
		return nil
	} else if err = cmp.Or(err, sizeErr); err != nil {
		return err
	}
	ids := make([]string, len(variants))
	for index, variant := range variants {
		ids[index] = f.deriveIDUnder(variant, 1, 0)
	}
	id, err := f.findUsedID(ctx, node, ids)
	if id != "" {
		f.options.Reference = variants[slices.Index(ids, id)]
	}
	return err
}
