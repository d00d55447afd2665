package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// GetAccountPoolBytes returns the part of the account pool that member uses.
func (r *Records) GetAccountPoolBytes(member protocol.MemberIndex) uint64 {
	return r.GetNumber(accountPool.table, encodeMemberKey(member, nil))
}
