package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
)

func listSigners(seed [32]byte, rotatedSeeds [][32]byte) []protocol.Signer {
	signers := []protocol.Signer{protocol.NewSigner(seed)}
	for _, rotatedSeed := range rotatedSeeds {
		signers = append(signers, protocol.NewSigner(rotatedSeed))
	}
	return signers
}

// listBackupKeyGroups returns the keys that sign a backup, by purpose. The first group has the highest authority.
func (k *Keys) listBackupKeyGroups() [][]protocol.Signer {
	groups := [][]protocol.Signer{listSigners(k.Identity, k.Rotated.Identity), listSigners(k.Consensus, k.Rotated.Consensus)}
	if k.Payment != nil {
		return slices.Insert(groups, 0, listSigners(*k.Payment, k.Rotated.Payment))
	}
	return groups
}

// ListBackupSigners returns the keys that sign a backup.
func (k *Keys) ListBackupSigners() []protocol.Signer {
	return slices.Concat(k.listBackupKeyGroups()...)
}

// isBackupAuthentic reports whether the node may sign what the outbox of a backup holds. That takes one of its payment
// keys, or identity keys if it has none. A replaced key may be stolen, so it also takes every key of one purpose, of which
// the node has thus generated none since the backup.
func (k *Keys) isBackupAuthentic(summary backup.Summary) bool {
	groups := k.listBackupKeyGroups()
	hasAuthority := slices.ContainsFunc(groups[0], func(signer protocol.Signer) bool { return summary.IsSignedBy([]protocol.Signer{signer}) })
	return hasAuthority && slices.ContainsFunc(groups, summary.IsSignedBy)
}
