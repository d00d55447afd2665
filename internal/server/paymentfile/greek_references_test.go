package paymentfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGreekReferenceCanMixAccentedAndUnaccentedWords(t *testing.T) {
	for original, stated := range map[string]string{
		"Ενοίκιο για τον μήνα": "ΕΝΟΙΚΙΟ ΓΙΑ ΤΟΝ ΜΗΝΑ",
		"Εισφορές ΕΦΚΑ":        "ΕΙΣΦΟΡΕΣ ΕΦΚΑ",
		"ΜΙΣΘΟΣ Μαΐου":         "μισθός μαΐου",
		"γιος ή κόρη":          "ΓΙΟΣ Η ΚΟΡΗ",
	} {
		variants, err := listCaseVariants(stated)
		require.NoError(t, err)
		require.Contains(t, variants, normalizeReference(original))
	}
}

func TestFiveLongGreekWordsInCapitalsAreWithinTheVariantLimit(t *testing.T) {
	variants, err := listCaseVariants("ΜΙΣΘΟΔΟΣΙΑ ΠΡΟΣΩΠΙΚΟΥ ΚΑΤΑΣΤΗΜΑΤΟΣ ΘΕΣΣΑΛΟΝΙΚΗΣ ΙΑΝΟΥΑΡΙΟΥ")
	require.NoError(t, err)
	require.Contains(t, variants, "μισθοδοσία προσωπικού καταστήματος θεσσαλονίκης ιανουαρίου")
}

func TestRefusalOfSixLongGreekWordsWarnsOfASecondPayment(t *testing.T) {
	_, err := listCaseVariants("ΜΙΣΘΟΔΟΣΙΑΣ ΠΡΟΣΩΠΙΚΟΥ ΚΑΤΑΣΤΗΜΑΤΟΣ ΘΕΣΣΑΛΟΝΙΚΗΣ ΙΑΝΟΥΑΡΙΟΥ ΕΤΑΙΡΕΙΑΣ")
	require.ErrorContains(t, err, "use the exact reference of its first run, since a new reference pays it again")
}

func TestHasManyVariantsCountsCasesAndAccents(t *testing.T) {
	for reference, expected := range map[string]bool{
		"": false, "PAYROLL APRIL 2030": false, "ΜΙΣΘΟΔΟΣΙΑ ΙΑΝΟΥΑΡΙΟΥ": false, strings.Repeat("I", 8): false,
		strings.Repeat("I", 9): true, strings.Repeat("I", 100): true, strings.Repeat("ΜΙΣΘΟΔΟΣΙΑ ", 5): true,
	} {
		require.Equal(t, expected, HasManyVariants(reference), reference)
	}
}
