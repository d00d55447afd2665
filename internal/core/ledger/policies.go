package ledger

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// GetPolicy returns how an account receives.
func (r *Records) GetPolicy(member protocol.MemberIndex, account []byte) protocol.AccountPolicy {
	if r.countKeys(tablePolicies) == 0 {
		return protocol.AccountPolicy{}
	}
	value := r.GetValue(tablePolicies, encodeMemberKey(member, account))
	if value == "" {
		return protocol.AccountPolicy{}
	}
	return requireDecoded(protocol.DecodeAccountPolicy([]byte(value)))
}

// requireDecoded returns the value of a record. Execution wrote it, and checksums cover it on disk.
func requireDecoded[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("decode a record of type %T: %v", value, err))
	}
	return value
}

func (e *execution) setPolicy(operation *protocol.Operation) protocol.Outcome {
	policy, err := protocol.DecodeAccountPolicy(operation.Payload)
	if err != nil || policy.TimeoutSeconds > e.network.Timing.GetMaxReservationSeconds() {
		return protocol.OutcomeInvalidOperation
	}
	exists := e.branch.loadAccount(&loadedAccount{}, operation.Member, operation.CreditAccount)
	if !exists {
		return protocol.OutcomeUnknownCreditAccount
	}
	value := string(operation.Payload)
	if policy.Incoming == protocol.IncomingAutomatic {
		value = ""
	}
	e.setValue(tablePolicies, encodeMemberKey(operation.Member, operation.CreditAccount), value)
	return protocol.OutcomeApplied
}
