package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRetryIsFoundAndBookedUnderItsUETR(t *testing.T) {
	t.Parallel()
	r, ctx, uetr := newMessageLedger(t), t.Context(), apitest.FormatUETR(1)
	r.expectReport(r.debtor, apitest.FormatTransferMessage(strings.Replace(apitest.FormatCreditTransfer(1), "10.00", "1000001.00", 1)), "RJCT: RJCT/AM04")
	funding := newRemittance()
	funding.Creditor = remitter
	must(r.creditor.SubmitTransfer(ctx, funding, wait))
	rejected := must(r.debtor.GetTransfer(ctx, remitter, uetr, client.Options{}))
	retry := newRemittance()
	retry.ID, retry.Amount, retry.Memo = rejected.RetryID, rejected.Amount, rejected.Memo
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(ctx, retry, wait))
	for _, party := range r.Nodes[:2] {
		require.Equal(t, []string{"final", "rejected"}, listStatuses(party, "/v1/transfers/search?reference="+uetr))
		for _, path := range []string{"/v1/transfers/" + remitter + "/" + retry.ID + "?format=pacs.008", "/v1/accounts/" + party.Member + "/usd/statement?format=camt.053"} {
			require.Contains(t, string(sendRequest(party, "GET", path, "").body), "<UETR>"+uetr+"</UETR>", path)
		}
	}
}

func TestSearchByIDFindsRetriesWithoutAUETR(t *testing.T) {
	s, first := newIDScenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.commitOperation(first)
	misdirected := first
	misdirected.ID, misdirected.Creditor = protocol.DeriveRetryID(first.ID), archiveMember
	s.commitOperation(misdirected)
	paid, path := first, "/v1/transfers/search?reference="+first.ID.String()
	paid.ID, paid.Amount = protocol.DeriveRetryID(misdirected.ID), 500
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(paid))
	require.Equal(t, []string{"pending", "rejected", "rejected"}, listStatuses(s.debtor, path))
	s.finalizeUntilLookup("200 final", paid, s.debtor)
	s.PassDuplicateWindow()
	s.PruneHistory(s.creditor)
	for _, limit := range []string{"&limit=1", "&limit=10"} {
		require.Equal(t, []string{"final", "rejected", "rejected"}, listStatuses(s.debtor, path+limit))
		require.Equal(t, []string{"final", "rejected"}, listStatuses(s.creditor, path+limit))
	}
}
