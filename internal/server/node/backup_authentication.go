package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func listSigners(seeds ...[][32]byte) (signers []protocol.Signer) {
	for _, seed := range slices.Concat(seeds...) {
		signers = append(signers, protocol.NewSigner(seed))
	}
	return signers
}

// listBackupKeyGroups returns the keys that sign a backup, by purpose. The first group has the highest authority.
func (k *Keys) listBackupKeyGroups() [][]protocol.Signer {
	groups := [][]protocol.Signer{listSigners([][32]byte{k.Identity}, k.Rotated.Identity), listSigners([][32]byte{k.Consensus}, k.Rotated.Consensus)}
	if !k.hasPaymentKey() {
		return groups
	}
	paymentSigners := listSigners(k.listPaymentSeeds())
	for _, signer := range k.ExternalPayment {
		paymentSigners = append(paymentSigners, signer)
	}
	return slices.Insert(groups, 0, paymentSigners)
}

// ListBackupSigners returns every signing key of the node, each of which signs a backup.
func (k *Keys) ListBackupSigners() []protocol.Signer {
	return slices.Concat(k.listBackupKeyGroups()...)
}

// selectBackupSigners omits the unregistered payment keys that their external signer has lost, provided that one payment key remains.
func (n *node) selectBackupSigners() ([]protocol.Signer, error) {
	groups := n.Keys.listBackupKeyGroups()
	groups[0] = slices.DeleteFunc(groups[0], func(signer protocol.Signer) bool { return n.submissions.CheckKey(signer.GetPublicKey()) != nil })
	if len(groups[0]) == 0 || n.submissions.CheckSigner() != nil {
		return nil, outbox.ErrSignerUnavailable
	}
	return slices.Concat(groups...), nil
}

// isBackupAuthentic reports whether the node may sign what the outbox of a backup holds. That takes one of its payment
// keys, or identity keys if it has none. A replaced key may be stolen, so it also takes every key of one purpose, of which
// the node has thus generated none since the backup.
func (k *Keys) isBackupAuthentic(summary backup.Summary) bool {
	groups := k.listBackupKeyGroups()
	hasAuthority := slices.ContainsFunc(groups[0], func(signer protocol.Signer) bool { return summary.IsSignedBy([]protocol.Signer{signer}) })
	return hasAuthority && slices.ContainsFunc(groups, summary.IsSignedBy)
}

// isSignedByReplacedPaymentKey is isBackupAuthentic for a backup, extracted to the data directory of config, whose payment key the
// node has destroyed since. That key must be the one that the backup's certified epoch lists for the member.
func isSignedByReplacedPaymentKey(config Config, summary backup.Summary) (isSigned bool) {
	if !config.Keys.hasPaymentKey() || !slices.ContainsFunc(config.Keys.listBackupKeyGroups()[1:], summary.IsSignedBy) {
		return false
	}
	config.ProvenEpochs = config.selectProvenEpochs()
	// The verification of an unauthenticated backup reports any error.
	err := useOfflineState(config, false, func(n *node) error {
		epoch, err := snapshot.VerifyTransitions(config.Genesis, n.state.GetTransitions(), config.ProvenEpochs)
		isSigned = err == nil && int(n.member) < len(epoch.Members) && slices.Contains(summary.SigningKeys, epoch.Members[n.member].Keys.Payment)
		return err
	})
	return isSigned && err == nil
}
