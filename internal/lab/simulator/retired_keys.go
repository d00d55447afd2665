package simulator

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func getRotatedKey(member protocol.MemberIndex) protocol.PublicKey {
	return protocoltest.GetSigner(member, "rotated consensus").GetPublicKey()
}

// newConsensusSigner returns the member's consensus key of genesis, and the one that replaces it.
func newConsensusSigner(member protocol.MemberIndex) protocol.Signer {
	return protocol.CombineSigners(hashSigner{protocoltest.GetSigner(member, "consensus").GetPublicKey()}, hashSigner{getRotatedKey(member)})
}

func (n *simulatedNode) newConsensusSigner() protocol.Signer { return newConsensusSigner(n.member) }
