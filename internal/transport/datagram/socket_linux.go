package datagram

import (
	"encoding/binary"
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureOffload enables what the kernel has of segmentation (GSO), coalescing (GRO) and receive timestamps. The
// timestamps keep the scheduling delays of a busy process out of the delay that its peers measure.
func (s *socket) configureOffload() error {
	rawConn, err := s.conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		_, segmentationErr := unix.GetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT)
		s.usesSegmentation = segmentationErr == nil
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		s.receiveBufferBytes, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		s.receiveBufferBytes /= 2 // The kernel doubles the requested size for its bookkeeping.
	})
	return errors.Join(controlErr, err)
}

func encodeSegmentSize(sizeBytes int) []byte {
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(sizeBytes))
	return control
}

func decodeSegmentSize(control []byte) int {
	return int(binary.NativeEndian.Uint16(control[unix.CmsgLen(0):]))
}

// isSegmentationError recognizes a device or an IPsec route that cannot offload checksums.
func isSegmentationError(err error) bool { return errors.Is(err, unix.EIO) }

func parseControlMessages(control []byte, run *receivedRun) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			run.packetSizeBytes = max(1, int(binary.NativeEndian.Uint32(data)))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16:
			run.receivedAt = time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		}
		control = rest
	}
}
