package simulator

import (
	"slices"
	"time"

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

func (p *process) getExecutionTime(sizeBytes uint32) time.Duration {
	duration := time.Duration(sizeBytes) * executionTimePerByte
	if sizeBytes > 0 && slices.Contains(p.Overload.SlowMembers, p.member) {
		return duration * time.Duration(p.Overload.Slowdown)
	}
	return duration
}
