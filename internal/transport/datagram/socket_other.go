//go:build !linux

package datagram

import (
	"errors"
	"fmt"
)

func (s *socket) configureOffload() error {
	return fmt.Errorf("datagrams need Linux: %w", errors.ErrUnsupported)
}

func encodeSegmentSize(int) []byte { return nil }

func isSegmentationError(error) bool { return false }

func parseControlMessages([]byte, *receivedRun) {}

func decodeSegmentSize([]byte) int { return 0 }
