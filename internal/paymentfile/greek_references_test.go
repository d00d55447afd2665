package paymentfile

import (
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
