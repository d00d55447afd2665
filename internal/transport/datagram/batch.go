package datagram

import "net/netip"

const (
	// maxSegmentCount full packets fit in the 64 KiB of one segmented write.
	maxSegmentCount = 48
	// batchSizeBytes bounds the encryption under one acquisition of the endpoint's lock. The last turn may exceed it.
	batchSizeBytes = 128 << 10
)

// packetRun is a sequence of packets with one size and destination, which the kernel can segment (GSO).
type packetRun struct {
	address                      netip.AddrPort
	packetSizeBytes, packetCount int
}

// sendBatch collects the packets of one system call. buffer is the concatenation of the runs.
type sendBatch struct {
	buffer []byte
	runs   []packetRun
}

func (b *sendBatch) hasCapacity() bool { return len(b.buffer) < batchSizeBytes }

// addPacket registers the packet that has just been appended to buffer.
func (b *sendBatch) addPacket(address netip.AddrPort, sizeBytes int) {
	if len(b.runs) > 0 {
		if last := &b.runs[len(b.runs)-1]; last.address == address && last.packetSizeBytes == sizeBytes && last.packetCount < maxSegmentCount {
			last.packetCount++
			return
		}
	}
	b.runs = append(b.runs, packetRun{address, sizeBytes, 1})
}

// drainRuns yields each run with its bytes, and empties b. The bytes stay valid until the next packet is appended.
func (b *sendBatch) drainRuns(yield func(packetRun, []byte) bool) {
	rest, runs := b.buffer, b.runs
	b.buffer, b.runs = b.buffer[:0], b.runs[:0]
	for _, run := range runs {
		sizeBytes := run.packetSizeBytes * run.packetCount
		if !yield(run, rest[:sizeBytes]) {
			return
		}
		rest = rest[sizeBytes:]
	}
}
