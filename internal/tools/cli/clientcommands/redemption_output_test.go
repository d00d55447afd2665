package clientcommands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestRedemptionShowsTheAccountOfARemovedMemberAsItsSource(t *testing.T) {
	t.Parallel()
	fields := describeOperation(&client.Operation{Type: "redeem", Debtor: "issuer", Creditor: "removed", CreditAccount: "usd"})
	require.Contains(t, fields, field{"From", "removed/usd"})
	require.NotContains(t, fields, field{"To", "removed/usd"})
}
