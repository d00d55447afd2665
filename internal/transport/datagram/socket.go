package datagram

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// SocketBufferBytes is requested in each direction. Linux limits it to net.core.rmem_max and net.core.wmem_max.
	SocketBufferBytes = 4 << 20
	readBatchCount    = 16
	// A read returns up to readBufferBytes of coalesced packets (GRO).
	readBufferBytes    = 64 << 10
	controlBufferBytes = 128
)

// socket reads and writes batches of packets. It has one reading and one writing goroutine.
type socket struct {
	conn *net.UDPConn
	// batchConn only wraps sendmmsg and recvmmsg, which do not depend on the address family.
	batchConn          *ipv4.PacketConn
	receiveBufferBytes int
	usesSegmentation   bool
	incoming, outgoing []ipv4.Message
}

func openSocket(address *net.UDPAddr) (*socket, error) {
	conn, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	s := &socket{conn: conn, batchConn: ipv4.NewPacketConn(conn), incoming: make([]ipv4.Message, readBatchCount)}
	if err := errors.Join(conn.SetReadBuffer(SocketBufferBytes), conn.SetWriteBuffer(SocketBufferBytes), s.configureOffload()); err != nil {
		conn.Close()
		return nil, fmt.Errorf("configure the UDP socket at %s: %w", address, err)
	}
	for index := range s.incoming {
		s.incoming[index] = ipv4.Message{Buffers: [][]byte{make([]byte, readBufferBytes)}, OOB: make([]byte, controlBufferBytes)}
	}
	return s, nil
}

// writeBatch sends and empties batch. It skips what the kernel refuses, which the sessions then count as lost.
func (s *socket) writeBatch(batch *sendBatch) (errorCount int) {
	s.outgoing = s.outgoing[:0]
	for run, data := range batch.drainRuns {
		address := net.UDPAddrFromAddrPort(run.address)
		if s.usesSegmentation && run.packetCount > 1 {
			s.outgoing = append(s.outgoing, ipv4.Message{Buffers: [][]byte{data}, Addr: address, OOB: encodeSegmentSize(run.packetSizeBytes)})
		} else {
			s.outgoing = appendPackets(s.outgoing, data, run.packetSizeBytes, address)
		}
	}
	return s.writeMessages(s.outgoing)
}

func appendPackets(messages []ipv4.Message, data []byte, packetSizeBytes int, address net.Addr) []ipv4.Message {
	for packet := range slices.Chunk(data, packetSizeBytes) {
		messages = append(messages, ipv4.Message{Buffers: [][]byte{packet}, Addr: address})
	}
	return messages
}

// writeMessages repeats a refused segmented write as single packets, which the kernel fragments if they exceed the path's MTU.
func (s *socket) writeMessages(unsent []ipv4.Message) (errorCount int) {
	for len(unsent) > 0 {
		sentCount, err := s.batchConn.WriteBatch(unsent, 0)
		switch first := unsent[0]; {
		case err == nil:
		case first.OOB == nil:
			sentCount, errorCount = 1, errorCount+1
		default:
			s.usesSegmentation = s.usesSegmentation && !isSegmentationError(err)
			sentCount = 1
			errorCount += s.writeMessages(appendPackets(nil, first.Buffers[0], decodeSegmentSize(first.OOB), first.Addr))
		}
		unsent = unsent[sentCount:]
	}
	return errorCount
}

// receivedRun is a sequence of packets of packetSizeBytes, of which the last may be shorter.
type receivedRun struct {
	data            []byte
	packetSizeBytes int
	receivedAt      time.Time // The kernel's wall clock, or zero.
}

// readBatch waits for packets, and appends them to runs. They stay valid until the next call.
func (s *socket) readBatch(runs []receivedRun) ([]receivedRun, error) {
	messageCount, err := s.batchConn.ReadBatch(s.incoming, 0)
	if err != nil {
		return runs, err
	}
	for _, message := range s.incoming[:messageCount] {
		run := receivedRun{data: message.Buffers[0][:message.N], packetSizeBytes: max(1, message.N)}
		parseControlMessages(message.OOB[:message.NN], &run)
		runs = append(runs, run)
	}
	return runs, nil
}
