package memberhistory

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// IsParty reports whether operation belongs to the history of member.
func IsParty(member protocol.MemberIndex, operation *protocol.Operation) bool {
	first, second := ledger.GetParties(operation)
	return member == first || member == second
}

// CheckEnvelope returns memo.ErrDetached if entry lacks an envelope that is addressed to member. A history takes such an entry
// only after the catch-up or the backfill has found the envelope to be lost.
func CheckEnvelope(member protocol.MemberIndex, entry ledger.Entry) error {
	if entry.Operation.LacksEnvelope() && entry.Operation.IsParty(member) {
		return fmt.Errorf("the entry of member %d at position %d: %w", member, entry.Position, memo.ErrDetached)
	}
	return nil
}
