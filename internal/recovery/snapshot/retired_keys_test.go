package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

// storeFalseSnapshot stores a copy of node's latest snapshot in which every opening balance is doubled.
func storeFalseSnapshot(t *testing.T, node *testNode) Descriptor {
	storeChunk := func(data []byte) protocol.Hash {
		require.NoError(t, node.Directory.writeChunk(t.Context(), sha256.Sum256(data), data))
		return sha256.Sum256(data)
	}
	descriptor := node.GetSnapshots()[1]
	content, err := node.Directory.readManifest(descriptor)
	require.NoError(t, err)
	accounts, err := node.Directory.readChunk(content.accounts[0])
	require.NoError(t, err)
	content.accounts[0] = storeChunk(bytes.ReplaceAll(accounts,
		binary.LittleEndian.AppendUint64(nil, protocoltest.OpeningBalance), binary.LittleEndian.AppendUint64(nil, 2*protocoltest.OpeningBalance)))
	descriptor.Manifest = storeChunk(content.appendTo(nil))
	return descriptor
}

// startRetiredAttesters returns a cluster in which two of four keys, less than a quorum, attest a false
// snapshot. Both were replaced at the end of epoch 1. The other signers report epoch 2.
func startRetiredAttesters(t *testing.T) *testCluster {
	const retiredKeyCount = 2
	cluster := newTestCluster(t)
	signers := cluster.startSigners(13)
	var rotations []*protocol.Batch
	for _, signer := range signers[:retiredKeyCount] {
		rotated := protocoltest.GetSigner(signer.Self, "rotated consensus")
		update := &governance.Update{ConsensusKey: rotated.GetPublicKey()}
		if epoch := cluster.chain.Network.GetCurrentEpoch(); epoch.IsVersion2() {
			update.AddProofs(cluster.chain.Network.GenesisHash, epoch.GetMemberName(signer.Self), rotated)
		}
		action := governance.Action{Type: governance.ActionUpdate, Update: update}
		rotations = append(rotations, cluster.chain.SignBatch(action.BuildOperation(signer.Self, protocol.OperationID{2}, 0)))
		offer := &Offer{Epoch: 1, Snapshots: []Descriptor{storeFalseSnapshot(t, signer)}}
		offer.Sign(cluster.chain.Network.GenesisHash, protocoltest.GetSigner(signer.Self, "consensus"))
		cluster.rewriters.Store(signer.Self, func(message protocol.Message) protocol.Message {
			if _, isOffer := message.(*Offer); isOffer {
				return offer
			}
			return message
		})
	}
	cluster.diffs = append(cluster.diffs, cluster.chain.CommitBlock(testBlockSlots, rotations...))
	cluster.extendChain(3)
	epoch := cluster.chain.State.GetHead().Configuration
	require.EqualValues(t, 2, epoch.Number)
	for _, signer := range signers[:retiredKeyCount] {
		require.Equal(t, protocoltest.GetSigner(signer.Self, "rotated consensus").GetPublicKey(), epoch.Members[signer.Self].Keys.Consensus)
	}
	for _, signer := range signers[retiredKeyCount:] {
		cluster.commitUpTo(signer, len(cluster.diffs))
	}
	return cluster
}

func TestRetiredKeysCannotAttestASnapshot(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkRetiredKeysCannotAttestASnapshot)
}

func checkRetiredKeysCannotAttestASnapshot(t *testing.T) {
	t.Parallel()
	const joinCount = 30
	cluster := startRetiredAttesters(t)
	// A joining node asks its peers in a random order, so the join is repeated.
	for joinIndex := range joinCount {
		joiner := cluster.startNode(testJoiner, vfs.NewMem())
		if errors.Is(joiner.joinIfBehind(t.Context()), ErrRestart) {
			joiner = cluster.restartNode(joiner)
		}
		if account, _ := joiner.State.GetAccount(testJoiner, []byte("eur")); account.Balance != protocoltest.OpeningBalance {
			head, matchCount := joiner.State.GetHead().Summary, 0
			executor := ledger.NewExecutor(joiner.Network, joiner.State, head)
			for _, certified := range cluster.diffs[head.Height:] {
				if executed, err := executor.Execute(certified.Parent, certified.Blocks); err == nil && executed.Checkpoint == certified.Checkpoint {
					matchCount++
				}
			}
			t.Errorf("join %d installed the balance %d, expected %d; that state reproduces %d of the %d later checkpoints",
				joinIndex, account.Balance, protocoltest.OpeningBalance, matchCount, len(cluster.diffs[head.Height:]))
		}
		joiner.stop()
	}
}

// The tests of a join pass without this, because the other signers attest a later snapshot.
func TestOffersOfRetiredKeysAreNotCounted(t *testing.T) {
	t.Parallel()
	joiner := startRetiredAttesters(t).startNode(testJoiner, vfs.NewMem())
	offers := joiner.collectLatestOffers(t.Context())
	require.Len(t, offers, testSignerCount)
	require.Equal(t, 2, joiner.epochs.countOffers(offers, 0).validCount)
}

// The joining signer and the two retired keys would be a quorum of epoch 1.
func TestJoinWaitsWhileOnlyRetiredKeysRespond(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkJoinWaitsWhileOnlyRetiredKeysRespond)
}

func checkJoinWaitsWhileOnlyRetiredKeysRespond(t *testing.T) {
	t.Parallel()
	cluster := startRetiredAttesters(t)
	cluster.services.Delete(protocol.MemberIndex(2))
	require.NoError(t, cluster.startNode(3, vfs.NewMem()).joinIfBehind(t.Context()))
}

func TestJoinFollowsAnEpochThatOnlyANonSignerProves(t *testing.T) {
	t.Parallel()
	cluster := startRetiredAttesters(t)
	cluster.commitUpTo(cluster.startNode(testJoiner, vfs.NewMem()), len(cluster.diffs))
	cluster.services.Delete(protocol.MemberIndex(2))
	joiner := cluster.startNode(3, vfs.NewMem())
	require.NoError(t, joiner.joinIfBehind(t.Context()))
	requireEqual(t, "proven epoch", 2, joiner.Network.GetPeerEpoch().Number)
}

// Every peer serves a longer ledger that the keys of epoch 0 certified after their retirement.
func TestJoinRefusesAForkBeforeTheTrustedCheckpoint(t *testing.T) {
	versiontest.RunOnVersions(t, checkJoinRefusesAForkBeforeTheTrustedCheckpoint)
}

func checkJoinRefusesAForkBeforeTheTrustedCheckpoint(t *testing.T) {
	genuine, fork := newTestCluster(t), newTestCluster(t)
	genuine.diffs = append(genuine.diffs, genuine.chain.CommitBlock(testBlockSlots))
	source := genuine.startSigners(8)[0]
	genuine.commitUpTo(source, 9)
	source.followEpochs(t.Context(), nil)
	fork.startSigners(22)
	joiner := fork.startNode(testJoiner, vfs.NewMem())
	joiner.Network.SetProvenEpochs(source.epochs.getProvenEpochs())
	require.NoError(t, joiner.joinIfBehind(t.Context()))
	requireEqual(t, "epochs taken from the fork", 0, len(joiner.epochs.transitions))

	// A replay verifies certificates with the same network.
	for _, diff := range genuine.diffs {
		require.NoError(t, joiner.Network.Verify(genuine.signCertificate(diff)))
	}
	for _, diff := range []*ledger.Diff{fork.diffs[8], newTestCluster(t).chain.CommitBlock(10 * testBlockSlots)} {
		if err := joiner.Network.Verify(fork.signCertificate(diff)); err == nil || !strings.Contains(err.Error(), "proven to end") {
			t.Errorf("certificate of slot %d: error %v, expected a contradiction of the trusted checkpoint", diff.Checkpoint.Slot, err)
		}
	}
}
