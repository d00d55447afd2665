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
	return client.GovernanceNode{Keys: n.Keys.listPublicKeys(), HasPaymentKey: n.Keys.Payment != nil, SigningProblem: n.findSigningProblem()}
}

// listPublicKeys returns the public half of every loaded key, in hexadecimal.
func (k *Keys) listPublicKeys() (publicKeys []string) {
	for _, seed := range k.listSigningSeeds() {
		publicKeys = append(publicKeys, protocol.NewSigner(seed).GetPublicKey().String())
	}
	for _, seed := range k.Memo {
		if key, err := ecdh.X25519().NewPrivateKey(seed[:]); err == nil {
			publicKeys = append(publicKeys, hex.EncodeToString(key.PublicKey().Bytes()))
		}
	}
	return publicKeys
}

func (n *node) findSigningProblem() string {
	status, key := n.GetStatus(), n.network.GetCurrentEpoch().GetMemberKeys(n.self).Consensus
	needsRecovery := n.status.Load().core.Voting.NeedsRecovery
	switch {
	case status.State != client.NodeReady:
		return fmt.Sprintf("the node is %s: %s", status.State, status.Reason)
	case protocol.SelectSigner(n.Keys.newConsensusSigner(), key).GetPublicKey() != key:
		return fmt.Sprintf("the node lacks the registered consensus key %s", key)
	case needsRecovery:
		return "the vote log was lost, so the node votes only after a quorum of other signers has answered it"
	}
	return ""
}
