package api_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func newRowRequest(amount string) client.TransferRequest {
	return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD"}
}

// planRows returns the plan of a CSV file with the IDs and amounts of rows.
func planRows(t *testing.T, node paymentfile.Node, options paymentfile.Options, rows ...client.TransferRequest) *paymentfile.Plan {
	file := "id,debit_account,creditor,credit_account,amount,currency,memo\n"
	for _, row := range rows {
		file += fmt.Sprintf("%s,usd,%s,usd,%s,USD,%s\n", row.ID, row.Creditor, row.Amount, row.Memo)
	}
	plan, err := paymentfile.NewPlan(t.Context(), node, []byte(file), options)
	require.NoError(t, err)
	return plan
}

func sendPlan(t *testing.T, plan *paymentfile.Plan, shouldWait bool) error {
	return plan.Send(t.Context(), shouldWait, func(int) {})
}

// startCurrentSecondary returns a ledger whose checkpoint stays current on a slow machine.
func startCurrentSecondary(t *testing.T) (testLedger *apitest.Ledger, primary, secondary *apitest.Node) {
	testLedger = apitest.NewLedgerWithSecondary(t)
	testLedger.AdvanceTime(10 * time.Minute)
	testLedger.CommitOperations()
	return testLedger, testLedger.Nodes[0], testLedger.Nodes[1]
}

func TestRowIsRefusedOnlyIfNoNodeOfTheMemberHasIt(t *testing.T) {
	t.Parallel()
	for name, expectedUnsentStatus := range map[string]client.Status{"reachable": paymentfile.StatusRefused, "stopped": paymentfile.StatusUnknown} {
		t.Run(name, func(t *testing.T) {
			testLedger, primary, secondary := startCurrentSecondary(t)
			stored, unsent := newRowRequest("100"), newRowRequest("200")
			require.NoError(t, sendPlan(t, planRows(t, secondary.Client, paymentfile.Options{}, stored), false))
			token, err := primary.Client.CreateToken(t.Context(), client.TokenRequest{
				Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1"}},
			})
			require.NoError(t, err)
			clerk, err := client.New(client.Config{Node: client.Endpoint{URL: primary.URL, Token: token.Secret}, MaxAttemptCount: 1})
			require.NoError(t, err)
			if name == "stopped" {
				testLedger.StopNode(secondary)
			}
			rerun := planRows(t, clerk, paymentfile.Options{}, stored, unsent)
			require.NoError(t, sendPlan(t, rerun, false))
			require.Equal(t, []client.Status{paymentfile.StatusUnknown, expectedUnsentStatus}, []client.Status{rerun.Results[0].Status, rerun.Results[1].Status})
			require.NotEmpty(t, rerun.Results[0].Reason)
		})
	}
}

// laggingNode calls catchUp when a run first needs a later checkpoint.
type laggingNode struct {
	*client.Client
	catchUp func()
}

func (n laggingNode) PassBarrier(ctx context.Context) (client.Checkpoint, error) {
	n.catchUp()
	return n.Client.PassBarrier(ctx)
}

func (n laggingNode) SubmitTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error) {
	n.catchUp()
	return n.Client.SubmitTransfers(ctx, transfers, options)
}

func TestRerunWithTheSameExpiryAtALaggingNodeIsARepeat(t *testing.T) {
	t.Parallel()
	testLedger, primary, secondary := startCurrentSecondary(t)
	paid, appended, options := newRowRequest("100"), newRowRequest("200"), paymentfile.Options{ExpiresAt: testLedger.GetTime().Add(30 * time.Minute)}
	deliverCommits := testLedger.WithholdCommits(secondary)
	require.NoError(t, sendPlan(t, planRows(t, primary.Client, options, paid), false))
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	rerun := planRows(t, laggingNode{secondary.Client, sync.OnceFunc(func() {
		deliverCommits()
		testLedger.StartFinalizingWithHeartbeat()
	})}, options, paid, appended)
	require.NoError(t, sendPlan(t, rerun, true))
	for index, isRepeat := range []bool{true, false} {
		require.Equal(t, client.StatusFinal, rerun.Results[index].Status)
		require.Equal(t, isRepeat, rerun.Results[index].IsRepeat)
	}
}

func TestRequestCannotFollowARepeatWhoseEarlierRowsAreAtAnotherNode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"final repeat", "pending repeat", "repeat alone", "stopped node"} {
		t.Run(name, func(t *testing.T) {
			testLedger, primary, secondary := startCurrentSecondary(t)
			repeated, earlier, later := newRowRequest("1"), newRowRequest("600000"), newRowRequest("600000") // The balance covers only one.
			submitRows := func(node *apitest.Node, after string, rows ...client.TransferRequest) *client.Problem {
				afterID, _ := uuid.Parse(after) // It is zero for "".
				results, err := node.Client.SubmitOrderedTransfers(t.Context(), rows, client.Options{After: afterID})
				require.NoError(t, err)
				return results[0].Error
			}
			require.Nil(t, submitRows(primary, "", repeated))
			batches := testLedger.DelayBatches(1)
			if name == "pending repeat" {
				require.Nil(t, submitRows(secondary, "", repeated))
				require.Nil(t, submitRows(secondary, "", earlier, repeated))
			}
			testLedger.CommitDelayedBatches(batches)
			if name == "repeat alone" {
				require.Nil(t, submitRows(secondary, "", earlier))
				require.Nil(t, submitRows(secondary, earlier.ID, repeated))
			} else if name != "pending repeat" {
				require.Nil(t, submitRows(secondary, "", earlier, repeated))
			}
			if name == "stopped node" {
				testLedger.StopNode(secondary)
			}
			problem := submitRows(primary, repeated.ID, later)
			require.NotNil(t, problem)
			require.Equal(t, client.CodeUnknownPrecedingID, problem.Code)
			if name == "stopped node" {
				testLedger.ResumeNode(secondary)
			}
			testLedger.StartFinalizingWithHeartbeat()
			testLedger.WaitUntilStatus(primary, earlier.ID, client.StatusFinal)
			require.Nil(t, submitRows(primary, repeated.ID, later))
		})
	}
}

func TestRowWithAShortLifetimeWaitsForNoBarrier(t *testing.T) {
	t.Parallel()
	testLedger, primary, _ := startCurrentSecondary(t)
	row, isSubmitted := newRowRequest("100"), false
	plan := planRows(t, laggingNode{primary.Client, sync.OnceFunc(func() {
		_, err := primary.Client.GetTransfer(t.Context(), primary.Member, row.ID, client.Options{})
		isSubmitted = err == nil
		testLedger.StartFinalizingWithHeartbeat()
	})}, paymentfile.Options{ExpiresAt: testLedger.GetTime().Add(20 * time.Second)}, row)
	require.NoError(t, sendPlan(t, plan, true))
	require.True(t, isSubmitted)
}

func TestKnownIssueConcurrentFilesAtTwoNodesRejectASeparatePayment(t *testing.T) {
	t.Parallel()
	testLedger, primary, secondary := startCurrentSecondary(t)
	first, second := newRowRequest("1"), newRowRequest("1")
	require.NoError(t, sendPlan(t, planRows(t, primary.Client, paymentfile.Options{}, first, newRowRequest("2")), false))
	delayed := testLedger.DelayBatches(2)
	require.NoError(t, sendPlan(t, planRows(t, secondary.Client, paymentfile.Options{}, second, newRowRequest("3")), false))
	testLedger.CommitDelayedBatches(append(delayed, testLedger.DelayBatches(2)...))
	actual := must(secondary.Client.GetTransfer(t.Context(), secondary.Member, second.ID, client.Options{Wait: true}))
	testtier.RequireKnownIssue(t, "concurrent-files-reject-separate-payment", actual.Reason == "AM05")
}
