package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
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

func TestFailoverNodeCannotPassOffItsOwnCancellation(t *testing.T) {
	f := newFailoverFixture(t)
	transfer := newTransfer("")
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	must(f.Nodes[2].Client.CancelOperation(f.ctx, client.CancellationRequest{ID: transfer.ID}, wait))
	node := newFailoverClient(t, f.Ledger, map[string]http.HandlerFunc{
		"/v1/batches": respondWithText(`{"results":[{"debtor":"member-002","id":%q,"status":"rejected"}]}`, transfer.ID),
	})
	_, err := node.SubmitBatch(f.ctx, must(signer.SignTransfers(transfer))[0], wait)
	assertUnverified(t, "differs from the signed operation", err)
}

func TestIllFormedOperationDoesNotBlockTheStreamOfItsCreditor(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	for index, kind := range []protocol.OperationKind{protocol.KindRedeem, protocol.KindCancellation, protocol.KindFence} {
		operation := protocoltest.NewTransfer(uint64(index+1), 0, 1, 1, 0)
		operation.Kind = kind
		entry := ledger.CommitOperations(operation)[0]
		query := client.EventQuery{Member: "member-001", Cursor: formatPosition(&entry.Position)}
		expected := readFirstEvent(t.Context(), ledger.Nodes[1].Client, query)
		actual := readFirstEvent(t.Context(), newFailoverClient(t, ledger, nil), query)
		require.Equal(t, []any{client.EventRejection, expected.Cursor}, []any{actual.Event, actual.Cursor}, kind)
	}
}

func TestEventOfAReservationDoesNotShowItsLaterRefusal(t *testing.T) {
	f := newFailoverFixture(t)
	creditor, transfer := f.Nodes[1].Client, newTransfer("")
	must(creditor.SetAccountPolicy(f.ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "require_acceptance"}, wait))
	transfer.SettleBy = f.GetTime().Add(10 * time.Minute)
	reserved := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	refusal := must(creditor.RefuseTransfer(f.ctx, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: transfer.ID, Reason: "AC04"}, wait))
	must(f.Nodes[2].Client.GetTransfer(f.ctx, refusal.Debtor, refusal.ID, wait))
	query := client.EventQuery{Member: "member-000", Cursor: formatPosition(reserved.Position)}
	expected := readFirstEvent(f.ctx, f.Nodes[0].Client, query)
	require.False(t, expected.SettleBy.IsZero())
	expected.OmitsUnprovenFields = true
	require.Equal(t, expected, readFirstEvent(f.ctx, newFailoverClient(t, f.Ledger, nil), query))
}

func TestFailoverNodeCanStillReplayAReservation(t *testing.T) {
	f := newFailoverFixture(t)
	creditor := f.Nodes[1].Client
	must(creditor.SetAccountPolicy(f.ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "require_acceptance"}, wait))
	reserved := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, newTransfer(""), client.Options{Wait: true, SkipDecisions: true}))
	receipt := must(f.Nodes[0].Client.GetReceipt(f.ctx, "member-000", reserved.ID, client.Options{Position: reserved.Position}))
	must(creditor.AcceptTransfer(f.ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: reserved.ID}, wait))
	var isReplaying atomic.Bool
	replayResponse := func(body []byte) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if isReplaying.Load() {
				_, _ = writer.Write(body)
			} else {
				f.Nodes[2].Handler.ServeHTTP(writer, request)
			}
		}
	}
	node := newFailoverClient(t, f.Ledger, map[string]http.HandlerFunc{
		"/v1/transfers/{debtor}/{id}": replayResponse(must(json.Marshal(reserved))), "/v1/transfers/{debtor}/{id}/receipt": replayResponse(receipt),
	})
	require.Equal(t, client.StatusFinal, must(node.GetTransfer(f.ctx, "member-000", reserved.ID, wait)).Status)
	isReplaying.Store(true)
	replayed, err := node.GetTransfer(f.ctx, "member-000", reserved.ID, client.Options{})
	testtier.RequireKnownIssue(t, "failover-node-replays-reservation", err == nil && replayed.Status == client.StatusReserved)
}
