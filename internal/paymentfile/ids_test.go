package paymentfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReferenceIsFoldedInEveryLanguage(t *testing.T) {
	for expected, references := range map[string][]string{
		"kasim maaş":      {"Kasım  maaş", "KASIM MAAŞ"},
		"izmir":           {"İzmir", "i\u0307zmir", "IZMIR"},
		"strassburg":      {"Straßburg", "STRASSBURG", "STRAẞBURG"},
		"δωρο μαιου":      {"δώρο Μαΐου", "ΔΩΡΟ ΜΑΪΟΥ"},
		"αυγουστοσ":       {"Αύγουστος", "ΑΥΓΟΥΣΤΟΣ"},
		"bonus-mára":      {"Bonus-Mára", "BONUS-MA\u0301RA"},
		"payroll-2030-01": {"Payroll-2030-01"},
	} {
		for _, reference := range references {
			require.Equal(t, expected, foldReference(reference))
		}
	}
}

func TestLookupCountDoesNotDependOnTheSpellingsOfAReference(t *testing.T) {
	node := &nodeWithOperations{}
	_, err := loadReference(t.Context(), attemptReader{node, testNetwork}, "ΜΙΣΘΟΔΟΣΙΑ ΠΡΟΣΩΠΙΚΟΥ ΚΑΤΑΣΤΗΜΑΤΟΣ ΘΕΣΣΑΛΟΝΙΚΗΣ ΙΑΝΟΥΑΡΙΟΥ ΕΠΙΔΟΜΑΤΑ", 1)
	require.NoError(t, err)
	require.LessOrEqual(t, node.lookupCount.Load(), int64(2*leadingRowCount+1))
}
