package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// RotatedKeys holds the signing keys that the member has rotated to, or is about to. In each epoch the
// node uses the key that the ledger lists, so a rotation takes effect without a restart.
type RotatedKeys struct{ Identity, Consensus, Payment [][32]byte }

// errRoleChange restarts the components of a node that a promotion has given another index.
var errRoleChange = errors.New("the node changed between primary and secondary")

// findSelf sets the member's index, which for a member admitted after genesis is in ProvenEpochs.
func (n *node) findSelf() error {
	n.network.SetProvenEpochs(n.ProvenEpochs)
	var isMember bool
	if n.member, isMember = n.network.GetPeerEpoch().FindMember(n.Member); !isMember {
		return fmt.Errorf("member %q is not in epoch %d: a member admitted later needs an epochs_file that was exported after its admission",
			n.Member, n.network.GetPeerEpoch().Number)
	}
	if n.ProvenEpochs != nil && n.isMemberRemovedIn(n.ProvenEpochs.Last) {
		proven := *n.ProvenEpochs
		proven.RemovedMember = &n.member
		n.network.SetProvenEpochs(&proven)
	}
	return nil
}

func (n *node) findNodeIndex() protocol.MemberIndex {
	return n.Keys.FindNodeIndex(n.network.GetPeerEpoch(), n.member)
}

// FindNodeIndex returns the node of member whose identity key is among k. Without a match it returns the
// primary, because the key may be that of an epoch still to be fetched.
func (k *Keys) FindNodeIndex(epoch *protocol.Epoch, member protocol.MemberIndex) protocol.MemberIndex {
	nodes, loadedKeys := epoch.ListNodes(member), k.listPublicKeys()
	return nodes[max(0, slices.IndexFunc(nodes, func(node protocol.MemberIndex) bool {
		return slices.Contains(loadedKeys, epoch.GetMemberKeys(node).Identity.String())
	}))]
}

func (n *node) isSecondary() bool { return n.self != n.member }

// canVoteIn implements snapshot.Config.CanVoteIn.
func (n *node) canVoteIn(epoch *protocol.Epoch) bool {
	voting := &n.status.Load().core.Voting
	return !voting.NeedsRecovery && voting.LastLoggedEpoch <= epoch.Number && n.Keys.hasConsensusKey(epoch.GetMemberKeys(n.self).Consensus)
}

func (k *Keys) hasConsensusKey(key protocol.PublicKey) bool {
	return protocol.SelectSigner(k.newConsensusSigner(), key).GetPublicKey() == key
}

// checkMembership logs and stores a new epoch. It fails if the ledger contradicts ProvenEpochs or the index from findSelf.
func (n *node) checkMembership() error {
	for _, transition := range n.state.GetTransitions() {
		if err := n.ProvenEpochs.CheckFinalization(transition.Certificate.Statement); err != nil {
			return fmt.Errorf("the stored ledger contradicts epochs_file or %s, so one of them is forged; compare them with other members: %w",
				n.getStoredEpochsPath(), err)
		}
	}
	n.requestEpochsWrite()
	if err := n.checkDeferredMigration(); err != nil {
		return err
	}
	if index := n.findNodeIndex(); index != n.self {
		n.Logger.Info("restarting in a new role", "node", n.network.GetPeerEpoch().GetMemberName(index))
		return errRoleChange
	}
	epoch := n.network.GetCurrentEpoch()
	if int(n.self) >= len(epoch.Members) {
		return nil
	}
	member := epoch.Members[n.self]
	if member.GetOwnerName() != n.Member {
		return fmt.Errorf("epochs_file gives member %q the index %d, which is %q in epoch %d: export the file again and start with an empty data directory",
			n.Member, n.self, member.Name, epoch.Number)
	}
	n.Logger.Info("entered an epoch", "epoch", epoch.Number, "signer_count", len(epoch.Signers), "producer_count", len(epoch.Producers),
		"is_signer", member.IsSigner, "is_producer", member.IsProducer, "is_active", epoch.IsActive(n.member), "is_secondary", n.isSecondary())
	return nil
}

func (k *Keys) newConsensusSigner() protocol.Signer {
	return protocol.NewKeySet(k.Consensus, k.Rotated.Consensus...)
}

func (k *Keys) hasPaymentKey() bool { return k.Payment != nil || len(k.ExternalPayment) > 0 }

// listPaymentSeeds returns the payment keys in the node's memory.
func (k *Keys) listPaymentSeeds() [][32]byte {
	switch {
	case k.Payment != nil:
		return append([][32]byte{*k.Payment}, k.Rotated.Payment...)
	case k.hasPaymentKey():
		return k.Rotated.Payment
	}
	return nil
}

// newPaymentSigner returns the set of listPaymentSeeds, or nil if that is empty.
func (k *Keys) newPaymentSigner() protocol.Signer {
	seeds := k.listPaymentSeeds()
	if len(seeds) == 0 {
		return nil
	}
	return protocol.NewKeySet(seeds[0], seeds[1:]...)
}
