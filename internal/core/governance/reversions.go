package governance

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckReversions refuses change if it would overwrite a member's state or roles, a currency or the parameters, and a vote has
// written that value since the proposal was opened. ReplacedHash omits the state, and misses a value that was written back.
// epochs are the configurations from the proposal's opening to the current one. It is no rule of the ledger.
func CheckReversions(epochs []*protocol.Configuration, change *Change) error {
	current := epochs[len(epochs)-1]
	next, err := change.ApplyUnchecked(current)
	if err != nil {
		return err
	}
	for index, before := range epochs[:len(epochs)-1] {
		if value := findRevertedValue(before, epochs[index+1], current, next, change); value != "" {
			return fmt.Errorf("the proposal is outdated: a vote has changed %s since it was opened, so propose the change again", value)
		}
	}
	return nil
}

// findRevertedValue describes a value that differs between before and after, and between current and next, the result of change.
func findRevertedValue(before, after, current, next *protocol.Configuration, change *Change) string {
	hasEqualRoles := func(left, right *protocol.Member) bool {
		return left.IsProducer == right.IsProducer && left.IsSigner == right.IsSigner
	}
	for _, name := range slices.Concat(change.Reinstate, change.Suspend, change.Remove) {
		index := findNode(before.Members, name)
		if index < 0 || before.Members[index].State == after.Members[index].State {
			continue
		}
		currentState, nextState := current.Members[index].State, next.Members[index].State
		followsSuspension := currentState == protocol.MemberSuspended && nextState == protocol.MemberRemoved
		if currentState != nextState && !followsSuspension {
			return fmt.Sprintf("the state of %q", name)
		}
	}
	for _, roles := range change.Roles {
		index := findNode(before.Members, roles.Member)
		if index < 0 || hasEqualRoles(current.Members[index], next.Members[index]) {
			continue
		}
		isSuspension := before.Members[index].State == protocol.MemberActive && after.Members[index].State == protocol.MemberSuspended
		if isSuspension || !hasEqualRoles(before.Members[index], after.Members[index]) { // A suspension writes both roles.
			return fmt.Sprintf("the roles of %q", roles.Member)
		}
	}
	for _, currency := range change.Currencies {
		hasEqualCurrency := func(left, right *protocol.Configuration) bool {
			return isEqualCurrency(left.FindCurrency(currency.Code), right.FindCurrency(currency.Code))
		}
		if !hasEqualCurrency(before, after) && !hasEqualCurrency(current, next) {
			return fmt.Sprintf("the issuers of %s", currency.Code)
		}
	}
	if before.Parameters != after.Parameters && current.Parameters != next.Parameters {
		return "the parameters"
	}
	return ""
}

// isEqualCurrency takes nil for a currency that does not exist.
func isEqualCurrency(left, right *protocol.Currency) bool {
	if left == nil || right == nil {
		return left == right
	}
	return slices.Equal(left.Issuers, right.Issuers)
}
