package node

import (
	"net/http"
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

// startClusterWithSecondary returns the cluster, and the primary and the secondary node of member 0.
func startClusterWithSecondary(t *testing.T) (c *testCluster, primary, secondary *testNode) {
	return startFixtureClusterWithSecondary(t, protocoltest.NewFixture(testSignerCount, testSignerCount, testSignerCount))
}

func startFixtureClusterWithSecondary(t *testing.T, fixture *protocoltest.Fixture) (c *testCluster, primary, secondary *testNode) {
	members, own := &fixture.Genesis.Configuration.Members, protocoltest.NewMember(testSignerCount)
	*members = append(*members, new((*members)[0].NewSecondary(1, own.Address, own.Keys.Identity, own.Keys.Consensus)))
	c = startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
		if member == testSignerCount {
			config.Member, config.Keys.Payment, config.Keys.Memo = "member-000", new(protocoltest.GetSeed(0, "payment")), [][32]byte{protocoltest.GetSeed(0, "memo")}
		}
	})
	return c, c.nodes[0], c.nodes[testSignerCount]
}

func TestOtherNodeOfTheMemberWaitsForAnAcknowledgedRetry(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	_, primary, secondary := startClusterWithSecondary(t)
	for _, nodes := range [][2]*testNode{{primary, secondary}, {secondary, primary}} {
		accepting, other, transfer := nodes[0], nodes[1], newTransferRequest(uuid.NewString())
		transfer.Amount = "2000000.00"
		rejection, err := other.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
		require.NoError(t, err)
		_, err = accepting.GetTransfer(t.Context(), "member-000", transfer.ID, client.Options{Wait: true})
		require.NoError(t, err)
		transfer.Amount, transfer.ID = "1.00", rejection.RetryID
		_, err = accepting.SubmitTransfer(t.Context(), transfer, client.Options{})
		require.NoError(t, err)
		actual, err := other.GetTransfer(t.Context(), "member-000", transfer.ID, client.Options{Wait: true})
		require.NoError(t, err)
		require.Equal(t, client.StatusFinal, actual.Status)
	}
}

func TestRemovedSecondaryIsNotReady(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, _, secondary := startClusterWithSecondary(t)
	require.NoError(t, c.submitAction(0, 0, governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 1}}))
	var status client.StatusReport
	require.Eventually(t, func() bool {
		var err error
		status, err = secondary.GetStatus(t.Context())
		return err == nil && status.State != client.NodeReady
	}, testTimeout, 20*time.Millisecond)
	require.Contains(t, status.Reason, "has left the ledger")
	_, err := secondary.SubmitTransfer(t.Context(), newTransferRequest(uuid.NewString()), client.Options{})
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, []any{http.StatusServiceUnavailable, true}, []any{problem.Status, problem.IsRetryable})
}
