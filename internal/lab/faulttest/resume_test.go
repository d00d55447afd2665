package faulttest

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// pastNode writes a node's real data directory at a simulated time, which a process cannot have.
type pastNode struct {
	core    *consensus.Core
	blocks  *blockstore.Store
	state   *statestore.Store
	voteLog *votelog.Log
}

type loopbackPeers struct{}

func (loopbackPeers) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, true
}

// openPastNode also returns the member's payment key.
func openPastNode(t *testing.T, node devnet.Node, self protocol.MemberIndex) (*pastNode, protocol.Signer) {
	nodeConfig, err := config.Load(node.Command[3], io.Discard)
	requireNoError(t, err)
	n, network := &pastNode{}, protocol.NewNetwork(nodeConfig.Genesis)
	n.blocks, err = blockstore.Open(vfs.Default, filepath.Join(node.DataDirectory, "blocks"), nodeConfig.Logger)
	requireNoError(t, err)
	n.state, err = statestore.Open(statestore.Config{
		Directory: filepath.Join(node.DataDirectory, "state"), Network: network, Self: self, Blocks: n.blocks,
		OpenBalances: func() (io.ReadCloser, error) { return os.Open(nodeConfig.BalancesFile) },
	})
	requireNoError(t, err)
	var votes votelog.Contents
	n.voteLog, votes, err = votelog.Open(vfs.Default, filepath.Join(node.DataDirectory, "votes"))
	requireNoError(t, err)
	n.core, err = consensus.NewCore(consensus.Config{
		Network: network, Self: self, Signer: protocol.NewSigner(nodeConfig.Keys.Consensus), Peers: loopbackPeers{}, Blocks: n.blocks, State: n.state,
		StallTimeout: nodeConfig.StallTimeout, Nonce: [16]byte{1},
	}, network.StartTime, consensus.StoredState{Head: n.state.GetHead().Summary, VoteLog: votes.Records, IsVoteLogIntact: votes.IsIntact})
	requireNoError(t, err)
	return n, protocol.NewSigner(*nodeConfig.Keys.Payment)
}

// advancePastNode runs one step of a node, and delivers its messages at once.
func advancePastNode(t *testing.T, nodes []*pastNode, self protocol.MemberIndex, now time.Time) {
	n := nodes[self]
	output, err := n.core.Advance(now)
	requireNoError(t, errors.Join(err, n.blocks.Flush(), n.voteLog.Write(output.VoteLogRecords, output.ReplacesVoteLog)))
	for _, block := range output.ProducedBlocks {
		output.Messages = append(output.Messages, protocol.Envelope{Recipients: []protocol.MemberIndex{0, 1, 2, 3}, Message: &catchup.BlockResponse{Block: block}})
	}
	for _, envelope := range append(output.Messages, output.SyncedMessages...) {
		for _, recipient := range envelope.Recipients {
			if int(recipient) < len(nodes) && !catchup.IsRequest(envelope.Message.GetType()) {
				nodes[recipient].core.ApplyEvent(now, consensus.MessageEvent{From: self, Message: protocol.AssumeVerified(envelope.Message)})
			}
		}
	}
	for _, commit := range output.Commits {
		requireNoError(t, n.state.Commit(commit.Diffs, commit.Certificate))
		n.core.ApplyEvent(now, consensus.CommitEvent{Commit: commit})
	}
}

// writePastHistory runs the first seconds after genesis, in which member 0 pays 1 USD to member 1.
func (c *cluster) writePastHistory(t *testing.T) protocol.OperationID {
	nodes, paymentSigners, network := make([]*pastNode, signerCount), make([]protocol.Signer, signerCount), protocol.NewNetwork(c.Genesis)
	for member := range protocol.MemberIndex(signerCount) {
		nodes[member], paymentSigners[member] = openPastNode(t, c.Nodes[member], member)
	}
	transfer := protocoltest.NewTransfer(1, 0, 1, 100, network.StartTime.Add(time.Minute).UnixMilli())
	batch, err := protocol.SignBatch(network.GenesisHash, paymentSigners[0], protocol.Reference{Block: network.GenesisHash}, []protocol.Operation{transfer})
	requireNoError(t, err)
	for now := network.StartTime; now.Sub(network.StartTime) < 4*time.Second; now = now.Add(20 * time.Millisecond) {
		for member := range protocol.MemberIndex(signerCount) {
			message := &submission.BatchMessage{Slot: network.GetSlotAt(now) + 1, Batches: []*protocol.Batch{batch}}
			nodes[member].core.ApplyEvent(now, consensus.MessageEvent{Message: protocol.AssumeVerified(message)})
			advancePastNode(t, nodes, member, now)
		}
	}
	for _, n := range nodes {
		if actual := n.state.GetHead().Checkpoint.LedgerSize; actual != 1 {
			t.Fatalf("ledger size of the past history: expected 1, actual %d", actual)
		}
		requireNoError(t, errors.Join(n.voteLog.Close(), n.state.Close(), n.blocks.Close()))
	}
	return transfer.ID
}

// The gap exceeds the merge depth, the maximum lifetime and the duplicate window. Node 4 has never run.
func TestDevnetResumesDaysLater(t *testing.T) {
	t.Parallel()
	c := openCluster(t, devnet.Layout{NodeCount: 5, StartTime: time.Now().Add(-72 * time.Hour)})
	repeat := newTransfer(1)
	repeat.ID = c.writePastHistory(t).String()
	requireNoError(t, c.StartAndWait(newContext(t)))
	second := c.sendTransfer(t, 4, 0)
	first, err := c.retryingClients[0].SubmitTransfer(newContext(t), repeat, client.Options{Wait: true})
	if err != nil || first.Status != client.StatusFinal || time.Since(first.Time) < 71*time.Hour {
		t.Fatalf("repeat of the old transfer: %+v with error %v, expected its first outcome", first, err)
	}
	c.killNodes(t, 0, 1, 2, 3, 4)
	c.startNodes(t, 0, 1, 2, 3, 4)
	c.requireLedger(t, first, second, c.sendTransfer(t, 1, 2))
}
