package node

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func newTransferWithMemo(creditor protocol.MemberIndex) client.TransferRequest {
	id := uuid.NewString()
	return client.TransferRequest{
		ID: id, DebitAccount: "usd", Creditor: protocoltest.NewMember(creditor).Name, CreditAccount: "usd", Amount: "0.01", Currency: "USD", Memo: strings.Repeat(id, 8),
	}
}

// payWithMemo returns a final transfer from the node at debtor.
func (c *testCluster) payWithMemo(debtor int, creditor protocol.MemberIndex) *client.Operation {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	results, err := c.nodes[debtor].SubmitTransfers(ctx, []client.TransferRequest{newTransferWithMemo(creditor)}, client.Options{Wait: true})
	require.NoError(c.t, err)
	require.Equal(c.t, client.StatusFinal, results[0].Status)
	return results[0].Operation
}

// startMemoLoad submits transfers at debtor until the returned function is called, so that some are always unfinalized.
func (c *testCluster) startMemoLoad(debtor *testNode, creditor protocol.MemberIndex) (stopLoad func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = debtor.SubmitTransfers(ctx, []client.TransferRequest{newTransferWithMemo(creditor)}, client.Options{}) // A restart refuses some.
		}
	})
	stopLoad = func() {
		cancel()
		sender.Wait()
	}
	c.t.Cleanup(stopLoad)
	return stopLoad
}

func (c *testCluster) requireMemo(reader *testNode, expected *client.Operation, expectedMemo string) {
	c.t.Helper()
	var actual client.Operation
	require.Eventually(c.t, func() bool {
		var err error
		actual, err = reader.GetTransfer(c.t.Context(), expected.Debtor, expected.ID, client.Options{})
		return err == nil && actual.Status == client.StatusFinal
	}, testTimeout, 20*time.Millisecond)
	require.Equal(c.t, expected.Position, actual.Position)
	require.Equal(c.t, expectedMemo, actual.Memo)
}

var subscriptionBlocksPattern = regexp.MustCompile(`(?m)^lindqvist_subscription_blocks_total [1-9]`)

func hasSubscriptionBlocks(running *testNode) bool {
	response, err := http.Get("http://" + running.config.APIListenAddress + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return subscriptionBlocksPattern.MatchReader(bufio.NewReader(response.Body))
}

// countFilteredBlocks stops running, and counts its filtered blocks in the past of epoch 0's end, and those that the
// DAG of a later epoch has beyond that. Without a later epoch, all count as the first.
func countFilteredBlocks(t *testing.T, running *testNode) (firstEpochCount, laterCount int) {
	running.stopNode()
	blocks, err := blockstore.Open(vfs.Default, filepath.Join(running.config.DataDirectory, blocksDirectoryName), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, blocks.Close()) }()
	var last *protocol.Header
	var epochEnd protocol.Anchor
	require.NoError(t, blocks.ScanRecords(0, func(header *protocol.Header, _ []byte) error {
		if last = header; header.Anchor.View == (protocol.View{Epoch: 1}) {
			epochEnd = header.Anchor
		}
		return nil
	}))
	countInPast := func(block protocol.Hash, slot protocol.Slot) (count int) {
		require.NoError(t, blocks.ScanPast(block, slot, 0, func(header *protocol.Header, _ []byte) error {
			isFiltered, err := blocks.IsFiltered(header.Hash)
			if isFiltered {
				count++
			}
			return err
		}))
		return count
	}
	totalCount := countInPast(last.Hash, last.Slot)
	if epochEnd.Slot == 0 {
		return totalCount, 0
	}
	firstEpochCount = countInPast(epochEnd.Block, epochEnd.Slot)
	return firstEpochCount, totalCount - firstEpochCount
}

func TestSubscriberKeepsItsMemosAcrossARestartAndALostDisk(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCluster(t, nil)
	c.startMemoLoad(c.nodes[1], 2)
	credit, debit, foreign := c.payWithMemo(0, testPlainMember), c.payWithMemo(testPlainMember, 0), c.payWithMemo(0, 1)
	for _, losesDisk := range []bool{false, true, false} {
		subscriber := c.nodes[testPlainMember]
		c.requireMemo(subscriber, credit, credit.Memo)
		c.requireMemo(subscriber, debit, debit.Memo)
		c.requireMemo(subscriber, foreign, "")
		query := client.LedgerQuery{Limit: int(*foreign.Position) + 1, IncludeEncoding: true, OmitMemos: true}
		expected, err := c.nodes[0].ReadLedger(t.Context(), query)
		require.NoError(t, err)
		actual, err := subscriber.ReadLedger(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, expected.Entries, actual.Entries)

		filteredCount, _ := countFilteredBlocks(t, subscriber)
		require.Positive(t, filteredCount)
		credit = c.payWithMemo(0, testPlainMember)
		if losesDisk {
			require.NoError(t, os.RemoveAll(subscriber.config.DataDirectory))
			require.NoError(t, Initialize(subscriber.config.DataDirectory))
		}
		c.nodes[testPlainMember] = c.startNode(testPlainMember, subscriber.config)
		c.waitUntilReady()
	}
}

func TestSubscriberThatGainsARoleVotesOnlyForWholeBlocks(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var startCount atomic.Int32
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == testPlainMember {
			config.Hooks.WrapListener = func(listener net.Listener) net.Listener {
				startCount.Add(1)
				return listener
			}
		}
	})
	stopLoad, earlierStartCount := c.startMemoLoad(c.nodes[1], 2), startCount.Load()
	earlier := c.payWithMemo(1, 2)
	change := &governance.Change{Roles: []governance.Roles{{Member: "member-000"}, {Member: "member-004", IsProducer: true, IsSigner: true}}}
	for member := range protocol.MemberIndex(4) {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionPropose, Change: change}))
	}
	for member := protocol.MemberIndex(1); member <= testPlainMember; member++ {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionReady, Change: change}))
	}
	c.waitForStatus("epoch 1", func(status client.StatusReport) bool {
		return status.Checkpoint.Epoch == 1 && status.State == client.NodeReady
	})
	c.nodes[3].stopNode() // The quorum needs the new signer.
	// Until its subscription starts, the former holder can still get whole blocks.
	require.Eventually(t, func() bool { return hasSubscriptionBlocks(c.nodes[0]) }, testTimeout, 20*time.Millisecond)
	c.requireMemo(c.nodes[0], c.payWithMemo(1, 2), "")
	credit := c.payWithMemo(1, 0)
	c.requireMemo(c.nodes[0], credit, credit.Memo)
	require.Equal(t, earlierStartCount, startCount.Load(), "the new role interrupted the node's API")

	// Only the holders of epoch 0 have its memos, and the first of them has become a subscriber.
	stopLoad()
	creditor := c.nodes[2].config
	c.nodes[1].stopNode()
	c.nodes[2].stopNode()
	creditor.DataDirectory = t.TempDir()
	require.NoError(t, Initialize(creditor.DataDirectory))
	restarted := c.startNode(2, creditor)
	require.Eventually(t, func() bool {
		status, err := restarted.GetStatus(t.Context())
		return err == nil && status.Checkpoint.Epoch == 1
	}, testTimeout, 20*time.Millisecond)
	c.nodes[1], c.nodes[3] = c.startNode(1, c.nodes[1].config), c.startNode(3, c.nodes[3].config)
	c.requireMemo(restarted, earlier, earlier.Memo)

	firstEpochCount, laterCount := countFilteredBlocks(t, c.nodes[testPlainMember])
	require.Positive(t, firstEpochCount)
	require.Zero(t, laterCount)
	firstEpochCount, laterCount = countFilteredBlocks(t, c.nodes[0])
	require.Zero(t, firstEpochCount)
	require.Positive(t, laterCount)
}

func TestSecondaryThatIsPromotedInAStallVotesOnlyForWholeBlocks(t *testing.T) {
	c := startClusterWithSecondaryOf(t, 0)
	secondary := c.nodes[testSecondary]
	c.startMemoLoad(c.nodes[1], 2)
	// Only a block with a foreign memo that is final before the promotion is sure to stay filtered.
	require.Eventually(t, func() bool { return hasSubscriptionBlocks(secondary) }, testTimeout, 20*time.Millisecond)
	c.requireMemo(secondary, c.payWithMemo(1, 2), "")
	earlier := c.payWithMemo(1, 0)
	c.requireMemo(secondary, earlier, earlier.Memo)
	state, err := administration.FetchState(t.Context(), secondary.Client)
	require.NoError(t, err)
	promotion, err := state.SignAction(protocoltest.GetSigner(0, "administration"), governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{PromoteSecondary: 1}})
	require.NoError(t, err)

	c.nodes[0].stopNode()
	c.nodes[3].stopNode()
	_, err = secondary.SubmitBatch(t.Context(), client.SignedBatch{Encoded: promotion.Encoded}, client.Options{})
	require.NoError(t, err)
	pending, err := c.nodes[1].SubmitTransfers(t.Context(), []client.TransferRequest{newTransferWithMemo(0)}, client.Options{})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		operation, err := secondary.GetTransfer(t.Context(), pending[0].Debtor, pending[0].ID, client.Options{})
		return err == nil && operation.Status == client.StatusTentative
	}, testTimeout, 20*time.Millisecond)

	returned := c.startNode(3, c.nodes[3].config)
	c.nodes = []*testNode{c.nodes[1], c.nodes[2], returned}
	c.waitForStatus("epoch 1", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.peerAddresses.Store(protocol.MemberIndex(0), secondary.config.PeerListenAddress)
	returned.stopNode() // The quorum needs the promoted node.
	c.nodes[2] = secondary
	c.waitForFinality(time.Second)
	credit := c.payWithMemo(0, 0)
	c.requireMemo(secondary, credit, credit.Memo)

	firstEpochCount, laterCount := countFilteredBlocks(t, secondary)
	require.Positive(t, firstEpochCount)
	require.Zero(t, laterCount)
}
