package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNodeThatLacksAMemoKeyReturnsOnlyAnOriginalThatIsNamedByID(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	members[1].Keys.Memo = slices.Concat(protocoltest.NewMember(99).Keys.Memo, members[1].Keys.Memo)
	ledger := apitest.NewLedgerFrom(t, 2, fixture)
	ledger.StartFinalizing()
	r := remittances{Ledger: ledger, t: t, debtor: ledger.Nodes[0].Client, creditor: ledger.Nodes[1].Client}
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")

	const order = "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"
	r.expectReport(r.creditor, formatReturnOf(order), "lacks a memo key")
	r.expectReport(r.creditor, formatReturnOf(order+"<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "ACSC: ACSC/")
	require.Contains(t, encodeJSON(must(r.creditor.SearchTransfers(t.Context(), client.SearchQuery{Reference: "E2E-1"}))), `"lacks_memo_key":true`)
	require.NotContains(t, encodeJSON(must(r.debtor.SearchTransfers(t.Context(), client.SearchQuery{Reference: "E2E-1"}))), "lacks_memo_key")
}
