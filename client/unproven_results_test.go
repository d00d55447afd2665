package client_test

import (
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestFailoverNodeCannotPassOffAnEarlierAttempt(t *testing.T) {
	ledger, ctx := apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context()
	rejection := ledger.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 1<<50, 0))[0]
	retry := protocoltest.NewTransfer(1, 0, 1, 1, 0)
	retry.SetPredecessor(rejection.ConvertToPredecessor())
	payment, id := ledger.CommitOperations(retry)[0], retry.ID.String()
	receipt := must(ledger.Nodes[0].Client.GetReceipt(ctx, "member-000", id, client.Options{Position: &rejection.Position}))
	node := newFailoverClient(t, ledger, map[string]http.HandlerFunc{"/v1/transfers/{debtor}/{id}/receipt": respondWithText("%s", receipt)})
	for _, options := range []client.Options{{}, {Position: &payment.Position}} {
		_, err := node.GetReceipt(ctx, "member-000", id, options)
		require.Error(t, err, "options %+v", options)
	}
	_, err := node.GetReceipt(ctx, "member-000", id, client.Options{Position: &rejection.Position})
	require.NoError(t, err)
}

func TestFailoverLookupSaysThatItOmitsFields(t *testing.T) {
	f := newFailoverFixture(t)
	require.True(t, must(newFailoverClient(t, f.Ledger, nil).GetTransfer(f.ctx, "member-000", f.paid.ID, wait)).OmitsUnprovenFields)
	require.False(t, must(f.Nodes[0].Client.GetTransfer(f.ctx, "member-000", f.paid.ID, wait)).OmitsUnprovenFields)
}

func TestDecisionEventOfAnotherNodeSaysWhetherItsMemoIsMissing(t *testing.T) {
	f := newFailoverFixture(t)
	creditor := f.Nodes[1].Client
	must(creditor.SetAccountPolicy(f.ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "require_acceptance"}, wait))
	for _, memo := range []string{"memo", ""} {
		for _, isAccepted := range []bool{true, false} {
			id := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, newTransfer(memo), client.Options{Wait: true, SkipDecisions: true})).ID
			var decision client.Operation
			if isAccepted {
				decision = must(creditor.AcceptTransfer(f.ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: id}, wait))
			} else {
				decision = must(creditor.RefuseTransfer(f.ctx, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: id, Reason: "AC04"}, wait))
			}
			must(f.Nodes[2].Client.GetTransfer(f.ctx, decision.Debtor, decision.ID, wait))
			for _, omitsMemos := range []bool{false, true} {
				lookup := must(newFailoverClient(t, f.Ledger, nil).GetTransfer(f.ctx, decision.Debtor, decision.ID, client.Options{OmitMemos: omitsMemos}))
				require.Equal(t, client.StatusFinal, lookup.Status)
				require.Equal(t, memo != "" && !omitsMemos, lookup.IsMemoUnreadable, "look-up of the %s", lookup.Type)
			}
			for _, node := range []*client.Client{f.Nodes[2].Client, newFailoverClient(t, f.Ledger, nil)} {
				for _, member := range []string{"member-000", "member-001"} {
					event := readFirstEvent(f.ctx, node, client.EventQuery{Member: member, Cursor: formatPosition(decision.Position)})
					require.Equal(t, decision.ID, event.ID)
					require.Equal(t, memo != "", event.IsMemoUnreadable, "%s of %s", event.Type, member)
				}
			}
		}
	}
}
