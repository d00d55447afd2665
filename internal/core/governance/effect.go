package governance

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsInEffect reports whether current has every value that c sets.
func (c *Change) IsInEffect(current *protocol.Configuration) bool {
	// The parts that cannot be applied twice are compared directly.
	repeatable := *c
	repeatable.Admit, repeatable.Remove, repeatable.Updates, repeatable.ProtocolVersion, repeatable.ReplacedHash = nil, nil, nil, 0, protocol.Hash{}
	next, err := repeatable.ApplyUnchecked(current)
	return err == nil && next.ComputeHash() == current.ComputeHash() && c.ProtocolVersion <= current.ProtocolVersion &&
		!slices.ContainsFunc(c.Admit, func(admitted protocol.Member) bool {
			index := findNode(current.Members, admitted.Name)
			return index < 0 || current.Members[index].Keys.Administration != admitted.Keys.Administration
		}) &&
		!slices.ContainsFunc(c.Remove, func(name string) bool {
			index := findNode(current.Members, name)
			return index < 0 || current.Members[index].State != protocol.MemberRemoved
		}) &&
		!slices.ContainsFunc(c.Updates, func(update MemberUpdate) bool { return update.OmitCurrentValues(current, update.Member) != Update{} })
}
