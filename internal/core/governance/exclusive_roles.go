package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxIncludedRolesSizeBytes keeps a result of IncludeAllRoles within the size of an operation.
const maxIncludedRolesSizeBytes = MaxActionSizeBytes * 3 / 4

// IncludeAllRoles returns change with the present roles of all signers and producers, if it takes a role away before
// protocol version 3. By ReplacedHash the ledger then enacts only one of two such changes, of which nodes may accept
// the deciding votes at once. Version 3 has checkReference instead.
func IncludeAllRoles(change *Change, current *protocol.Configuration) *Change {
	next, err := change.ApplyUnchecked(current)
	if err != nil || current.IsVersion3() {
		return change
	}
	extended, takesRole := *change, false
	extended.Roles = slices.Clip(change.Roles)
	for index := range current.Members {
		before, after := &current.Members[index], &next.Members[index]
		takesRole = takesRole || (before.IsSigner && !after.IsSigner) || (before.IsProducer && !after.IsProducer)
		if (after.IsSigner || after.IsProducer) && !slices.ContainsFunc(change.Roles, func(roles Roles) bool { return roles.Member == after.Name }) {
			extended.Roles = append(extended.Roles, Roles{Member: after.Name, IsProducer: after.IsProducer, IsSigner: after.IsSigner})
		}
	}
	if extended.ReplacedHash = extended.ComputeReplacedHash(current); !takesRole || len(extended.Encode()) > maxIncludedRolesSizeBytes {
		return change
	}
	return &extended
}
