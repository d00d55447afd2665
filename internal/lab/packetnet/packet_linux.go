package packetnet

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// As on a network card, the kernel hands over many packets of a flow in one buffer (GSO), and takes them in that form (GRO).
// The forwarder still decides about each packet. A system call per packet needed more CPU time than the nodes.
const (
	// A buffer starts with a virtio_net_hdr, which has these fields.
	offloadHeaderBytes   = 10
	offloadTypeOffset    = 1
	segmentSizeOffset    = 4
	checksumOffsetOffset = 8
	maxBufferBytes       = offloadHeaderBytes + 1<<16

	ipHeaderBytes   = 20
	udpHeaderBytes  = 8
	transportOffset = offloadHeaderBytes + ipHeaderBytes
	// Of a run's TCP flags, CWR belongs to its first packet, and FIN and PSH to its last.
	firstPacketFlags = 0x80
	lastPacketFlags  = 0x09
)

// packetRun is a buffer of a TUN device: consecutive IPv4 packets of one flow, with the headers of the first.
type packetRun []byte

// parseTargetIndex returns a negative index unless r has IPv4 packets without options, to an address of FormatHostAddress.
func (r packetRun) parseTargetIndex() int {
	if len(r) < transportOffset || r[offloadHeaderBytes] != 0x45 {
		return -1
	}
	address := r[transportOffset-4:]
	if address[0] != 10 || address[1] != 77 || address[3] == 0 || address[3] > hostsPerSubnet {
		return -1
	}
	return int(address[2])*hostsPerSubnet + int(address[3]) - 1
}

func (r packetRun) getProtocol() byte { return r[offloadHeaderBytes+9] }

// runLayout divides the payload of a packetRun into packetCount segments, of which the last may be shorter.
type runLayout struct{ headerBytes, payloadBytes, segmentBytes, packetCount int }

func (r packetRun) parseLayout() runLayout {
	sizeBytes := len(r) - offloadHeaderBytes
	if r[offloadTypeOffset] == unix.VIRTIO_NET_HDR_GSO_NONE {
		return runLayout{payloadBytes: sizeBytes, segmentBytes: sizeBytes, packetCount: 1}
	}
	headerBytes, segmentBytes := ipHeaderBytes+udpHeaderBytes, int(binary.NativeEndian.Uint16(r[segmentSizeOffset:]))
	if r.getProtocol() == unix.IPPROTO_TCP {
		headerBytes = ipHeaderBytes + 4*int(r[transportOffset+12]>>4)
	}
	return runLayout{headerBytes, sizeBytes - headerBytes, segmentBytes, (sizeBytes - headerBytes + segmentBytes - 1) / segmentBytes}
}

func (l runLayout) getPacketBytes(index int) int {
	return l.headerBytes + min(l.segmentBytes, l.payloadBytes-index*l.segmentBytes)
}

// runPools holds buffers by the logarithm of their capacity.
var runPools [18]sync.Pool

func allocateRun(sizeBytes int) *packetRun {
	class := bits.Len(uint(sizeBytes - 1))
	if run, isPooled := runPools[class].Get().(*packetRun); isPooled {
		return run
	}
	return new(make(packetRun, 0, 1<<class))
}

func releaseRun(run *packetRun) {
	*run = (*run)[:0]
	runPools[bits.Len(uint(cap(*run)-1))].Put(run)
}

// copyPackets returns the packets from firstIndex to before endIndex, in a buffer for releaseRun.
func (r packetRun) copyPackets(layout runLayout, firstIndex, endIndex int) *packetRun {
	headers, payload := r[:offloadHeaderBytes+layout.headerBytes], r[offloadHeaderBytes+layout.headerBytes:]
	payload = payload[firstIndex*layout.segmentBytes : min(endIndex*layout.segmentBytes, len(payload))]
	part := allocateRun(len(headers) + len(payload))
	if *part = append(append(*part, headers...), payload...); len(*part) == len(r) {
		return part
	}
	ip, transport := (*part)[offloadHeaderBytes:], (*part)[transportOffset:]
	removedBytes := uint16(len(r) - len(*part))
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	addToChecksum(ip[10:], removedBytes)
	// Until a device completes it, this checksum is the uninverted sum of the pseudo-header, which has the length.
	addToChecksum(transport[binary.NativeEndian.Uint16(r[checksumOffsetOffset:]):], ^removedBytes)
	if endIndex-firstIndex == 1 {
		(*part)[offloadTypeOffset] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	if r.getProtocol() == unix.IPPROTO_UDP {
		binary.BigEndian.PutUint16(transport[4:], uint16(len(transport)))
		return part
	}
	binary.BigEndian.PutUint32(transport[4:], binary.BigEndian.Uint32(transport[4:])+uint32(firstIndex*layout.segmentBytes))
	if firstIndex > 0 {
		transport[13] &^= firstPacketFlags
	}
	if endIndex < layout.packetCount {
		transport[13] &^= lastPacketFlags
	}
	return part
}

// addToChecksum adds in ones' complement.
func addToChecksum(field []byte, value uint16) {
	sum := uint32(binary.BigEndian.Uint16(field)) + uint32(value)
	binary.BigEndian.PutUint16(field, uint16(sum+sum>>16))
}

// splitRun asks schedulePacket about each packet of r. It passes the kept ones to handlePart, as runs of consecutive
// packets that are due within tickInterval, with the time of the last.
func (r packetRun) splitRun(schedulePacket func(sizeBytes int) (dueAt time.Duration, isKept bool), handlePart func(part *packetRun, dueAt time.Duration)) {
	layout, firstIndex := r.parseLayout(), 0
	var firstDueAt, lastDueAt time.Duration
	endPart := func(endIndex int) {
		if firstIndex < endIndex {
			handlePart(r.copyPackets(layout, firstIndex, endIndex), lastDueAt)
		}
		firstIndex = endIndex
	}
	for index := range layout.packetCount {
		dueAt, isKept := schedulePacket(layout.getPacketBytes(index))
		if !isKept {
			endPart(index)
			firstIndex++
		} else if firstIndex == index || dueAt-firstDueAt > tickInterval {
			endPart(index)
			firstDueAt = dueAt
		}
		lastDueAt = dueAt
	}
	endPart(layout.packetCount)
}
