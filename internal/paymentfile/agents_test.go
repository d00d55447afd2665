package paymentfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

func TestBICAndClearingIDMustAgree(t *testing.T) {
	for agent, isValid := range map[iso20022.Agent]bool{
		{BIC: "LAACBRL0", ClearingSystem: "GBDSC", ClearingID: "123456"}: true,
		{BIC: "LAACBRL0", ClearingID: "123456"}:                          true,
		{BIC: "LAACBRL0", ClearingSystem: "USABA", ClearingID: "9"}:      true,
		{BIC: "LAACBRL0", ClearingSystem: "GBDSC", ClearingID: "654321"}: false,
		{BIC: "LAABUSL0", ClearingID: "78"}:                              false,
		{BIC: "LAAASEL0", ClearingID: "123456"}:                          false,
	} {
		member, err := newDirectory(testNetwork).findAgent("CdtrAgt", agent)
		require.Equal(t, isValid, member != nil && err == nil, "%+v: %v", agent, err)
	}
}

func TestClearingIDWithoutSystemOrNumberIsAMemberID(t *testing.T) {
	for _, clearingID := range []string{"USABA:", ":1"} {
		require.Equal(t, iso20022.Agent{ClearingID: clearingID}, DescribeAgent("", "", clearingID))
	}
}
