package datagram

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listSeedFrames(largestNumber uint64) [][]byte {
	encodeSymbol := func(header symbolHeader) []byte {
		return append(header.appendTo([]byte{byte(symbolFrame), 0, 1}), payloadPattern[:computeLayout(int(header.messageSizeBytes)).symbolSizeBytes]...)
	}
	sent := ack{
		largestNumber: largestNumber, sentAt: time.Hour, timings: appendTiming(nil, 0, time.Millisecond),
		bitmap: binary.BigEndian.AppendUint64(nil, 1<<(largestNumber%64)),
	}
	return [][]byte{
		encodeSymbol(symbolHeader{messageID: 1, messageSizeBytes: 2000}),
		encodeSymbol(symbolHeader{messageID: 1, messageSizeBytes: 2000, symbolIndex: 21}),
		encodeSymbol(symbolHeader{messageID: 2, messageSizeBytes: 9, class: ClassBulk}),
		sent.appendTo([]byte{byte(ackFrame), 0, 0}),
		{byte(pingFrame), 0xff, 0xff},
	}
}

// FuzzParseFrame requires that a frame which parses has exactly one encoding.
func FuzzParseFrame(f *testing.F) {
	for _, seed := range listSeedFrames(70) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		switch parsed, err := parseFrame(plaintext); {
		case err != nil:
		case parsed.frameType == symbolFrame:
			require.Equal(t, plaintext[frameHeaderSizeBytes:], append(parsed.header.appendTo(nil), parsed.symbol...))
		case parsed.frameType == ackFrame:
			require.Equal(t, plaintext[frameHeaderSizeBytes:], parsed.ack.appendTo(nil))
		}
	})
}

// FuzzSession gives a busy session three inputs, each as a raw packet and as an authentic frame. The
// session must neither panic, nor send an oversized packet, nor keep memory after it is closed.
func FuzzSession(f *testing.F) {
	startTransfer := func(t testing.TB) (n *modelNetwork, victim, byzantine *modelPath) {
		n, victim, byzantine = newPair(t)
		victim.config.HandleMessage = func(_ Class, payload []byte) { require.NotEmpty(t, payload) }
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, 5000))
		n.runFor(50 * time.Millisecond)
		return n, victim, byzantine
	}
	_, seedVictim, _ := startTransfer(f)
	seeds := listSeedFrames(seedVictim.nextNumber - 1)
	for index := range seeds {
		f.Add(seeds[index], seeds[(index+1)%len(seeds)], seeds[(index+2)%len(seeds)])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		n, victim, byzantine := startTransfer(t)
		n.dropsPacket = func(_, _ int, packet []byte) bool {
			require.LessOrEqual(t, len(packet), fullPacketSizeBytes)
			return false
		}
		for _, input := range [][]byte{first, second, third} {
			var batch sendBatch
			byzantine.writePacket(&batch, 0, bytes.Clone(input), nil)
			n.hosts[0].receivePacket(bytes.Clone(input))
			n.hosts[0].receivePacket(batch.buffer)
			n.runFor(30 * time.Millisecond)
		}
		n.runFor(3 * time.Second)
		victim.Close()
		require.Zero(t, victim.inFlightBytes)
		require.Zero(t, victim.engine.queuedBytes)
		require.Zero(t, victim.engine.reassemblyBytes)
	})
}
