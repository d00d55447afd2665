package governance

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ListReplacedSigners returns the signers of next whose address, identity key or consensus key differs in previous.
func ListReplacedSigners(previous, next *protocol.Configuration) (signers []protocol.MemberIndex) {
	for _, signer := range listMembers(next, isSigner) {
		if int(signer) < len(previous.Members) && !hasSameNode(previous.Members[signer], next.Members[signer]) {
			signers = append(signers, signer)
		}
	}
	return signers
}
