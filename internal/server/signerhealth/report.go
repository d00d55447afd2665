package signerhealth

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// TypeReport is the message type of a Report.
const TypeReport = protocol.FirstHealthMessageType

// Cause is why a signer counts as failed.
type Cause uint8

// The causes.
const (
	CauseUnreachable Cause = iota
	CauseNotVoting
	CauseLagging
	causeCount
)

func (c Cause) String() string { return [...]string{"unreachable", "not_voting", "lagging"}[c] }

// Failure is one failed signer.
type Failure struct {
	Signer protocol.MemberIndex
	Cause  Cause
}

// Report is a signer's state and its assessment of the others. It is only displayed, and never affects consensus.
type Report struct {
	protocol.Unsigned
	IsVoting  bool
	FinalSlot protocol.Slot
	Failures  []Failure
}

// GetType implements protocol.Message.
func (*Report) GetType() protocol.MessageType { return TypeReport }

// AppendTo implements protocol.Message.
func (r *Report) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.IsVoting), r.FinalSlot)
	return codec.AppendList(buffer, r.Failures, func(failure Failure, buffer []byte) []byte {
		return codec.AppendUint(codec.AppendUint(buffer, failure.Signer), failure.Cause)
	})
}

// ReadReport decodes a report. Its failures must ascend by signer, so that none counts twice.
func ReadReport(reader *codec.Reader) *Report {
	report, previousSigner := &Report{IsVoting: reader.ReadBool("voting flag"), FinalSlot: protocol.ReadSlot(reader)}, -1
	report.Failures = codec.ReadList(reader, "failure count", protocol.MaxMemberCount, func(reader *codec.Reader) Failure {
		failure := Failure{protocol.ReadMemberIndex(reader), Cause(reader.ReadBounded("cause", uint64(causeCount-1)))}
		if int(failure.Signer) <= previousSigner {
			reader.Fail("failed signer %d follows %d, expected ascending order", failure.Signer, previousSigner)
		}
		previousSigner = int(failure.Signer)
		return failure
	})
	return report
}
