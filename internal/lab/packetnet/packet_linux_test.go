package packetnet

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testSegmentBytes = 2

// buildTCPRun computes the fields that the kernel sets for payload.
func buildTCPRun(sequence uint32, flags byte, payload string) packetRun {
	run := append(make(packetRun, transportOffset+20), payload...)
	if len(payload) > testSegmentBytes {
		run[offloadTypeOffset] = unix.VIRTIO_NET_HDR_GSO_TCPV4
	}
	binary.NativeEndian.PutUint16(run[segmentSizeOffset:], testSegmentBytes)
	binary.NativeEndian.PutUint16(run[checksumOffsetOffset:], 16)
	ip, tcp := run[offloadHeaderBytes:], run[transportOffset:]
	ip[0], ip[9], tcp[12], tcp[13] = 0x45, unix.IPPROTO_TCP, 5<<4, flags
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	binary.BigEndian.PutUint16(ip[10:], ^uint16(0x4500+unix.IPPROTO_TCP+len(ip)))
	binary.BigEndian.PutUint32(tcp[4:], sequence)
	binary.BigEndian.PutUint16(tcp[16:], uint16(unix.IPPROTO_TCP+len(tcp)))
	return run
}

func TestRunSplitsAtALossAndAtADelay(t *testing.T) {
	const lost = -1
	dueTimes := []time.Duration{1, 2, lost, 3, 4, 2 * tickInterval}
	actual := map[time.Duration]packetRun{}
	buildTCPRun(100, firstPacketFlags|lastPacketFlags, "aabbccddeef").splitRun(func(int) (dueAt time.Duration, isKept bool) {
		dueAt, dueTimes = dueTimes[0], dueTimes[1:]
		return dueAt, dueAt != lost
	}, func(part *packetRun, dueAt time.Duration) { actual[dueAt] = *part })
	require.Equal(t, map[time.Duration]packetRun{
		2: buildTCPRun(100, firstPacketFlags, "aabb"), 4: buildTCPRun(106, 0, "ddee"), 2 * tickInterval: buildTCPRun(110, lastPacketFlags, "f"),
	}, actual)
}
