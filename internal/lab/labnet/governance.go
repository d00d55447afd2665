package labnet

import (
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// The values of Fault.Action that are governance actions. The benchmark's driver sends them;
// a Cluster ignores these actions.
const (
	// ActionCommittee makes Members the only signers and producers.
	ActionCommittee = "committee"
	// ActionRemove removes Members from the ledger. Their nodes keep running.
	ActionRemove = "remove"
	// ActionRevoke revokes the payment keys of Members, until their ActionRotate.
	ActionRevoke = "revoke"
	// ActionRotate replaces the identity, consensus, payment and memo keys of Members, once.
	ActionRotate = "rotate"
	// ActionActivate activates the next protocol version.
	ActionActivate = "activate"
)

// IsGovernance reports whether the fault is a governance action.
func (f Fault) IsGovernance() bool {
	return slices.Contains([]string{ActionCommittee, ActionRemove, ActionRevoke, ActionRotate, ActionActivate}, f.Action)
}

// GetRotatedKeys returns the keys to which a member rotates.
func GetRotatedKeys(seed uint64, member int) config.PrivateKeys {
	keys := config.PrivateKeys{}
	for _, purpose := range config.Purposes {
		if purpose != config.PurposeAdministration {
			keys[purpose] = deriveSecret(seed, member, "rotated "+purpose)
		}
	}
	return keys
}

// writeRotatedKeys gives the member in directory its rotated keys, if the schedule rotates them.
func (s *Spec) writeRotatedKeys(directory string, file *config.File) error {
	for _, fault := range s.Faults {
		index := slices.IndexFunc(fault.Members, func(member int) bool { return devnet.GetMemberName(member) == file.Member })
		if fault.Action != ActionRotate || index < 0 {
			continue
		}
		keys := GetRotatedKeys(s.Seed, fault.Members[index])
		if filepath.Base(directory) != file.Member { // A secondary node keeps its own.
			delete(keys, config.PurposeIdentity)
			delete(keys, config.PurposeConsensus)
		}
		for purpose, seed := range keys {
			path := config.GetRotatedKeyPath(config.ResolvePath(directory, file.Keys.RotatedDirectory), purpose, keys.GetPublicKey(purpose))
			if err := config.WriteKey(path, purpose, seed); err != nil {
				return err
			}
		}
		return nil
	}
	return nil
}
