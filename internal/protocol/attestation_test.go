package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestAttestationCannotBeForgedOrUsedBeforeVersion5(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion5Fixture(4, 4, 4).Genesis)
	version5, version4 := network.GetCurrentEpoch().Configuration, &protocoltest.NewVersion4Fixture(4, 4, 4).Genesis.Configuration
	operations, reference := []protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 5, 1000), protocoltest.NewTransfer(2, 0, 1, 5, 1000)}, protocol.Reference{Slot: 300}
	sequence := protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, protocol.Sequence{Index: 1}.AppendTo(nil))
	for _, extensions := range []protocol.Extensions{nil, sequence} {
		plain, err := protocol.SignNodeBatch(version4, network.GenesisHash, protocoltest.GetSigner(0, "payment"), reference, extensions, operations)
		require.NoError(t, err)
		require.True(t, plain.IsValidIn(version4))
		require.False(t, plain.IsAttestedIn(version5))
		attested, err := protocol.SignNodeBatch(version5, network.GenesisHash, protocoltest.GetSigner(0, "payment"), reference, extensions, operations)
		require.NoError(t, err)
		countersigned, err := plain.Countersign(network.GenesisHash, protocoltest.GetSigner(0, "identity"))
		require.NoError(t, err)
		require.Len(t, countersigned.Encoded, len(plain.Encoded)+protocol.CountersignatureSizeBytes)
		require.Equal(t, 2, countersigned.CountSignatures())
		for _, batch := range []*protocol.Batch{attested, countersigned} {
			require.NoError(t, network.Verify(batch))
			require.True(t, batch.IsAttestedIn(version5) && batch.IsValidIn(version5))
			require.False(t, batch.IsValidIn(version4))
			require.NotEqual(t, plain.Digest, batch.Digest, "a copy without the attestation must not count as the batch")
			require.Equal(t, plain.Extensions, batch.Extensions)
		}

		const signatureSizeBytes = len(protocol.Signature{})
		otherKey, ownKey := protocoltest.GetSigner(1, "identity").GetPublicKey(), protocoltest.GetSigner(0, "identity").GetPublicKey()
		byOther, err := plain.Countersign(network.GenesisHash, protocoltest.GetSigner(1, "identity"))
		require.NoError(t, err)
		require.False(t, byOther.IsAttestedIn(version5))
		for name, encoded := range map[string][]byte{
			"added marker": slices.Concat(attested.Encoded[:len(attested.Encoded)-signatureSizeBytes], plain.Signature[:]),
			"replaced key": bytes.Replace(byOther.Encoded, otherKey[:], ownKey[:], 1),
		} {
			forged, err := protocol.DecodeBatch(encoded)
			require.NoError(t, err, name)
			require.Error(t, network.Verify(forged), name)
		}
		_, err = attested.Countersign(network.GenesisHash, protocoltest.GetSigner(1, "identity"))
		require.Error(t, err)
	}
}

func TestCountersignatureIsVerifiedWithoutTheMemos(t *testing.T) {
	network, operation := protocol.NewNetwork(protocoltest.NewVersion5Fixture(4, 4, 4).Genesis), protocoltest.NewTransfer(1, 0, 1, 5, 1000)
	operation.Memo = bytes.Repeat([]byte{7}, 200)
	operation.MarkDetachable()
	plain, err := protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, []protocol.Operation{operation})
	require.NoError(t, err)
	countersigned, err := plain.Countersign(network.GenesisHash, protocoltest.GetSigner(0, "identity"))
	require.NoError(t, err)
	whole := protocol.SignBlock(network.GenesisHash, protocoltest.GetSigner(0, "consensus"), protocol.Header{Slot: 1}, []*protocol.Batch{countersigned})
	for member, isWhole := range map[protocol.MemberIndex]bool{1: true, 2: false} {
		filtered, err := protocol.DecodeFilteredBody(whole.Header, protocol.NewBlockFilter(whole).AppendBody(nil, member))
		require.NoError(t, err)
		require.Equal(t, isWhole, filtered.Batches[0].IsWhole())
		require.NoError(t, network.Verify(filtered.Batches[0]))
		require.True(t, filtered.Batches[0].IsAttestedIn(&network.Configuration))
	}
}
