package node

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func shortenMergeDepth(member protocol.MemberIndex, config *Config) {
	if member == 0 { // The nodes share the genesis, and each reads it once it has started.
		config.Genesis.Timing.MergeDepthMs, config.Genesis.Timing.EpochGraceMs = 4000, 4000
	}
}

func (c *testCluster) waitForLedgerSize(ledgerSize uint64) {
	c.t.Helper()
	c.waitForStatus("the ledger size", func(status client.StatusReport) bool { return status.Checkpoint.LedgerSize == ledgerSize })
}

func (c *testCluster) takeBackup(member protocol.MemberIndex) []byte {
	archive, err := c.nodes[member].OpenBackup(c.t.Context())
	require.NoError(c.t, err)
	defer archive.Close()
	content, err := io.ReadAll(archive)
	require.NoError(c.t, err)
	return content
}

func (c *testCluster) takeSignerBackups() (backups [][]byte) {
	for member := range protocol.MemberIndex(testSignerCount) {
		backups = append(backups, c.takeBackup(member))
	}
	return backups
}

// restoreAll stops every node, and starts those with a backup from it, the last member first. Every signer overrides its recovery.
func (c *testCluster) restoreAll(backups [][]byte) {
	for _, running := range c.nodes {
		running.stopNode()
	}
	for member := len(backups) - 1; member >= 0; member-- {
		config := c.nodes[member].config
		config.DataDirectory, config.TokensDirectory = c.t.TempDir(), c.t.TempDir()
		_, err := Restore(c.t.Context(), config, bytes.NewReader(backups[member]))
		require.NoError(c.t, err)
		if member < testSignerCount {
			require.NoError(c.t, OverrideRecovery(config.DataDirectory, config.TokensDirectory))
		}
		c.nodes[member] = c.startNode(protocol.MemberIndex(member), config)
	}
}

func TestLedgerContinuesFromTheNewestBackupOfASubscriber(t *testing.T) {
	testtier.RequireFull(t)
	const otherSubscriber = testPlainMember + 1
	c := startFixtureCluster(t, protocoltest.NewFixture(testSignerCount+2, testSignerCount, testSignerCount), nil)
	backups := c.takeSignerBackups()
	c.payWithMemo(otherSubscriber, otherSubscriber) // No restored node has this memo.
	paid := c.payWithMemo(testPlainMember, 2)
	c.restoreAll(append(backups, c.takeBackup(testPlainMember)))
	c.nodes = c.nodes[:otherSubscriber]
	c.waitForLedgerSize(2)
	c.waitUntilReady()
	require.EqualValues(t, 2, *c.payWithMemo(1, 2).Position)
	c.requireMemo(c.nodes[2], paid, paid.Memo)
}

func TestLedgerContinuesFromASubscribersBackupWithoutTheLostMemos(t *testing.T) {
	testtier.RequireFull(t)
	const otherSubscriber = testPlainMember + 1
	c := startFixtureCluster(t, protocoltest.NewFixture(testSignerCount+2, testSignerCount, testSignerCount), nil)
	backups, olderBackup := c.takeSignerBackups(), c.takeBackup(otherSubscriber)
	// Both parties lose each of these memos, so that no quorum has all of its own.
	betweenSigners, toSubscriber := c.payWithMemo(0, 1), c.payWithMemo(2, otherSubscriber)
	surviving := c.payWithMemo(testPlainMember, 0)
	c.waitForLedgerSize(3)
	c.restoreAll(append(backups, c.takeBackup(testPlainMember), olderBackup))
	require.Eventually(t, func() bool {
		status, err := c.nodes[otherSubscriber].GetStatus(t.Context())
		return err == nil && status.Checkpoint.LedgerSize == 3
	}, 4*testTimeout, 100*time.Millisecond)
	c.waitUntilReady()
	later := c.payWithMemo(1, otherSubscriber)
	require.EqualValues(t, 3, *later.Position)
	c.requireMemo(c.nodes[otherSubscriber], later, later.Memo)
	c.requireMemo(c.nodes[0], surviving, surviving.Memo)

	c.nodes[0].stopNode()
	c.nodes[0] = c.startNode(0, c.nodes[0].config)
	c.waitUntilReady()
	for party, paid := range map[int]*client.Operation{0: betweenSigners, 1: betweenSigners, otherSubscriber: toSubscriber} {
		stored, err := c.nodes[party].GetTransfer(t.Context(), paid.Debtor, paid.ID, client.Options{})
		require.NoError(t, err)
		require.Equal(t, []any{client.StatusFinal, paid.Position, true}, []any{stored.Status, stored.Position, stored.IsMemoUnreadable})
		for _, path := range []string{"/v1/transfers", "/v1/ledger", "/v1/transfers/" + paid.Debtor + "/" + paid.ID + "/receipt"} {
			require.Contains(t, c.nodes[party].readResponse(t, path), paid.ID, path)
		}
	}
}

func TestLedgerContinuesFromABackupWhoseIdentityKeyTheOthersLack(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	backups, config := c.takeSignerBackups(), c.nodes[testPlainMember].config
	rotated := protocoltest.GetSeed(testPlainMember, "rotated identity")
	c.nodes[testPlainMember].stopNode()
	update := governance.Update{IdentityKey: protocol.NewSigner(rotated).GetPublicKey()}
	update.AddProofs(c.network.GenesisHash, config.Member, protocol.NewSigner(rotated))
	config.Keys.Rotated.Identity = [][32]byte{rotated}
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	c.requireUpdate(testPlainMember, update)
	c.waitForStatus("the rotation", func(status client.StatusReport) bool {
		return status.Checkpoint.Epoch == 1 && status.State == client.NodeReady
	})
	paid := c.payWithMemo(testPlainMember, 2)
	backups = append(backups, c.takeBackup(testPlainMember))
	c.nodes[testPlainMember].config.Keys.Identity, c.nodes[testPlainMember].config.Keys.Rotated = rotated, RotatedKeys{} // The old key is destroyed.
	c.restoreAll(backups)
	c.waitForRestoredEntry(paid)
	c.requireMemo(c.nodes[2], paid, paid.Memo)
	c.waitUntilReady()
	require.Greater(t, *c.payWithMemo(1, 2).Position, *paid.Position)
}

// waitForRestoredEntry returns once every node has paid, which only one backup held. The signers poll random peers for
// the history of later epochs, which can exceed testTimeout.
func (c *testCluster) waitForRestoredEntry(paid *client.Operation) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			status, err := node.GetStatus(c.t.Context())
			return err != nil || status.Checkpoint.LedgerSize <= *paid.Position
		})
	}, 6*testTimeout, 50*time.Millisecond)
}

func TestOverriddenSignersFinalizeNothingBelowABackupOfALaterEpoch(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	backups := c.takeSignerBackups()
	for _, address := range []string{"127.0.0.1:101", "127.0.0.1:102"} {
		c.requireUpdate(testPlainMember, governance.Update{Address: address})
	}
	paid := c.payWithMemo(testPlainMember, 2)
	backups = append(backups, c.takeBackup(testPlainMember))
	var servesHistory atomic.Bool // Until then, only its replies to the restart queries show its ledger.
	c.nodes[testPlainMember].config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if servesHistory.Load() || envelope.Message.GetType().GetRange() == protocol.FirstFinalityMessageType {
				send(envelope)
			}
		}
	}
	c.restoreAll(backups)
	all := c.nodes
	c.nodes = all[:testSignerCount]
	c.waitForStatus("the end of epoch 0", func(status client.StatusReport) bool {
		return strings.Contains(status.Finality.SignerReason, "another node has finalized")
	})
	c.nodes = all
	servesHistory.Store(true)
	c.waitForRestoredEntry(paid)
	c.requireMemo(c.nodes[2], paid, paid.Memo)
	c.waitUntilReady()
	require.Greater(t, *c.payWithMemo(1, 2).Position, *paid.Position)
}

func (n *testNode) readResponse(t *testing.T, path string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.config.APIListenAddress+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+n.config.APIToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", path, body)
	return string(body)
}

func TestReturningSignerCatchesUpFromSubscribers(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, shortenMergeDepth)
	// A node that stops before it has recorded its first catch-up asks the signers for a snapshot for 12 s at its next start.
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(c.nodes[0].config.DataDirectory, snapshotDirectoryName, "joining"))
		return os.IsNotExist(err)
	}, testTimeout, 20*time.Millisecond)
	c.nodes[0].stopNode()
	c.payWithMemo(1, 2)
	credit := c.payWithMemo(1, 0) // The subscriber has this memo only in its archive.
	subscriber := c.nodes[testPlainMember]
	require.Eventually(t, func() bool {
		status, err := subscriber.GetStatus(t.Context())
		return err == nil && slices.Equal(status.Archive.Ranges, []client.ArchiveRange{{EndPosition: 2, KeeperCount: testSignerCount}})
	}, 3*testTimeout, 100*time.Millisecond)
	for _, signer := range c.nodes[1:testSignerCount] {
		signer.stopNode()
	}
	c.nodes = []*testNode{c.startNode(0, c.nodes[0].config), subscriber}
	c.requireMemo(c.nodes[0], credit, credit.Memo)
}

func TestGapsAreFilledOnlyFromABackupThatTheLedgerContains(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, shortenMergeDepth)
	c.payWithMemo(0, testPlainMember)
	c.waitForLedgerSize(1)
	backups, contained := c.takeSignerBackups(), c.takeBackup(testPlainMember)
	c.payWithMemo(testPlainMember, 0)
	abandoned := c.takeBackup(testPlainMember)
	c.restoreAll(backups)
	all := c.nodes
	c.nodes = all[:testSignerCount]
	c.waitUntilReady()
	for range 3 { // The snapshot's frontier then has no node that a backup can compute.
		c.payWithMemo(1, testPlainMember)
	}
	c.waitForFinality(10 * time.Second) // Both kept snapshots then follow the transfers.
	c.nodes = all
	config := c.downloadSnapshot(testPlainMember)

	for _, assumed := range []BackupAssumptions{{}, {IsUnaltered: true, IsOfSameLedger: true}} {
		result, err := FillGaps(t.Context(), config, bytes.NewReader(abandoned), assumed)
		require.ErrorIs(t, err, statestore.ErrOtherLedger)
		require.Zero(t, result.FilledEntryCount)
	}
	result, err := FillGaps(t.Context(), config, bytes.NewReader(contained), BackupAssumptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.FilledEntryCount)

	for _, signer := range all[:testSignerCount] {
		signer.stopNode()
	}
	_, err = FillGaps(t.Context(), config, bytes.NewReader(abandoned), BackupAssumptions{})
	require.ErrorIs(t, err, ErrUnprovenBackup)
}

func TestBackupStaysAuthenticAfterItsPaymentKeyIsDestroyed(t *testing.T) {
	c := startCluster(t, nil)
	config, fromGenesis := c.nodes[testPlainMember].config, c.takeBackup(testPlainMember)
	c.nodes[testPlainMember].stopNode()
	rotated := protocoltest.GetSeed(testPlainMember, "rotated payment")
	update := governance.Update{PaymentKey: protocol.NewSigner(rotated).GetPublicKey()}
	update.AddProofs(c.network.GenesisHash, config.Member, protocol.NewSigner(rotated))
	c.requireUpdate(testPlainMember, update)
	config.Keys.Payment = &rotated
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	fromRotation := c.takeBackup(testPlainMember)
	c.nodes[testPlainMember].stopNode()
	config.Keys.Payment = new(protocoltest.GetSeed(testPlainMember, "unregistered payment"))
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	withoutListedKey := c.takeBackup(testPlainMember)

	isAuthentic := func(content []byte, keys Keys) bool {
		config.DataDirectory, config.Keys = t.TempDir(), keys
		result, err := Restore(t.Context(), config, bytes.NewReader(content))
		require.NoError(t, err)
		return result.Quarantine == nil
	}
	keys := config.Keys
	keys.Payment = new(protocoltest.GetSeed(testPlainMember, "latest payment"))
	require.True(t, isAuthentic(fromGenesis, keys))
	require.True(t, isAuthentic(fromRotation, keys))
	require.False(t, isAuthentic(withoutListedKey, keys))
	keys.Identity, keys.Consensus = protocoltest.GetSeed(testPlainMember, "new identity"), protocoltest.GetSeed(testPlainMember, "new consensus")
	require.False(t, isAuthentic(fromRotation, keys))
}
