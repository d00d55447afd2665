package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNoRowFollowsOneWhoseDuplicateCheckMeetsAGap(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	primary, secondary, first := ledger.Nodes[0], ledger.Nodes[1], newFileRow("a")
	ledger.StopNode(secondary)
	must(primary.Client.SubmitTransfer(t.Context(), first, client.Options{}))
	finalizeOperation(t, ledger, primary, first.ID)
	ledger.StartFromSnapshot(secondary)
	results, _ := secondary.Client.SubmitOrderedTransfers(t.Context(), []client.TransferRequest{newRowRequest("1"), newFileRow("b"), newRowRequest("2")}, client.Options{})
	require.Nil(t, results[0].Error)
	for _, result := range results[1:] {
		require.NotNil(t, result.Error)
		require.Equal(t, http.StatusServiceUnavailable, result.Error.Status)
	}
}

func TestOriginalAmountOfARecallExcludesPaidAndRejectedTransfers(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatEditedTransfer(2, "E2E-2", "E2E-1", "10.00", "20.00"), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatEditedTransfer(3, "E2E-3", "E2E-1", "10.00", "2000000"), "RJCT: RJCT/AM04")
	r.expectReport(r.debtor, apitest.FormatRecallMessage(1), "more than one transfer")
	const amount = `<OrgnlIntrBkSttlmAmt Ccy="USD">10</OrgnlIntrBkSttlmAmt>`
	r.expectReport(r.debtor, strings.Replace(apitest.FormatRecallMessage(1), "<CxlRsnInf>", amount+"<CxlRsnInf>", 1), "RCVD")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"+amount), "ACSC: ACSC/")
	require.Equal(t, "1.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestKnownIssueGovernanceActionOfAReplacedKeyExpiresWithoutAnEntry(t *testing.T) {
	s := newIDScenario(t)
	buildUpdate := func(update *governance.Update) protocol.Operation {
		expiresAtMs := s.GetTime().Add(time.Minute).UnixMilli()
		return governance.Action{Type: governance.ActionUpdate, Update: update}.BuildOperation(debtorMember, uuid.New(), expiresAtMs)
	}
	action := buildUpdate(&governance.Update{Address: "127.0.0.1:27999"})
	require.Nil(t, s.submitBatch(s.debtor, action).Error)
	s.DelayBatches(1)
	nextKey := protocoltest.GetSigner(9, "administration")
	replacement := &governance.Update{AdministrationKey: nextKey.GetPublicKey()}
	replacement.AddProofs(s.GetNetwork().GenesisHash, s.debtor.Member, nextKey)
	require.Equal(t, protocol.OutcomeApplied, s.commitOperation(buildUpdate(replacement)).Outcome)
	s.AdvanceTime(10 * time.Minute)
	s.CommitOperations()
	testtier.RequireKnownIssue(t, "governance-expiry-has-no-event", s.finalizeUntilLookup("200 expired", action, s.debtor).Position == nil)
}
