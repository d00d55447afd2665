package node

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestDeclineFailsOnlyIfARemovedNodeMayHaveUsedTheApproval(t *testing.T) {
	checkDeclinesAfterExclusion(t, false)
}

func TestDeclineFailsIfAReplacedNodeMayHaveUsedTheApproval(t *testing.T) {
	checkDeclinesAfterExclusion(t, true)
}

// checkDeclinesAfterExclusion declines at the primary after its secondary is replaced, or removed if isReplaced is false.
// It uses protocol version 3, in which no cancellation can confirm the decline.
func checkDeclinesAfterExclusion(t *testing.T, isReplaced bool) {
	testtier.RequireFull(t)
	t.Parallel()
	c, primary, secondary := startFixtureClusterWithSecondary(t, protocoltest.NewVersion3Fixture(testSignerCount, testSignerCount, testSignerCount))
	token, err := primary.CreateToken(t.Context(), client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "0"}},
	})
	require.NoError(t, err)
	payer, err := client.New(client.Config{Node: client.Endpoint{URL: "http://" + primary.config.APIListenAddress, Token: token.Secret}})
	require.NoError(t, err)
	requestApproval := func() (approvalID string) {
		require.Eventually(t, func() bool {
			_, err := payer.SubmitTransfer(t.Context(), newTransferRequest(uuid.NewString()), client.Options{})
			return client.HasCode(err, client.CodeApprovalRequired)
		}, testTimeout, 50*time.Millisecond)
		approvals, err := primary.ListApprovals(t.Context())
		require.NoError(t, err)
		return approvals[len(approvals)-1].ID
	}
	waitForDecline := func(approvalID string) {
		require.Eventually(t, func() bool {
			_, err := primary.DecideApproval(t.Context(), approvalID, client.ApprovalDeclined)
			return err == nil
		}, testTimeout, 50*time.Millisecond)
	}
	confirmedID := requestApproval()
	waitForDecline(confirmedID)
	waitForLedgerTime := func(duration time.Duration) {
		endTime := c.network.GetSlotTime(c.getFinalReference().Slot).Add(duration)
		c.waitForStatus("a later checkpoint", func(status client.StatusReport) bool {
			return c.network.GetSlotTime(protocol.Slot(status.Checkpoint.Slot)).After(endTime)
		})
	}
	waitForLedgerTime(0) // ListApprovals sorts by ledger time.
	unconfirmedID := requestApproval()
	secondary.stopNode()
	c.nodes = c.nodes[:testSignerCount]
	if isReplaced {
		c.replaceSecondary()
	} else {
		c.requireUpdate(0, governance.Update{RemoveSecondary: 1})
	}
	c.waitForStatus("the next epoch", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	_, err = primary.DecideApproval(t.Context(), unconfirmedID, client.ApprovalDeclined)
	require.ErrorContains(t, err, "may have sent its payment")
	if !isReplaced {
		waitForDecline(confirmedID)
		for range protocol.MaxFinalityLag / time.Second { // Each step has its own testTimeout.
			waitForLedgerTime(time.Second)
		}
		waitForDecline(requestApproval())
	}
}
