package node

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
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

// strandOperations starts a cluster and stops all its nodes, so that only the outbox of secondary has transfers and relayed.
// It returns the error of a submission that a slow machine has delayed beyond redialTimeout.
func strandOperations(t *testing.T, transfers []client.TransferRequest, relayed *protocol.Operation) (_ *testCluster, secondary *testNode, _ error) {
	c, _, secondary := startClusterWithSecondary(t)
	defer secondary.stopNode()
	for _, signer := range c.nodes[:testSignerCount] {
		signer.stopNode()
	}
	expiresAt := time.Now().Add(2 * time.Second)
	for _, transfer := range transfers {
		transfer.ExpiresAt = expiresAt
		if _, err := secondary.SubmitTransfer(t.Context(), transfer, client.Options{}); err != nil {
			return c, secondary, err
		}
	}
	relayed.ExpiresAtMs = expiresAt.UnixMilli()
	batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(2, "payment"), protocol.Reference{Block: c.network.GenesisHash}, []protocol.Operation{*relayed})
	require.NoError(t, err)
	results, err := secondary.SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{})
	if err == nil && results[0].Error != nil {
		err = results[0].Error
	}
	return c, secondary, err
}

// requireHandoff checks that the pending transfers of a secondary node expire after excludeSecondary.
func requireHandoff(t *testing.T, excludeSecondary func(*testCluster)) {
	testtier.RequireFull(t)
	t.Parallel()
	const maxSetupCount = 10
	stranded, repeated := newTransferRequest(uuid.NewString()), newTransferRequest(uuid.NewString())
	transfers, relayed := []client.TransferRequest{stranded, repeated}, protocoltest.NewTransfer(1, 2, 1, 5, 0)
	c, secondary, err := strandOperations(t, transfers, &relayed)
	for setupCount := 1; setupCount < maxSetupCount && client.HasCode(err, client.CodeStalled); setupCount++ {
		c, secondary, err = strandOperations(t, transfers, &relayed)
	}
	require.NoError(t, err)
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

	secondary = c.startNode(testSignerCount, secondary.config)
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
	// The handoff can precede the secondary's discovery of its exclusion, but by at most maxDiscoveryDelay.
	const maxDiscoveryDelay = 3 * handoffInterval
	var status client.Status
	require.Eventually(t, func() bool {
		var actual client.Operation
		actual, err = secondary.GetTransfer(t.Context(), "member-000", stranded.ID, client.Options{})
		status = actual.Status
		return err != nil || status != client.StatusPending
	}, maxDiscoveryDelay, 50*time.Millisecond)
	require.ErrorContains(t, err, "repeat the request at another node", "status %q", status)
}

// addKeyEpoch starts an epoch in which changeKeys has modified the members.
func addKeyEpoch(network *protocol.Network, changeKeys func(protocol.MemberList)) {
	next := *network.GetCurrentEpoch().Configuration
	next.Number, next.Members = next.Number+1, next.Members.Clone()
	changeKeys(next.Members)
	network.AddEpoch(&next)
}

func newTransitions(endSlots ...protocol.Slot) []statestore.Transition {
	transitions := make([]statestore.Transition, len(endSlots))
	for index, slot := range endSlots {
		transitions[index].Certificate = &protocol.Certificate{}
		transitions[index].Certificate.Checkpoint.Slot = slot
	}
	return transitions
}

func TestOnlyFormerIdentityKeysOfTheMemberCountAsReplaced(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	first := network.GetCurrentEpoch().Members
	addKeyEpoch(network, func(members protocol.MemberList) {
		for index := range byte(2) {
			members[index].Keys.Identity, members[index].Keys.Payment = protocol.PublicKey{1, index}, protocol.PublicKey{2, index}
		}
	})
	n, transitions, now := &node{network: network}, newTransitions(1), network.GetSlotTime(2)
	n.Member = first[0].Name
	require.True(t, n.isWithinHandoffPeriod(first[0].Keys.Identity, transitions, now))
	for _, key := range []protocol.PublicKey{{1, 0}, first[0].Keys.Payment, first[1].Keys.Identity, {}} {
		require.False(t, n.isWithinHandoffPeriod(key, transitions, now), key)
	}
}

func TestHandoffPeriodStartsWithTheReplacementAndEnds(t *testing.T) {
	const replacementSlot = 2000
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	replaced := network.GetCurrentEpoch().Members[0]
	for _, index := range []byte{1, 0, 2} {
		addKeyEpoch(network, func(members protocol.MemberList) { members[index].Keys.Identity = protocol.PublicKey{1, index} })
	}
	n, transitions := &node{network: network}, newTransitions(1000, replacementSlot, 3000)
	n.Member = replaced.Name
	endTime := network.GetSlotTime(replacementSlot).Add(time.Duration(network.Timing.MaxLifetimeMs)*time.Millisecond + maxHandoffDelay)
	require.True(t, n.isWithinHandoffPeriod(replaced.Keys.Identity, transitions, endTime))
	require.False(t, n.isWithinHandoffPeriod(replaced.Keys.Identity, transitions, endTime.Add(time.Second)))
	require.False(t, n.isWithinHandoffPeriod(replaced.Keys.Identity, transitions[:1], endTime))
}

func TestHandoffSessionExpiresNoIDUnderARevokedPaymentKey(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, primary, secondary := startClusterWithSecondary(t)
	secondary.stopNode()
	c.nodes = c.nodes[:testSignerCount]
	require.NoError(t, c.submitAction(1, 0, governance.Action{Type: governance.ActionRevokePaymentKey}))
	c.replaceSecondary()
	newSigner := protocoltest.GetSigner(0, "new payment")
	rotation := governance.Update{PaymentKey: newSigner.GetPublicKey()}
	rotation.AddProofs(c.network.GenesisHash, "member-000", newSigner)
	c.requireUpdate(0, rotation)

	// The primary processes the batches in order, so the outcome of the second shows that it has processed the first.
	var messages []protocol.Message
	var ids []string
	for index, signer := range []protocol.Signer{protocoltest.GetSigner(0, "payment"), newSigner} {
		transfer := protocoltest.NewTransfer(uint64(index+1), 0, 1, 5, time.Now().UnixMilli())
		batch, err := protocol.SignBatch(c.network.GenesisHash, signer, protocol.Reference{}, []protocol.Operation{transfer})
		require.NoError(t, err)
		messages, ids = append(messages, &submission.BatchMessage{Batches: []*protocol.Batch{batch}}), append(ids, transfer.ID.String())
	}
	sender, err := transport.Listen(transport.Config{
		Network: protocol.NewNetwork(c.network.Genesis), Self: testSignerCount, IdentitySeed: secondary.config.Keys.Identity,
		ListenAddress: "127.0.0.1:0", Clock: clock.New(hostclock.Host{}), Dial: c.dialMember,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Run(t.Context()) }) // The context is canceled by then, so Run only closes the listener.
	require.Eventually(t, func() bool {
		_ = sender.SendHandoff(t.Context(), 0, func() []protocol.Message { return messages }) // The primary may be an epoch behind.
		actual, err := primary.GetTransfer(t.Context(), "member-000", ids[1], client.Options{})
		return err == nil && actual.Status == client.StatusExpired
	}, testTimeout, 100*time.Millisecond)
	actual, err := primary.GetTransfer(t.Context(), "member-000", ids[0], client.Options{})
	require.True(t, client.HasCode(err, client.CodeNotFound), "status %q, error %v", actual.Status, err)
}
