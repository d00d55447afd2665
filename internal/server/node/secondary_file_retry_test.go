package node

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestOtherNodeOfTheMemberReportsNoRejectionOfARowThatAFileHasRetried(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	_, primary, secondary := startClusterWithSecondary(t)
	for _, nodes := range [][2]*testNode{{primary, secondary}, {secondary, primary}} {
		accepting, other, options := nodes[0], nodes[1], paymentfile.Options{Reference: uuid.NewString()}
		planFile := func(node *testNode, amount string, options paymentfile.Options) (*paymentfile.Plan, error) {
			return paymentfile.NewPlan(t.Context(), node.Client, []byte("debit_account,creditor,credit_account,amount,currency,memo\nusd,member-001,usd,"+amount+",USD,"+options.Reference+"\n"), options)
		}
		sendFile := func(amount string, shouldWait bool, options paymentfile.Options) paymentfile.Result {
			plan, err := planFile(accepting, amount, options)
			require.NoError(t, err)
			require.NoError(t, plan.Send(t.Context(), shouldWait, func(int) {}))
			return plan.Results[0]
		}
		rejection := sendFile("2000000.00", true, options)
		require.Equal(t, client.StatusRejected, rejection.Status)
		_, err := other.GetTransfer(t.Context(), "member-000", rejection.ID, client.Options{Wait: true})
		require.NoError(t, err)
		sendFile("1.00", false, paymentfile.Options{Reference: options.Reference, RetriesRejected: true})

		// A node that has the retry's manifest, but not the retry yet, refuses the file as unfinished.
		plan, err := planFile(other, "2000000.00", options)
		for deadline := time.Now().Add(testTimeout); err != nil && strings.Contains(err.Error(), "1 of which may still be in transit"); {
			require.True(t, time.Now().Before(deadline), "the retry has not reached the other node after %s: %v", testTimeout, err)
			time.Sleep(20 * time.Millisecond)
			plan, err = planFile(other, "2000000.00", options)
		}
		// A node that has the retry refuses the original row. Any other plans it as rejected, and finds the retry after its barrier.
		if err != nil {
			require.ErrorContains(t, err, "another amount")
		} else {
			require.NoError(t, plan.Send(t.Context(), false, func(int) {}))
			require.Contains(t, plan.Results[0].ReasonDetail, "another amount", "status %s", plan.Results[0].Status)
		}
	}
}
