package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/codec"

// IncomingRule is how an account receives.
type IncomingRule uint8

// The incoming rules.
const (
	IncomingAutomatic IncomingRule = iota
	IncomingRequireAcceptance
	IncomingClosed
)

// IncomingRuleNames holds the name of each IncomingRule.
var IncomingRuleNames = [...]string{"automatic", "require_acceptance", "closed"}

func (r IncomingRule) String() string { return IncomingRuleNames[r] }

// AccountPolicy is the Payload of KindAccountPolicy. Every account starts with the zero value.
type AccountPolicy struct {
	Incoming IncomingRule
	// TimeoutSeconds is how long a transfer stays reserved. It is zero unless the account requires acceptance.
	TimeoutSeconds int64
}

// AppendTo appends the encoding of p.
func (p AccountPolicy) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, p.Incoming), uint64(p.TimeoutSeconds))
}

// DecodeAccountPolicy decodes the Payload of KindAccountPolicy.
func DecodeAccountPolicy(payload []byte) (AccountPolicy, error) {
	return codec.Decode(payload, func(reader *codec.Reader) (p AccountPolicy) {
		p.Incoming = IncomingRule(reader.ReadBounded("incoming", uint64(IncomingClosed)))
		p.TimeoutSeconds = int64(reader.ReadBounded("timeout_seconds", maxUnixMs))
		if (p.TimeoutSeconds > 0) != (p.Incoming == IncomingRequireAcceptance) {
			reader.Fail("timeout_seconds %d is not valid with incoming %s", p.TimeoutSeconds, p.Incoming)
		}
		return p
	})
}

// GetMaxReservationSeconds returns the highest AccountPolicy.TimeoutSeconds: half of the duplicate window, so
// that a debtor can still repeat a request safely after the decision.
func (t Timing) GetMaxReservationSeconds() int64 { return max(1, t.DuplicateWindowMs/2000) }
