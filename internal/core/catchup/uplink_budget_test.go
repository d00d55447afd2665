package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const servedSizeBytes = 100_000

// completeSource has a block of servedSizeBytes for every hash, and no final chain.
type completeSource struct{ Source }

func (completeSource) ReadHeader(hash protocol.Hash) (*protocol.Header, error) {
	return &protocol.Header{Hash: hash, Slot: 1, BodySizeBytes: servedSizeBytes}, nil
}

func (completeSource) ReadEncodedBlock(protocol.Hash) ([]byte, error) { return []byte{1}, nil }
func (completeSource) GetChainRange() (uint64, uint64)                { return 1, 0 }

func isBlockServed(t *testing.T, server *Server, elapsed time.Duration, peer protocol.MemberIndex, blockNumber int) bool {
	responses, err := server.HandleRequest(time.Unix(1000, 0).Add(elapsed), peer, &BlockRequest{Hashes: []protocol.Hash{newNumberedHash(blockNumber)}})
	require.NoError(t, err)
	return len(responses) == 1 && responses[0].GetType() == typeBlockResponse
}

func TestResponsesTakeOnlyAShareOfTheUplink(t *testing.T) {
	const bytesPerSecond, seconds, requestsPerSecond = 5_000_000, 20, 100
	server, servedBytes := NewServer(completeSource{}), 0.0
	server.Conditions.Uplink.BytesPerSecond = bytesPerSecond
	for number := range seconds * requestsPerSecond {
		if isBlockServed(t, server, time.Duration(number)*time.Second/requestsPerSecond, protocol.MemberIndex(number%20), number) {
			servedBytes += servedSizeBytes
		}
	}
	require.InDelta(t, 0.3, servedBytes/seconds/bytesPerSecond, 0.06)
}

func TestQueuedResponseIsNotRepeated(t *testing.T) {
	server := NewServer(completeSource{})
	server.Conditions.Uplink = protocol.Uplink{BytesPerSecond: 5_000_000, Lateness: time.Second}
	require.True(t, isBlockServed(t, server, 0, 1, 7))
	require.False(t, isBlockServed(t, server, time.Second, 1, 7), "while the first response is queued")
	require.True(t, isBlockServed(t, server, time.Second, 2, 7), "for another peer")
	require.True(t, isBlockServed(t, server, 2*time.Second, 1, 7), "once the first response must have been lost")
}

func (completeSource) ReadStoredBlock(protocol.Hash) (*protocol.Block, error) { return nil, nil }
