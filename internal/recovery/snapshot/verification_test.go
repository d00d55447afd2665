package snapshot

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// restoredHeight is two blocks after a snapshot.
const restoredHeight = 30

// restoreNode builds a node whose diff at height has passed through alter, and verifies it as a restored one.
func restoreNode(t *testing.T, version uint32, isPruned bool, height int, alter func(*testCluster, *ledger.Diff)) (*testCluster, *testNode, error) {
	cluster := newTestCluster(t)
	cluster.fixture.Genesis.Configuration.ProtocolVersion = version
	cluster.chain = chaintest.NewChain(t, cluster.fixture)
	cluster.startSigners(restoredHeight)
	cluster.diffs[height-1] = new(*cluster.diffs[height-1])
	alter(cluster, cluster.diffs[height-1])
	node := cluster.startNode(testJoiner, vfs.NewMem())
	if isPruned {
		// An installation prunes all earlier history, and leaves a gap.
		cluster.commitUpTo(node, 10)
		offers := node.collectLatestOffers(t.Context())
		require.NoError(t, node.downloadSnapshot(t.Context(), node.epochs.countOffers(offers, 0)))
		node = cluster.restartNode(node)
		_, err := node.State.Prune(node.State.GetHead().Checkpoint.Slot, t.Context().Err)
		require.NoError(t, err)
	}
	cluster.commitUpTo(node, restoredHeight)
	err := cluster.verifyNode(node)
	return cluster, cluster.restartNode(node), err
}

func (c *testCluster) verifyNode(node *testNode) error {
	node.stop()
	blocks, err := blockstore.Open(node.fs, "/blocks", slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	defer blocks.Close()
	return node.Directory.VerifyRestoredState(c.t.Context(), c.newStateConfig(node.Self, node.fs, blocks), func(*statestore.Store) error { return nil })
}

// alterUnusedBalance keeps the supply, so the store still opens.
func alterUnusedBalance(_ *testCluster, diff *ledger.Diff) {
	diff.Accounts = append(slices.Clone(diff.Accounts), ledger.AccountChange{Member: 1, Name: []byte("eur"), Account: ledger.Account{Currency: protocoltest.EUR, Balance: 1}},
		ledger.AccountChange{Member: 2, Name: []byte("eur"), Account: ledger.Account{Currency: protocoltest.EUR, Balance: 2*protocoltest.OpeningBalance - 1}})
}

func alterOutcome(_ *testCluster, diff *ledger.Diff) {
	diff.Outcomes = []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeInsufficientFunds}
}

// alterRunningBalance is undone by the account's next transfer, so only the statement keeps it.
func alterRunningBalance(_ *testCluster, diff *ledger.Diff) {
	diff.Accounts = slices.Clone(diff.Accounts)
	diff.Accounts[slices.IndexFunc(diff.Accounts, func(change ledger.AccountChange) bool { return string(change.Name) == "usd" })].Balance++
}

func TestAlteredBackupFailsVerification(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkAlteredBackupFailsVerification)
}

func checkAlteredBackupFailsVerification(t *testing.T) {
	for name, test := range map[string]struct {
		isPruned bool
		height   int
		alter    func(*testCluster, *ledger.Diff)
		expected string
	}{
		"balance":                    {false, 1, alterUnusedBalance, "account member-001/eur has 1 minor units"},
		"balance after the snapshot": {true, 29, alterUnusedBalance, "account member-001/eur has 1 minor units"},
		"outcome":                    {false, 1, alterOutcome, "have the log root"},
		"outcome after the snapshot": {true, 29, alterOutcome, "have the log root"},
		"statement":                  {false, 4, alterRunningBalance, "but its entries give"},
		"pruned statement":           {true, 4, alterRunningBalance, "but its entries give"},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := restoreNode(t, versiontest.SelectVersion(t, protocol.Version1), test.isPruned, test.height, test.alter)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestGenuineBackupWaitsForTheSignersOnlyIfItIsPruned(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{protocol.Version1, protocol.Version2} {
		for _, isPruned := range []bool{false, true} {
			cluster, node, err := restoreNode(t, version, isPruned, 1, func(*testCluster, *ledger.Diff) {})
			require.NoError(t, err)
			require.Equal(t, isPruned, node.IsStateUnconfirmed())
			for signer := range protocol.MemberIndex(testSignerCount - 1) {
				cluster.rewriters.Store(signer, func(protocol.Message) protocol.Message { return &Offer{} })
			}
			require.NoError(t, node.compareLatestSnapshot(t.Context()))
			require.Equal(t, isPruned, node.IsStateUnconfirmed(), "with one attester")
			cluster.rewriters.Clear()
			require.NoError(t, node.compareLatestSnapshot(t.Context()))
			require.False(t, node.IsStateUnconfirmed())
			require.False(t, cluster.restartNode(node).IsStateUnconfirmed())
		}
	}
}

func TestPrunedHistoryOfAnUnauthenticatedBackupIsAGapFromTheFirstStart(t *testing.T) {
	cluster, node, err := restoreNode(t, protocol.Version2, true, 1, func(*testCluster, *ledger.Diff) {})
	require.NoError(t, err)
	require.NotZero(t, node.State.GetCoverage().Gaps[0].FirstPosition)
	node.stop()
	blocks, err := blockstore.Open(node.fs, "/blocks", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, errors.Join(node.Directory.MarkRestoredHistory(cluster.newStateConfig(node.Self, node.fs, blocks)), blocks.Close()))
	require.NoError(t, node.Directory.MarkRestoredHistory(statestore.Config{}), "a later start opens nothing")
	node = cluster.restartNode(node)
	require.Equal(t, node.State.GetCoverage().FirstPosition, node.State.GetCoverage().CountGapEntries())
	require.True(t, node.IsStateUnconfirmed())
}

// The snapshot has the same wrong balance as the state, so only the signers can tell.
func TestConsistentlyAlteredBackupIsNeverConfirmed(t *testing.T) {
	versiontest.RunOnVersions(t, checkConsistentlyAlteredBackupIsNeverConfirmed)
}

func checkConsistentlyAlteredBackupIsNeverConfirmed(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.extendChain(restoredHeight)
	genuine := *cluster.diffs[0]
	alterUnusedBalance(cluster, cluster.diffs[0])
	cluster.startSigners(0)
	node := cluster.startNode(testJoiner, vfs.NewMem())
	offers := node.collectLatestOffers(t.Context())
	require.NoError(t, node.downloadSnapshot(t.Context(), node.epochs.countOffers(offers, 0)))
	node = cluster.restartNode(node)
	cluster.commitUpTo(node, restoredHeight)
	require.NoError(t, cluster.verifyNode(node))

	cluster.diffs[0] = &genuine
	cluster.startSigners(0)
	node = cluster.restartNode(node)
	require.ErrorIs(t, node.compareLatestSnapshot(t.Context()), ErrStateDiverged)
	require.True(t, node.IsStateUnconfirmed())
}
