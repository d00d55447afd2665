package governance

import (
	"context"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const domainKeyProof protocol.Domain = "lindqvist/key"

// KeyProofs holds, for each signing key of an Update, its signature of the genesis hash, the member and the
// purpose. Without it, a member could register a key of an open proposal, and so make that proposal invalid.
type KeyProofs struct {
	Identity       protocol.Signature `json:"identity,omitzero"`
	Consensus      protocol.Signature `json:"consensus,omitzero"`
	Payment        protocol.Signature `json:"payment,omitzero"`
	Administration protocol.Signature `json:"administration,omitzero"`
}

// provenKey is one signing key of an Update.
type provenKey struct {
	purpose string
	key     protocol.PublicKey
	proof   *protocol.Signature
}

func (u *Update) listProvenKeys() []provenKey {
	return []provenKey{
		{"identity", u.IdentityKey, &u.Proofs.Identity}, {"consensus", u.ConsensusKey, &u.Proofs.Consensus},
		{"payment", u.PaymentKey, &u.Proofs.Payment}, {"administration", u.AdministrationKey, &u.Proofs.Administration},
	}
}

func (k provenKey) buildContent(memberName string) []byte {
	return []byte(memberName + "\x00" + k.purpose)
}

// AddProofs is RequestProofs for keys in memory, which cannot fail.
func (u *Update) AddProofs(genesisHash protocol.Hash, memberName string, signers ...protocol.Signer) {
	_ = u.RequestProofs(context.Background(), genesisHash, memberName, signers...)
}

// RequestProofs sets the proof of each key of u whose private key is among signers.
func (u *Update) RequestProofs(ctx context.Context, genesisHash protocol.Hash, memberName string, signers ...protocol.Signer) (err error) {
	for _, proven := range u.listProvenKeys() {
		for _, signer := range signers {
			if signer.GetPublicKey() == proven.key && err == nil {
				*proven.proof, err = protocol.RequestSignature(ctx, signer, protocol.BuildSignedMessage(domainKeyProof, genesisHash, proven.buildContent(memberName)))
			}
		}
	}
	return err
}

func (u *Update) verifyProofs(network *protocol.Network, memberName string) error {
	for _, proven := range u.listProvenKeys() {
		if proven.key == (protocol.PublicKey{}) {
			continue
		}
		checks := protocol.SignatureChecks{Network: network}
		checks.Add(proven.key, domainKeyProof, proven.buildContent(memberName), *proven.proof)
		if checks.Verify() != nil {
			return fmt.Errorf("the %s key %s has no valid proof of possession for member %q on this ledger", proven.purpose, proven.key, memberName)
		}
	}
	return nil
}

// CheckNewKeys refuses a key that next adds to current if current, an earlier epoch of network or one of
// tentativeEpochs has listed it for the same member. A key that was revoked or replaced may be compromised.
// Other members do not count: a memo key has no proof, so anyone could list a proposed key as one.
func CheckNewKeys(network *protocol.Network, current, next *protocol.Configuration, tentativeEpochs ...*protocol.Configuration) error {
	return checkKeyHistory(network, current, next, false, tentativeEpochs)
}

func checkKeyHistory(network *protocol.Network, current, next *protocol.Configuration, ignoresMemoKeys bool, tentativeEpochs []*protocol.Configuration) error {
	recentEpochs, findEpoch := append(slices.Clip(tentativeEpochs), current), network.FindKeyEpoch
	if ignoresMemoKeys {
		findEpoch = network.FindSigningKeyEpoch
	}
	for index := range next.Members {
		node := *next.Members[index]
		memberName := node.GetOwnerName()
		if ignoresMemoKeys {
			node.Keys.Memo = nil
		}
		for _, key := range listNewKeys(current, &node, index) {
			number, isListed := findEpoch(memberName, key, current.Number)
			for _, epoch := range recentEpochs {
				if !isListed {
					number, isListed = epoch.Number, hasKey(epoch, memberName, key, ignoresMemoKeys)
				}
			}
			if isListed {
				return fmt.Errorf("member %q: key %s was already registered in epoch %d and cannot be registered again; generate a new one with 'lindqvist keygen rotate'",
					next.Members[index].Name, key, number)
			}
		}
	}
	return nil
}

func hasKey(configuration *protocol.Configuration, memberName string, key protocol.PublicKey, ignoresMemoKeys bool) bool {
	return slices.ContainsFunc(configuration.Members, func(node *protocol.Member) bool {
		keys := node.Keys
		if ignoresMemoKeys {
			keys.Memo = nil
		}
		return node.GetOwnerName() == memberName && slices.Contains(keys.ListKeys(), key)
	})
}

// listNewKeys returns the keys of node that no node of its member uses for the same purpose in current. A
// promotion moves keys between nodes, and so adds none.
func listNewKeys(current *protocol.Configuration, node *protocol.Member, nodeIndex int) []protocol.PublicKey {
	if node.State == protocol.MemberRemoved {
		return nil
	}
	keys := node.Keys.ListKeys()
	isSet := func(key protocol.PublicKey) bool { return key != protocol.PublicKey{} }
	clearUsedKeys := func(other *protocol.Member) {
		if other.State != protocol.MemberRemoved && other.GetOwnerName() == node.GetOwnerName() {
			usedKeys := other.Keys.ListKeys()
			for index := range min(len(keys), len(usedKeys)) {
				clearIfEqual(&keys[index], usedKeys[index])
			}
		}
	}
	if nodeIndex < len(current.Members) {
		clearUsedKeys(current.Members[nodeIndex]) // For an unchanged node, this avoids the scan.
	}
	for index := 0; index < len(current.Members) && slices.ContainsFunc(keys, isSet); index++ {
		clearUsedKeys(current.Members[index])
	}
	return slices.DeleteFunc(keys, func(key protocol.PublicKey) bool { return !isSet(key) })
}
