package paymentfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContentIDIsFoundUnderAReferenceInAnotherCase(t *testing.T) {
	for _, references := range []struct{ original, stated string }{
		{"january", "January"}, {"January", "JANUARY"}, {"JANUARY", "january"}, {"Lön januari", " lön  JANUARI "},
		{"SEPA-Payroll-jan-2030", "sepa-payroll-Jan-2030"}, {"Rent for the month of may", "RENT FOR THE MONTH OF MAY"}, {"A-B-C-D-E", "a-b-c-d-e"},
		{"μισθός", "ΜΙΣΘΟΣ"}, {"φορος", "ΦΟΡΟΣ"}, {"ΙΑΝΟΥΑΡΙΟΣ", "Ιανουάριος"}, {"ΜΑΪΟΣ", "Μάιος"}, {"ΕΞΟΔΑ Μαΐου", "έξοδα ΜΑΪΟΥ"}, {"Μισθός", "ΜΙΣΘΌΣ"},
		{"Ενοίκιο για τον μήνα μάρτιο", "ΕΝΟΙΚΙΟ ΓΙΑ ΤΟΝ ΜΗΝΑ ΜΑΡΤΙΟ"}, {"2030 Rent for the month of may", "2030 rent for the month of may"},
		{"Straße", "STRASSE"}, {"BUSSGELD mai", "Bußgeld Mai"}, {"GRÖẞE", "größe"}, {"GRÖßE", "GRÖSSE"},
		{"Kasım", "KASIM"}, {"NİSAN", "nisan"}, {"İzmir KİRASI", "izmir kirası"}, {"kirası", "KİRASI"},
	} {
		for _, text := range []string{csvHeader + plainRow, readMessage(t)} {
			file, invalid := parseFile([]byte(text), testNetwork, Options{Reference: references.stated}, nil)
			require.Nil(t, invalid)
			loadHistory := func(paidIDs ...string) error {
				_, err := file.loadHistory(t.Context(), nodeWithNetworkAndPayments{nodeWithPayments{paidIDs: paidIDs}})
				return err
			}
			index := file.listDerivedIndexes()[0]
			contentID := file.deriveContentID(index, references.original)
			require.ErrorContains(t, loadHistory(contentID), "release 0.1.0 sent a payment equal to", references)
			require.NoError(t, loadHistory(file.deriveContentID(index, "february")), references)
			require.NoError(t, loadHistory(contentID, file.deriveID(1, 0)), "a started file must continue")
		}
	}
}
