package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// submitAction sends member's action to the node with nodeIndex, without the checks of the command.
func (c *testCluster) submitAction(nodeIndex int, member protocol.MemberIndex, action governance.Action) error {
	state, err := administration.FetchState(c.t.Context(), c.nodes[nodeIndex].Client)
	requireNoError(c.t, err)
	batch, err := state.SignAction(protocoltest.GetSigner(member, "administration"), action)
	requireNoError(c.t, err)
	_, err = administration.SubmitAction(c.t.Context(), c.nodes[nodeIndex].Client, batch)
	return err
}

func TestGuardCountsNoConnectedSignerThatCannotVote(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const nonVoter = 3
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == nonVoter {
			config.Keys.Consensus = protocoltest.GetSeed(member, "unregistered consensus")
		}
	})
	move := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{
		Updates: []governance.MemberUpdate{{Member: "member-002", Update: governance.Update{Address: "127.0.0.1:101"}}},
	}}
	for _, nodeIndex := range []int{0, nonVoter} {
		require.ErrorContains(t, c.submitAction(nodeIndex, 0, move), "2 of 4 signers would be available")
	}
	move.Change.Updates[0].Member = "member-003"
	require.NoError(t, c.submitAction(0, 0, move))
}

func TestNodesRefuseAnUnknownVersionAndHaltIfItIsActivated(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	senders := make(chan func(protocol.Envelope), 1)
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == testPlainMember {
			config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
				senders <- send
				return send
			}
		}
	})
	action := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{ProtocolVersion: protocol.LatestVersion + 1}}
	require.ErrorContains(t, c.submitAction(0, 0, action), "0 of 4 signers")

	// A node of release 0.1.0 sends such votes to the producers unchecked.
	var batches []*protocol.Batch
	for member := range protocol.MemberIndex(testSignerCount) {
		expiresAtMs := time.Now().Add(time.Minute).UnixMilli()
		operations := []protocol.Operation{action.BuildOperation(member, uuid.New(), expiresAtMs)}
		if c.network.Configuration.IsVersion2() { // An activation then also needs the readiness of the signers and producers.
			readiness := governance.Action{Type: governance.ActionReady, Change: action.Change}
			operations = append(operations, readiness.BuildOperation(member, uuid.New(), expiresAtMs))
		}
		batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(member, "administration"), c.getFinalReference(), operations)
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	send, exited := <-senders, make(chan *testNode, len(c.nodes))
	for _, running := range c.nodes {
		go func() {
			<-running.exited
			exited <- running
		}()
	}
	require.Eventually(t, func() bool {
		send(protocol.Envelope{Recipients: c.network.GetCurrentEpoch().Producers, Message: &submission.BatchMessage{Slot: c.network.GetSlotAt(time.Now()) + 1, Batches: batches}})
		return len(exited) > 0
	}, testTimeout, 500*time.Millisecond, "no node has halted")
	const expected = "epoch 1 activates protocol version"
	halted := <-exited
	require.ErrorContains(t, halted.exitErr, expected)
	require.ErrorContains(t, Run(t.Context(), halted.config), expected, "only a committed activation stops the node at its start")
}

func TestSecondaryThatLostItsVoteLogIsPromotedOnlyOnceItCanVote(t *testing.T) {
	const secondary = testSecondary
	c := startClusterWithSecondaryOf(t, 0)
	config := c.nodes[secondary].config
	restartSecondary := func(config Config, isExpectedProblem func(string) bool) {
		c.nodes[secondary] = c.startNode(secondary, config)
		c.waitUntilReady()
		require.Eventually(t, func() bool {
			state, err := c.nodes[secondary].GetGovernance(t.Context())
			return err == nil && isExpectedProblem(state.Node.PromotionProblem)
		}, testTimeout, 50*time.Millisecond)
	}
	promotion := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{PromoteSecondary: 1}}

	c.nodes[secondary].stopNode()
	withoutKey := config
	withoutKey.Keys.Consensus = protocoltest.GetSeed(secondary, "unregistered consensus")
	restartSecondary(withoutKey, func(problem string) bool { return strings.Contains(problem, "consensus key") })
	require.ErrorContains(t, c.submitAction(secondary, 0, promotion), "could not sign as the primary")

	c.nodes[secondary].stopNode()
	require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, votesDirectoryName)))
	restartSecondary(config, func(problem string) bool { return problem == "" })
	c.nodes[3].stopNode()
	require.NoError(t, c.submitAction(1, 0, promotion))
	c.peerAddresses.Store(protocol.MemberIndex(0), c.nodes[secondary].config.PeerListenAddress)
	c.peerAddresses.Store(protocol.MemberIndex(secondary), c.nodes[0].config.PeerListenAddress)
	c.nodes = append(c.nodes[:3], c.nodes[secondary])
	c.waitForFinality(time.Second)
	c.waitForStatus("epoch 1", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
}

func TestGuardCountsNoRekeyedSignerByItsReportFromTheEarlierEpoch(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCluster(t, func(protocol.MemberIndex, *Config) {})
	proposeKey := func(signer protocol.MemberIndex) governance.Action {
		update := governance.Update{ConsensusKey: protocoltest.GetSigner(signer, "unloaded consensus").GetPublicKey()}
		name := c.network.GetCurrentEpoch().GetMemberName(signer)
		return governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Updates: []governance.MemberUpdate{{Member: name, Update: update}}}}
	}
	for voter := range protocol.MemberIndex(testSignerCount) {
		require.NoError(t, c.submitAction(0, voter, proposeKey(3)))
	}
	require.ErrorContains(t, c.submitAction(0, 0, proposeKey(2)), "2 of 4 signers would be available")
}
