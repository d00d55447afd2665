package backfill

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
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

// entryKey identifies an entry of a page that is not verified yet, so that a result for a false entry applies to no true one.
type entryKey struct {
	position uint64
	leafHash protocol.Hash
}

func (s *Service) computeEntryKey(entry ledger.Entry) entryKey {
	return entryKey{entry.Position, entry.ComputeLeafHash(s.State.GetLogFormat())}
}

// resolveEnvelopes gives each own entry of entries that lacks its envelope the result of ResolveEnvelope, if there is one.
func (s *Service) resolveEnvelopes(ctx context.Context, entries []ledger.Entry) {
	for index, entry := range entries {
		if s.ResolveEnvelope == nil || memberhistory.CheckEnvelope(s.State.GetSelf(), entry) == nil {
			continue
		}
		key := s.computeEntryKey(entry)
		if s.resolvedOperations[key] == nil && ctx.Err() == nil {
			if resolved, isResolved := s.ResolveEnvelope(ctx, entry); isResolved {
				s.resolvedOperations[key] = resolved.Operation
			}
		}
		entries[index].Operation = cmp.Or(s.resolvedOperations[key], entry.Operation)
	}
}

// isEnvelopeLost holds for an entry that still lacks its envelope after resolveEnvelopes has resolved it.
func (s *Service) isEnvelopeLost(entry ledger.Entry) bool {
	return s.resolvedOperations[s.computeEntryKey(entry)] != nil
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
