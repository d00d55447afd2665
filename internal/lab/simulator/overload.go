package simulator

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Overload is a step of additional load from some members, on nodes that execute slowly.
type Overload struct {
	At, Duration time.Duration
	// Members share TransfersPerSecond.
	Members            []protocol.MemberIndex
	TransfersPerSecond int
	// The execution of blocks takes SlowMembers Slowdown times as long, during the whole run.
	SlowMembers []protocol.MemberIndex
	Slowdown    int
}

func (s *simulation) scheduleLoad() {
	s.scheduleNextTransfer(listMemberRange(0, s.MemberCount), s.TransfersPerSecond, s.Duration)
	if overload := s.Overload; overload.Duration > 0 {
		s.runAfter(overload.At, func() {
			s.scheduleNextTransfer(overload.Members, overload.TransfersPerSecond, overload.At+overload.Duration)
		})
	}
}

// getMinCapacity scales the outbox's default, so that a base load of large transfers stands for 8,000 per second.
func (s *simulation) getMinCapacity() float64 {
	if s.OperationSizeBytes == 0 {
		return 0
	}
	const encodedSizeBytes = 150 // Of a simulated transfer, with its part of a small batch.
	return float64(s.TransfersPerSecond*submission.GetCost(1, encodedSizeBytes)) * 10_000 / 8000
}

// getAcceptanceTime returns what consensus takes once per block. It includes Overload.Slowdown, which so sets a known capacity.
func (p *process) getAcceptanceTime(sizeBytes uint32) time.Duration {
	timePerByte := bodyTimePerByte
	if sizeBytes > 0 && slices.Contains(p.Overload.SlowMembers, p.member) {
		timePerByte *= time.Duration(p.Overload.Slowdown)
	}
	return time.Duration(sizeBytes) * max(0, timePerByte-p.ExecutionTimePerByte)
}
