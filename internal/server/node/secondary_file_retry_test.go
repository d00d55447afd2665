package node

import (
	"errors"
	"testing"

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
			return paymentfile.NewPlan(t.Context(), node.Client, []byte("debit_account,creditor,credit_account,amount,currency\nusd,member-001,usd,"+amount+",USD\n"), options)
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
		retry := sendFile("1.00", false, paymentfile.Options{Reference: options.Reference, RetriesRejected: true})

		plan, err := planFile(other, "1.00", options)
		if err != nil {
			require.True(t, client.HasCode(err, client.CodeUnavailable) || errors.Is(err, paymentfile.ErrNotCurrent), "error %v", err)
		} else {
			require.Equal(t, retry.ID, plan.Results[0].ID, "status %s", plan.Results[0].Status)
		}
	}
}
