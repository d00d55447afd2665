package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestCutOffFollowsFromWhatTheNodeHears(t *testing.T) {
	checkpointTime := time.Unix(1000, 0)
	before, after := checkpointTime.Add(-time.Minute), checkpointTime.Add(time.Second)
	for name, test := range map[string]struct {
		heard           connectivity
		timeSinceCommit time.Duration
		expected        bool
	}{
		"a stall of the network":                   {connectivity{heardProducerCount: 17, producerLostAt: after}, time.Minute, false},
		"only its region":                          {connectivity{heardProducerCount: 10, producerLostAt: after}, 3 * time.Second, true},
		"no producer, but polled checkpoints":      {connectivity{producerLostAt: before}, 0, true},
		"a producer that hears only its secondary": {connectivity{isProducer: true, producerLostAt: before}, 0, true},
		"the signers, but no producer":             {connectivity{hearsSigners: true, producerLostAt: before}, 0, true},
		"few producers, at a signer":               {connectivity{heardProducerCount: 2, hearsSigners: true, producerLostAt: after}, 5 * time.Second, false},
		"few producers, at a plain member":         {connectivity{heardProducerCount: 2, producerLostAt: before}, 5 * time.Second, false},
		"the last producer":                        {connectivity{isProducer: true, hearsSigners: true, producerLostAt: after}, 5 * time.Second, false},
		"the last producer's secondary":            {connectivity{hasOwnProducer: true, producerLostAt: before}, 5 * time.Second, false},
		"a secondary and its primary together":     {connectivity{hasOwnProducer: true, producerLostAt: after}, 3 * time.Second, true},
	} {
		test.heard.producerCount = 49
		require.Equal(t, test.expected, test.heard.diagnoseCutOff(test.timeSinceCommit, checkpointTime) != "", name)
	}
}

func getReadinessStatus(t *testing.T, running *testNode) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, running.GetURL()+"/readyz", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestNodeThatReachesOnlyItsSecondaryStaysUnready(t *testing.T) {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	config := c.nodes[testPlainMember].config
	c.nodes[testPlainMember].stopNode()
	config.Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
		if peer != testSecondary {
			return nil, errors.New("no route to host")
		}
		return c.dialMember(ctx, peer, address)
	}
	c.startMemoLoad(c.nodes[1], 2) // The secondary serves filtered blocks.
	c.unreachableFromSigners.Store(protocol.MemberIndex(testPlainMember), true)
	isolated := c.startNode(testPlainMember, config)
	heights := map[uint64]bool{}
	for deadline := time.Now().Add(2 * testTimeout); len(heights) < 4; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the node fetches no checkpoints from its secondary")
		if status, err := isolated.GetStatus(t.Context()); err == nil {
			heights[status.Checkpoint.Height] = true
			require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(t, isolated))
		}
	}
}

func TestOwnProducerCountsAfterACutOffOnlyWithANewFinalBlock(t *testing.T) {
	lostAt := time.Unix(1000, 0)
	alone, cutOff := connectivity{producerLostAt: lostAt}, connectivity{producerLostAt: lostAt, isCutOff: true}
	require.True(t, alone.needsOwnBlock(cutOff, lostAt))
	require.False(t, alone.needsOwnBlock(cutOff, lostAt.Add(time.Second)))
	require.False(t, alone.needsOwnBlock(alone, lostAt), "checkpoints never stopped")
	require.False(t, connectivity{producerLostAt: lostAt, heardProducerCount: 1}.needsOwnBlock(cutOff, lostAt))
	require.False(t, connectivity{producerLostAt: lostAt, hearsSigners: true}.needsOwnBlock(cutOff, lostAt))
}

func TestSecondaryBehindItsCutOffPrimaryStaysUnready(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const primary, secondary, thirdNode = 0, testSignerCount, testSignerCount + 1
	fixture := protocoltest.NewFixture(testSignerCount, testSignerCount, testSignerCount)
	members := &fixture.Genesis.Configuration.Members
	for number, index := range []protocol.MemberIndex{secondary, thirdNode} {
		own := protocoltest.NewMember(index)
		*members = append(*members, new((*members)[primary].NewSecondary(number+1, own.Address, own.Keys.Identity, own.Keys.Consensus)))
	}
	var isSplit atomic.Bool
	c := startFixtureCluster(t, fixture, func(self protocol.MemberIndex, config *Config) {
		if self >= secondary {
			config.Member, config.Keys.Payment, config.Keys.Memo = "member-000", new(protocoltest.GetSeed(0, "payment")), [][32]byte{protocoltest.GetSeed(0, "memo")}
		}
		dial, site := config.Hooks.Dial, map[protocol.MemberIndex]bool{primary: true, secondary: true}
		config.Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
			if isSplit.Load() && site[self] != site[peer] && self != thirdNode && peer != thirdNode {
				return nil, errors.New("no route to host")
			}
			return dial(ctx, peer, address)
		}
	})
	c.nodes[primary].stopNode()
	c.nodes[secondary].stopNode()
	isSplit.Store(true)
	c.startNode(primary, c.nodes[primary].config)
	isolated := c.startNode(secondary, c.nodes[secondary].config)
	heights := map[uint64]bool{}
	for deadline := time.Now().Add(2 * testTimeout); len(heights) < 4; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the node fetches no checkpoints from the third node")
		if status, err := isolated.GetStatus(t.Context()); err == nil {
			heights[status.Checkpoint.Height] = true
			require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(t, isolated))
		}
	}
}

func TestPrimaryWithoutARegisteredKeyLeavesPaymentsToItsSecondary(t *testing.T) {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	secondary, original := c.nodes[testSecondary], c.nodes[testPlainMember].config
	for _, replaceKey := range []func(*Keys){
		func(keys *Keys) { keys.Memo = [][32]byte{protocoltest.GetSeed(testPlainMember, "retired memo")} },
		func(keys *Keys) { keys.Payment = new(protocoltest.GetSeed(testPlainMember, "retired payment")) },
	} {
		config := original
		replaceKey(&config.Keys)
		c.nodes[testPlainMember].stopNode()
		c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
		c.waitUntilReady()
		require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(t, c.nodes[testPlainMember]))
	}
	both, err := client.New(client.Config{
		Node:           client.Endpoint{URL: c.nodes[testPlainMember].GetURL(), Token: original.APIToken},
		SecondaryNodes: []client.Endpoint{{URL: secondary.GetURL(), Token: secondary.config.APIToken}},
	})
	require.NoError(t, err)
	results, err := both.SubmitTransfers(t.Context(), []client.TransferRequest{newTestTransfer()}, client.Options{Wait: true})
	require.NoError(t, err)
	require.Nil(t, results[0].Error)
	require.Equal(t, client.StatusFinal, results[0].Status)
}
