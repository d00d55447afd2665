package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

const (
	// minDatagramRoundTrip is the shortest path on which the transport uses datagrams.
	minDatagramRoundTrip = 50 * time.Millisecond
	// parityFailureRatio is the share of the messages that need a retransmission. It is twice the transport's target.
	parityFailureRatio = 0.002
	// maxParityLossPercent is the highest loss that the parity covers. The model of TCP stands for any higher one.
	maxParityLossPercent = 5
)

// usesDatagrams reports whether message travels to recipient without an order, and with parity.
func (p *process) usesDatagrams(recipient protocol.MemberIndex, message protocol.Message) bool {
	return !p.IsTCPOnly && p.LossPercent <= maxParityLossPercent && p.getCurrentRoundTripTime(p.member, recipient) >= minDatagramRoundTrip &&
		replica.AllowsDatagrams(message.GetType())
}

// drawDatagramRoundTripCount returns the round trips that Config.LossPercent adds to a message with parity.
func (p *process) drawDatagramRoundTripCount() int {
	if p.LossPercent > 0 && p.random.Float64() < parityFailureRatio {
		return 1
	}
	return 0
}
