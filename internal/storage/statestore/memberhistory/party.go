package memberhistory

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsParty reports whether operation belongs to the history of member.
func IsParty(member protocol.MemberIndex, operation *protocol.Operation) bool {
	first, second := ledger.GetParties(operation)
	return member == first || member == second
}
