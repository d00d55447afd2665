package memberhistory

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// IsParty reports whether operation belongs to the history of member.
func IsParty(member protocol.MemberIndex, operation *protocol.Operation) bool {
	// Without a credit account, a zero Creditor is an unused field and not member 0.
	return operation.Member == member || (operation.Creditor == member && len(operation.CreditAccount) > 0)
}
