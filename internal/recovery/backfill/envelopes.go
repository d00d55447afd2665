package backfill

import (
	"math/rand/v2"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// filterEntries replaces each detachable envelope of entries by its descriptor, unless it is addressed to member.
func filterEntries(entries []ledger.Entry, member protocol.MemberIndex) {
	for index, entry := range entries {
		if entry.Operation.IsDetachable() && !entry.Operation.IsParty(member) {
			entries[index].Operation = new(*entry.Operation) // The store shares the original.
			entries[index].Operation.DetachMemo()
		}
	}
}

// selectSource returns a random source, so that one which is slow on purpose delays only its share of the pages. Once a page has lacked
// an envelope, it prefers the nodes that receive all of the member's envelopes. The others may have had such a role earlier.
func (s *Service) selectSource(sources []protocol.MemberIndex) protocol.MemberIndex {
	epoch := s.Network.GetPeerEpoch()
	preferred := slices.DeleteFunc(slices.Clone(sources), func(source protocol.MemberIndex) bool {
		return !epoch.IsSigner(source) && !epoch.IsProducer(source) && epoch.GetOwner(source) != epoch.GetOwner(s.Self)
	})
	if s.hasLackedEnvelope && len(preferred) > 0 {
		sources = preferred
	}
	return sources[rand.IntN(len(sources))]
}
