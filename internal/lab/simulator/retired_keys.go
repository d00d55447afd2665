package simulator

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func getRotatedKey(member protocol.MemberIndex) protocol.PublicKey {
	return protocoltest.GetSigner(member, "rotated consensus").GetPublicKey()
}

// newConsensusSigner returns the member's consensus key of genesis, and the one that replaces it.
func (n *simulatedNode) newConsensusSigner() protocol.Signer {
	return protocol.CombineSigners(hashSigner{n.getKeys().Consensus}, hashSigner{getRotatedKey(n.member)})
}
