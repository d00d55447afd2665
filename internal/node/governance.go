package node

import (
	"crypto/ecdh"
	"encoding/hex"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// describeGovernanceNode tells an administrator whether a rotation or a signer's role is safe for this node.
func (n *node) describeGovernanceNode() client.GovernanceNode {
	description := client.GovernanceNode{HasPaymentKey: n.Keys.Payment != nil, SigningProblem: n.findSigningProblem()}
	for _, seed := range n.Keys.listSigningSeeds() {
		description.Keys = append(description.Keys, protocol.NewSigner(seed).GetPublicKey().String())
	}
	for _, seed := range n.Keys.Memo {
		if key, err := ecdh.X25519().NewPrivateKey(seed[:]); err == nil {
			description.Keys = append(description.Keys, hex.EncodeToString(key.PublicKey().Bytes()))
		}
	}
	return description
}

func (n *node) findSigningProblem() string {
	status, key := n.GetStatus(), n.network.GetCurrentEpoch().GetMemberKeys(n.self).Consensus
	switch {
	case status.State != client.NodeReady:
		return fmt.Sprintf("the node is %s: %s", status.State, status.Reason)
	case protocol.SelectSigner(n.Keys.newConsensusSigner(), key).GetPublicKey() != key:
		return fmt.Sprintf("the node lacks the registered consensus key %s", key)
	case n.status.Load().core.Voting.NeedsRecovery:
		return "the vote log was lost, so the node votes only after a quorum of other signers has answered it"
	}
	return ""
}
