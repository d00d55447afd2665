package protocol_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// buildProvenMarkers returns a source batch with extensions and operationCount transfers, and the marker of its second.
func buildProvenMarkers(t testing.TB, network *protocol.Network, operationCount int) (source, markers *protocol.Batch) {
	transfers := make([]protocol.Operation, operationCount)
	for index := range transfers {
		transfers[index] = protocoltest.NewTransfer(uint64(index), 1, 2, 5, 1000)
	}
	signer := protocoltest.GetSigner(1, "payment")
	source, err := protocol.BuildExtendedBatch(network.GenesisHash, signer.GetPublicKey(), protocol.Reference{Slot: 7},
		protocol.Extensions(nil).ReplaceValue(protocol.ExtensionLabel, []byte("x")), transfers, func(message []byte) (protocol.Signature, error) { return signer.Sign(message), nil })
	require.NoError(t, err)
	markers, err = protocol.BuildMarkerBatch(network.GenesisHash, protocoltest.GetSigner(1, "identity"), protocol.Reference{Slot: 9}, source, []int{1}, 2000)
	require.NoError(t, err)
	return source, markers
}

func TestAttemptProofCoversTheLargestBatchOnlyInVersion3(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(4, 4, 4).Genesis)
	source, markers := buildProvenMarkers(t, network, protocol.MaxBatchOperationCount)
	require.Equal(t, source.Digest, markers.AttemptProof.Digest)
	require.NoError(t, network.Verify(markers))
	require.Equal(t, 2, markers.CountSignatures())
	require.True(t, markers.IsValidIn(&network.Configuration))
	require.False(t, markers.IsValidIn(&protocoltest.NewVersion2Fixture(4, 4, 4).Genesis.Configuration))
}

func TestIdentityKeyCannotAlterAnAttemptProof(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(4, 4, 4).Genesis)
	source, markers := buildProvenMarkers(t, network, 3)
	marker, otherMarker := markers.Operations[0].AppendTo(nil), source.Operations[0].BuildExpiryMarker(2000, true).AppendTo(nil)
	_, err := protocol.DecodeBatch(bytes.Replace(markers.Encoded, marker, otherMarker, 1))
	require.ErrorContains(t, err, "is not the marker of the proven attempt")

	source.Operations[1].ID[0]++
	forged, err := protocol.BuildMarkerBatch(network.GenesisHash, protocoltest.GetSigner(1, "identity"), protocol.Reference{}, source, []int{1}, 2000)
	require.NoError(t, err)
	require.Error(t, network.Verify(forged))
	for sizeBytes := range len(markers.Encoded) {
		_, err := protocol.DecodeBatch(markers.Encoded[:sizeBytes])
		require.Error(t, err)
	}
}

func TestVersion3EncodingsMatchGoldenVectors(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(4, 4, 4).Genesis)
	_, markers := buildProvenMarkers(t, network, 3)
	revocation := protocol.BuildTokenRevocation(&network.Configuration, 1, protocol.OperationID{1}, 2000)
	require.True(t, revocation.HasDerivedID())
	require.Equal(t, []string{
		"f5089af601e60ab0f6cb76ea3207220bcf99590ba2e888619c0db140c23c2719",
		"e831f2c401e63fc48186ba0f8cd3026a40f8c8d32e13562a88caba53e7479b37",
		"4f01ea0425a552de8f44a468cff057aff3a8d00f000100000000000026042430313030303030302d303030302d303030302d303030302d303030303030303030303030",
	}, []string{
		network.GenesisHash.String(), protocol.Hash(sha256.Sum256(markers.Encoded)).String(), hex.EncodeToString(revocation.AppendTo(nil)),
	})
}
