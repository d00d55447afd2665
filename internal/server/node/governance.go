package node

import (
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// reachabilityTimeout is how long CheckAvailability waits for dials before it refuses a change.
	reachabilityTimeout      = 3 * time.Second
	reachabilityPollInterval = 50 * time.Millisecond
)

// CheckAvailability implements api.NodeView. A node keeps connections to only some members, so it dials
// the others before it refuses.
func (n *node) CheckAvailability(current, next *protocol.Configuration) error {
	if next.ProtocolVersion > protocol.LatestVersion+1 {
		return fmt.Errorf("protocol_version is %d, but this node implements version %d: upgrade it first", next.ProtocolVersion, protocol.LatestVersion)
	}
	deadline := time.Now().Add(reachabilityTimeout)
	for {
		err := governance.CheckAvailability(current, next, n.isAvailable)
		if err == nil || time.Now().After(deadline) {
			return err
		}
		n.transport.DialUnconnectedPeers()
		time.Sleep(reachabilityPollInterval)
	}
}

// isAvailable implements governance.Availability. It demands no version that this node lacks itself: a
// vote for that needs --force, and accepts a halt until the upgrade.
func (n *node) isAvailable(member protocol.MemberIndex, protocolVersion uint32) bool {
	capabilities, _ := n.transport.GetCapabilities(member)
	_, isLive := n.transport.GetRoundTripTime(member)
	return member == n.self || (isLive && capabilities.ProtocolVersion >= min(protocolVersion, protocol.LatestVersion))
}

// describeGovernanceNode tells an administrator whether a rotation or a signer's role is safe for this node.
func (n *node) describeGovernanceNode() client.GovernanceNode {
	description := client.GovernanceNode{Keys: n.Keys.listPublicKeys(), HasPaymentKey: n.Keys.Payment != nil, SigningProblem: n.findSigningProblem()}
	if n.isSecondary() {
		description.Secondary = n.network.GetPeerEpoch().GetMemberName(n.self)
	}
	return description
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
	case n.isSecondary():
		return "it is a secondary node, and only the member's primary signs"
	case status.State != client.NodeReady:
		return fmt.Sprintf("the node is %s: %s", status.State, status.Reason)
	case protocol.SelectSigner(n.Keys.newConsensusSigner(), key).GetPublicKey() != key:
		return fmt.Sprintf("the node lacks the registered consensus key %s", key)
	case needsRecovery:
		return "the vote log was lost, so the node votes only after a quorum of other signers has replied to it"
	}
	return ""
}
