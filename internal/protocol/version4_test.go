package protocol_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func buildExtendedBatch(extensions protocol.Extensions, operation protocol.Operation) (*protocol.Batch, error) {
	return protocol.BuildExtendedBatch(protocol.Hash{}, protocol.PublicKey{}, protocol.Reference{}, extensions, []protocol.Operation{operation},
		func([]byte) (protocol.Signature, error) { return protocol.Signature{}, nil })
}

func TestVersion4FormatRoundTripsAndIsInvalidInVersion3(t *testing.T) {
	decodeBatch := func(extensions protocol.Extensions, operation protocol.Operation) *protocol.Batch {
		batch, err := buildExtendedBatch(extensions, operation)
		require.NoError(t, err)
		require.False(t, batch.IsValidIn(&protocol.Configuration{ProtocolVersion: protocol.Version3}))
		require.True(t, batch.IsValidIn(&protocol.Configuration{ProtocolVersion: protocol.Version4}))
		return batch
	}
	plain := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	for _, kind := range []protocol.OperationKind{protocol.KindCancellation, protocol.KindNote, protocol.KindFence} {
		require.EqualValues(t, 3, decodeBatch(nil, protocol.Operation{Kind: kind, Member: 3}).Operations[0].GetCounterparty())
	}
	cancelled := decodeBatch(nil, *plain.BuildCancellation(2000)).Operations[0].DecodeCancelledAttempt()
	require.Equal(t, plain.AppendTo(nil), cancelled.AppendTo(nil))

	extended := plain
	fingerprint := protocol.Fingerprint{Digest: [16]byte{1}, KeyGeneration: 200, Origin: [6]byte{2}, CheckedSlot: 300, AllowsEqual: true}
	extended.SetFingerprint(fingerprint)
	extended.SetReturnedTotal(0)
	decoded := decodeBatch(nil, extended).Operations[0]
	decodedFingerprint, _ := decoded.GetFingerprint()
	require.Equal(t, fingerprint, decodedFingerprint)
	_, hasTotal := decoded.GetReturnedTotal()
	require.True(t, hasTotal)

	sequence := protocol.Sequence{ID: [8]byte{4}, Index: 500}
	decodedSequence, _ := decodeBatch(protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil)), plain).GetSequence()
	require.Equal(t, sequence, decodedSequence)
}

func TestMalformedVersion4ExtensionFailsDecoding(t *testing.T) {
	for _, tag := range []protocol.ExtensionTag{
		protocol.ExtensionFingerprint, protocol.ExtensionSettleBy, protocol.ExtensionReturnedTotal, protocol.ExtensionSequence,
	} {
		operation := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
		operation.Extensions = operation.Extensions.ReplaceValue(tag, []byte{1, 2})
		_, err := buildExtendedBatch(nil, operation)
		require.ErrorContains(t, err, "value of tag")
	}
}

func TestDetachableFlagWithoutMemoFailsDecoding(t *testing.T) {
	transfer := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	encoded := transfer.AppendTo(nil)
	encoded[0] |= 32
	_, err := codec.Decode(encoded, protocol.ReadOperation)
	require.ErrorContains(t, err, "detachable memo size 0 is below the minimum")
}

// Release 0.3.0 cannot decode such an attempt, and protocol version 3 executes the marker accordingly.
func TestExpiryMarkerHoldsNoAttemptOfVersion4(t *testing.T) {
	attempt := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	attempt.SetReturnedTotal(1)
	require.Nil(t, attempt.BuildExpiryMarker(2000, true).DecodeExpiredAttempt())
}

func TestOnlyVersion7UUIDsBefore2100AreDated(t *testing.T) {
	timeMs, isDated := protocol.GetIDTimeMs(protocol.NewDatedID())
	require.True(t, isDated)
	require.WithinDuration(t, time.Now(), time.UnixMilli(timeMs), time.Minute)
	for text, expected := range map[string]bool{
		"03bb2cc3-d7ff-7000-8000-000000000000": true,
		"03bb2cc3-d800-7000-8000-000000000000": false,
		"01900000-0000-4000-8000-000000000000": false,
		"01900000-0000-7000-c000-000000000000": false,
	} {
		_, isDated = protocol.GetIDTimeMs(uuid.MustParse(text))
		require.Equal(t, expected, isDated, text)
	}
}
