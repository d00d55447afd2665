package submission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// externalSigner makes SignBatch defer the signature.
type externalSigner struct{ protocol.Signer }

func (s externalSigner) RequestSignature(_ context.Context, message []byte) (protocol.Signature, error) {
	return s.Sign(message), nil
}

// newAttestingHarness returns a router on a ledger that has forgotten IDs, and a function that signs an undated transfer of member.
func newAttestingHarness(t *testing.T, identitySigner protocol.Signer) (*harness, func(protocol.MemberIndex, protocol.Signer) *protocol.Batch) {
	h := newHarnessFrom(protocoltest.NewVersion5Fixture(60, 50, 50).Genesis)
	h.router = NewRouter(RouterConfig{Network: h.network, Self: routingMember, IdentitySigner: identitySigner, Peers: h}, h.now, h.network.GetGenesisCheckpoint())
	reference := protocol.Reference{Slot: h.network.Timing.CountSlots(h.network.Timing.DuplicateWindowMs)}
	return h, func(member protocol.MemberIndex, signer protocol.Signer) *protocol.Batch {
		transfer := protocoltest.NewTransfer(1, member, 0, 5, h.network.GetSlotTimeMs(reference.Slot))
		batch, err := protocol.SignBatch(h.network.GenesisHash, signer, reference, []protocol.Operation{transfer})
		require.NoError(t, err)
		return batch
	}
}

func requireOnlyTracked(t *testing.T, r *Router) *trackedBatch {
	require.Len(t, r.tracked, 1)
	return r.unsent[len(r.unsent)-1].trackedBatch
}

func TestPendingBatchIsCountersignedAgainAfterAnIdentityRotation(t *testing.T) {
	rotatedSeed := [32]byte{2}
	h, signTransfer := newAttestingHarness(t, protocol.NewKeySet(protocoltest.GetSeed(routingMember, "identity"), rotatedSeed))
	batch := signTransfer(routingMember, protocoltest.GetSigner(routingMember, "payment"))
	h.router.AddBatch(batch)
	h.router.AddBatch(batch)
	require.True(t, requireOnlyTracked(t, h.router).batch.IsAttestedIn(h.network.GetCurrentEpoch().Configuration))
	next := protocoltest.NewVersion5Fixture(60, 50, 50).Genesis.Configuration
	next.Number, next.Members[routingMember].Keys.Identity = 1, protocol.NewSigner(rotatedSeed).GetPublicKey()
	h.network.AddEpoch(&next)
	h.router.HandleCommit(h.now, nil)
	tracked := requireOnlyTracked(t, h.router)
	require.True(t, tracked.hasAuthority && tracked.batch.IsAttestedIn(&next))
	require.NoError(t, h.network.Verify(tracked.batch))
}

func TestRouterCountersignsNoBatchOfAnotherMember(t *testing.T) {
	h, signTransfer := newAttestingHarness(t, protocoltest.GetSigner(routingMember, "identity"))
	batch := signTransfer(1, protocoltest.GetSigner(1, "payment"))
	h.router.AddBatch(batch)
	require.Same(t, batch, requireOnlyTracked(t, h.router).batch)
}

// The outbox builds such a batch for expired operations just before it learns of the activation of protocol version 5.
func TestBatchThatAwaitsAnExternalSignerKeepsItsSignature(t *testing.T) {
	h, signTransfer := newAttestingHarness(t, protocoltest.GetSigner(routingMember, "identity"))
	h.router.AddLateBatch(signTransfer(routingMember, externalSigner{protocoltest.GetSigner(routingMember, "payment")}), 1)
	signed, err := requireOnlyTracked(t, h.router).batch.RequestSigned(t.Context())
	require.NoError(t, err)
	require.NoError(t, h.network.Verify(signed))
}

func TestCountersignedBatchOfTheMaximumSizeReachesABlock(t *testing.T) {
	for _, producerCount := range []int{1, 10} {
		genesis := protocoltest.NewVersion5Fixture(60, 50, 50).Genesis
		genesis.Configuration.Parameters.ProducersPerSlot, genesis.Configuration.Parameters.MaxBlockBytes = producerCount, protocol.MaxBatchSizeBytes
		genesis.Predecessors = []protocol.ClosedLedger{{UsedIDs: []protocol.UsedIDs{{Member: genesis.Configuration.Members[routingMember].Name}}}}
		h := newHarnessFrom(genesis)
		h.router.config.IdentitySigner = protocoltest.GetSigner(routingMember, "identity")
		operations := make([]protocol.Operation, 400)
		for index := range operations {
			operations[index] = h.newTransfer(routingMember, 1000)
		}
		batch, err := protocol.SignBatch(h.network.GenesisHash, h.router.signer, h.router.final, operations)
		require.NoError(t, err)
		for index := range protocol.MaxBatchSizeBytes - len(batch.Encoded) {
			operations[index%len(operations)].Memo = append(operations[index%len(operations)].Memo, 0)
		}
		batch, err = protocol.SignBatch(h.network.GenesisHash, h.router.signer, h.router.final, operations)
		require.NoError(t, err)
		h.router.AddBatch(batch)
		require.Len(t, requireOnlyTracked(t, h.router).batch.Encoded, protocol.MaxCountersignedSizeBytes)
		h.runLoad(20*time.Millisecond, time.Second)
		h.runFor(2 * time.Second)
		require.Equal(t, h.operationCount, h.includedCount, "%d producers per slot", producerCount)
	}
}
