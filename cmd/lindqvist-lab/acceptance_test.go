package main

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestRemittancesSurviveTheLossOfTheCreditorsNode(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()
	cluster, err := labnet.Start(ctx, labnet.Spec{NodeCount: 5, SignerCount: 4, Faults: []labnet.Fault{
		{AtSeconds: 0, Action: "wipe", Members: []int{4}}, {AtSeconds: 5, Action: "restart", Members: []int{4}},
	}})
	devnettest.RequireNoError(t, err)
	defer func() { devnettest.RequireNoError(t, cluster.Stop()) }()
	debtor, creditor, wait := devnettest.NewClient(t, cluster.Nodes[0], nil), devnettest.NewClient(t, cluster.Nodes[4], nil), client.Options{Wait: true}
	requireState := func(status client.Status, reason string) func(client.Operation, error) client.Operation {
		return func(actual client.Operation, err error) client.Operation {
			t.Helper()
			if err != nil || actual.Status != status || actual.Reason != reason {
				t.Fatalf("operation %+v with error %v, expected status %s and reason %q", actual, err, status, reason)
			}
			return actual
		}
	}
	reserveTransfer := func(timeoutSeconds int64) client.Operation {
		requireState(client.StatusFinal, "")(creditor.SetAccountPolicy(ctx, client.AccountPolicyRequest{
			ID: uuid.NewString(), Account: "usd", Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: &timeoutSeconds,
		}, wait))
		return requireState(client.StatusReserved, "")(debtor.SubmitTransfer(ctx, client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-004", CreditAccount: "usd", Amount: "100", Currency: "USD", Memo: "for Ada",
		}, client.Options{Wait: true, SkipDecisions: true}))
	}
	acceptTransfer := func(transfer client.Operation) {
		requireState(client.StatusFinal, "")(creditor.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: transfer.Debtor, OriginalID: transfer.ID}, wait))
	}
	returnTransfer := func(transfer client.Operation, amount string) (client.Operation, error) {
		return creditor.ReturnTransfer(ctx, client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: transfer.Debtor, OriginalID: transfer.ID, Amount: amount, Reason: "AC04"}, wait)
	}
	returned := reserveTransfer(600)
	acceptTransfer(returned)
	requireState(client.StatusFinal, "AC04")(returnTransfer(returned, "60"))
	open, overdue := reserveTransfer(600), reserveTransfer(3)

	devnettest.RequireNoError(t, cluster.RunFaults(ctx, time.Now()))
	devnettest.WaitUntil(t, "the creditor's recovery", func() bool {
		page, err := creditor.ListReservations(ctx, "")
		return err == nil && len(page.Reservations) == 1 && page.Reservations[0].ID == open.ID && page.Reservations[0].Memo == "for Ada"
	})
	acceptTransfer(open)
	requireState(client.StatusRejected, "AM09")(returnTransfer(returned, "41"))
	last := requireState(client.StatusFinal, "AC04")(returnTransfer(returned, "40"))
	for _, node := range cluster.Nodes {
		reader := devnettest.NewClient(t, node, nil)
		devnettest.RequireTransfer(t, reader, last)
		requireState(client.StatusRejected, "AB05")(reader.GetTransfer(ctx, overdue.Debtor, overdue.ID, wait))
		devnettest.RequireTransfer(t, reader, open)
	}
	devnettest.RequireNoError(t, cluster.CheckNodes())
}
