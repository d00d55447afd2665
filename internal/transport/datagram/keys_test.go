package datagram

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestKeys(t *testing.T, secret string, isFromTLSClient bool) *keySchedule {
	keys, err := newKeySchedule(newTestExporter(secret), isFromTLSClient)
	require.NoError(t, err)
	return keys
}

func TestEachConnectionDirectionAndGenerationHasItsOwnKey(t *testing.T) {
	tags := map[string]bool{}
	for _, keys := range []*keySchedule{newTestKeys(t, "first", true), newTestKeys(t, "first", false), newTestKeys(t, "second", true)} {
		for generation := range uint64(4) {
			require.NoError(t, keys.advanceGeneration(generation<<generationBits))
			tags[string(keys.selectKey(generation<<generationBits).Seal(nil, make([]byte, nonceSizeBytes), nil, nil))] = true
		}
	}
	require.Len(t, tags, 12)
}

func TestReceiverAcceptsOnlyAdjacentGenerations(t *testing.T) {
	sendKeys, receiveKeys := newTestKeys(t, "secret", true), newTestKeys(t, "secret", true)
	require.NoError(t, receiveKeys.advanceGeneration(1<<generationBits))
	require.NoError(t, receiveKeys.advanceGeneration(2<<generationBits))
	for generation, expected := range []bool{false, true, true, true, false} {
		packet, err := sendKeys.sealPacket(nil, uint64(generation)<<generationBits, []byte("frame"))
		require.NoError(t, err)
		require.False(t, bytes.Contains(packet, []byte("frame")))
		_, isAuthentic := receiveKeys.openPacket(packet)
		require.Equal(t, expected, isAuthentic, "generation %d", generation)
	}
	_, err := sendKeys.sealPacket(nil, maxSequenceNumber, []byte("frame"))
	require.ErrorContains(t, err, "reaches the maximum")
}

func TestPacketFormatIsStable(t *testing.T) {
	header := symbolHeader{messageID: 3, messageSizeBytes: 4, symbolIndex: 1, class: ClassBulk}
	packet, err := newTestKeys(t, "secret", true).sealPacket(nil, 258, append(header.appendTo([]byte{byte(symbolFrame), 0, 2}), "vote"...))
	require.NoError(t, err)
	const expected = "3c2d7a40c1d0d7ac0000000000000102d9d00bffc40f3062fe7012a36229d7e1cd5e5d3a6c60dc9091e34ffca22ac6f674e469da3ef234"
	require.Equal(t, expected, hex.EncodeToString(packet))
}
