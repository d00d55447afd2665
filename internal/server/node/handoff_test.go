package node

import (
	"slices"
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

func TestTransferAtARemovedSecondaryExpiresAtThePrimary(t *testing.T) {
	requireHandoff(t, func(c *testCluster) { c.requireUpdate(0, governance.Update{RemoveSecondary: 1}) })
}

func (c *testCluster) replaceSecondary() {
	identity, consensus := protocoltest.GetSigner(testSignerCount, "new identity"), protocoltest.GetSigner(testSignerCount, "new consensus")
	registration := governance.Update{Secondary: 1, Address: "127.0.0.1:101", IdentityKey: identity.GetPublicKey(), ConsensusKey: consensus.GetPublicKey()}
	registration.AddProofs(c.network.GenesisHash, "member-000", identity, consensus)
	c.requireUpdate(0, registration)
}

func TestTransferAtAReplacedSecondaryExpiresAtThePrimary(t *testing.T) {
	requireHandoff(t, (*testCluster).replaceSecondary)
}

func TestTransferAtARemovedSecondaryExpiresAfterItsNumberIsReused(t *testing.T) {
	requireHandoff(t, func(c *testCluster) {
		c.requireUpdate(0, governance.Update{RemoveSecondary: 1})
		c.replaceSecondary()
	})
}

// requireHandoff checks that the pending transfers of a secondary node expire after excludeSecondary.
func requireHandoff(t *testing.T, excludeSecondary func(*testCluster)) {
	testtier.RequireFull(t)
	t.Parallel()
	c, _, secondary := startClusterWithSecondary(t)
	stranded, repeated := newTransferRequest(uuid.NewString()), newTransferRequest(uuid.NewString())
	// The signers lose the transfers, which the secondary keeps in its outbox.
	for _, signer := range c.nodes[:testSignerCount] {
		signer.stopNode()
	}
	for _, transfer := range []client.TransferRequest{stranded, repeated} {
		transfer.ExpiresAt = time.Now().Add(2 * time.Second)
		_, err := secondary.SubmitTransfer(t.Context(), transfer, client.Options{})
		require.NoError(t, err)
	}
	relayed := protocoltest.NewTransfer(1, 2, 1, 5, time.Now().Add(2*time.Second).UnixMilli())
	batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(2, "payment"), protocol.Reference{Block: c.network.GenesisHash}, []protocol.Operation{relayed})
	require.NoError(t, err)
	results, err := secondary.SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{})
	require.NoError(t, err)
	require.Nil(t, results[0].Error)
	secondary.stopNode()
	c.nodes = c.nodes[:testSignerCount]
	for index, signer := range c.nodes {
		c.nodes[index] = c.startNode(protocol.MemberIndex(index), signer.config)
	}
	c.waitUntilReady()
	excludeSecondary(c)
	primary := c.nodes[0]
	paid, err := primary.SubmitTransfer(t.Context(), repeated, client.Options{Wait: true})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, paid.Status)

	c.startNode(testSignerCount, secondary.config)
	require.Eventually(t, func() bool {
		actual, err := primary.GetTransfer(t.Context(), "member-000", stranded.ID, client.Options{})
		return err == nil && actual.Status == client.StatusExpired
	}, testTimeout, 50*time.Millisecond)
	require.Eventually(t, func() bool {
		actual, err := c.nodes[2].GetTransfer(t.Context(), "member-002", relayed.ID.String(), client.Options{})
		return err == nil && actual.Status == client.StatusExpired
	}, testTimeout, 50*time.Millisecond)
	expired, err := primary.ListTransfers(t.Context(), client.TransferQuery{Status: client.StatusExpired})
	require.NoError(t, err)
	require.Len(t, expired.Transfers, 1)
}

func TestOnlyFormerIdentityKeysOfTheMemberCountAsReplaced(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion2Fixture(4, 4, 4).Genesis)
	next := *network.GetCurrentEpoch().Configuration
	first := next.Members
	next.Number, next.Members = 1, slices.Clone(first)
	for index := range byte(2) {
		next.Members[index].Keys.Identity, next.Members[index].Keys.Payment = protocol.PublicKey{1, index}, protocol.PublicKey{2, index}
	}
	network.AddEpoch(&next)
	n := &node{network: network}
	n.Member = first[0].Name
	require.True(t, n.isReplacedKey(first[0].Keys.Identity))
	for _, key := range []protocol.PublicKey{next.Members[0].Keys.Identity, first[0].Keys.Payment, first[1].Keys.Identity, {}} {
		require.False(t, n.isReplacedKey(key), key)
	}
}
