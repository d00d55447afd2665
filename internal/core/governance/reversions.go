package governance

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckReversions refuses change if it would overwrite a member's state or roles, a currency or the parameters, and a vote has
// written that value since the proposal was opened. ReplacedHash omits the state, and misses a value that was written back.
// epochs are the configurations from the proposal's opening to the current one. It is no rule of the ledger, and stands in
// for CheckRevisions if a protocol version before 5 opened the proposal.
func CheckReversions(epochs []*protocol.Configuration, change *Change) error {
	current := epochs[len(epochs)-1]
	next, err := change.ApplyUnchecked(current)
	if err != nil {
		return err
	}
	overwrittenKeys := listOverwrittenVotedFields(change, current, next)
	for index, before := range epochs[:len(epochs)-1] {
		for _, key := range listWrittenVotedFields(before, epochs[index+1]) {
			if slices.Contains(overwrittenKeys, key) {
				return newReversionError(key, current)
			}
		}
	}
	return nil
}

// listWrittenVotedFields returns the fields from fieldState on that differ between before and after. A suspension writes
// the roles even of a member that has none.
func listWrittenVotedFields(before, after *protocol.Configuration) (keys []fieldKey) {
	for index, previous := range before.Members {
		member := after.Members[index]
		if member.IsSecondary() {
			continue
		}
		if previous.State != member.State {
			keys = append(keys, fieldKey{protocol.MemberIndex(index), fieldState})
		}
		isSuspension := previous.State == protocol.MemberActive && member.State == protocol.MemberSuspended
		if isSuspension || previous.IsProducer != member.IsProducer || previous.IsSigner != member.IsSigner {
			keys = append(keys, fieldKey{protocol.MemberIndex(index), fieldRoles})
		}
	}
	for index, currency := range after.Currencies {
		if index >= len(before.Currencies) || !slices.Equal(before.Currencies[index].Issuers, currency.Issuers) {
			keys = append(keys, fieldKey{protocol.MemberIndex(index), fieldIssuers})
		}
	}
	if before.Parameters != after.Parameters {
		keys = append(keys, fieldKey{field: fieldParameters})
	}
	return keys
}

// listOverwrittenVotedFields is listWrittenVotedFields for next, the result of change, without the writes that revert no vote:
// the removal of a suspended member, and the loss of roles by a suspension or a removal.
func listOverwrittenVotedFields(change *Change, current, next *protocol.Configuration) []fieldKey {
	return slices.DeleteFunc(listWrittenVotedFields(current, next), func(key fieldKey) bool {
		if key.field == fieldRoles {
			return !slices.ContainsFunc(change.Roles, func(roles Roles) bool { return roles.Member == current.Members[key.node].Name })
		}
		return key.field == fieldState && current.Members[key.node].State == protocol.MemberSuspended && next.Members[key.node].State == protocol.MemberRemoved
	})
}

// newReversionError describes key, a field from fieldState on.
func newReversionError(key fieldKey, current *protocol.Configuration) error {
	var value string
	switch key.field {
	case fieldState:
		value = fmt.Sprintf("the state of %q", current.Members[key.node].Name)
	case fieldRoles:
		value = fmt.Sprintf("the roles of %q", current.Members[key.node].Name)
	case fieldIssuers:
		value = fmt.Sprintf("the issuers of %s", current.Currencies[key.node].Code)
	default:
		value = "the parameters"
	}
	return fmt.Errorf("the proposal is outdated: a vote has changed %s since it was opened, so propose the change again", value)
}
