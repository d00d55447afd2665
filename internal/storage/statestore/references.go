package statestore

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// ErrReindexing is the retryable error of a search by reference while the index is incomplete.
var ErrReindexing = memberhistory.ErrReindexing

// loadReferences returns the result of Config.NewReferences, with an Extract that applies ExtractVersion3 where that is due.
func (s *finalState) loadReferences() (memberhistory.References, error) {
	if s.config.NewReferences == nil {
		return memberhistory.References{}, nil
	}
	references, err := s.config.NewReferences(s.config.Network)
	references.FindFirstUse = s.findMemoKeyListing
	if extract := references.Extract; references.ExtractVersion3 != nil {
		references.Extract = func(entry ledger.Entry) []string {
			if s.MayPredateVersion4(entry.Slot) {
				return references.ExtractVersion3(entry)
			}
			return extract(entry)
		}
	}
	return references, err
}

// findMemoKeyListing returns the position from which the ledger lists key for the member, or math.MaxUint64.
func (s *finalState) findMemoKeyListing(key protocol.PublicKey) uint64 {
	isListed := func(configuration *protocol.Configuration) bool {
		return int(s.config.Self) < len(configuration.Members) && slices.Contains(configuration.Members[s.config.Self].Keys.Memo, key)
	}
	if isListed(&s.config.Network.Configuration) {
		return 0
	}
	for _, transition := range s.GetTransitions() {
		if isListed(transition.Configuration) {
			return transition.Certificate.Checkpoint.LedgerSize
		}
	}
	return math.MaxUint64
}

// CheckReferences is that of memberhistory.History.
func (s *finalState) CheckReferences() error { return s.history.CheckReferences() }

// MayPredateVersion4 reports whether an operation that executed in slot can have been signed before the activation
// of protocol version 4. The result for a committed slot never changes.
func (s *finalState) MayPredateVersion4(slot protocol.Slot) bool {
	if s.config.Network.Configuration.IsVersion4() {
		return false
	}
	lastSlot, timing := s.GetLastVersion3Block().Slot, s.config.Network.Timing
	return lastSlot == 0 || slot <= lastSlot+timing.CountSlots(timing.MaxLifetimeMs)
}

// GetLastVersion3Block returns the chain block that activated protocol version 4, or zero if none did.
func (s *finalState) GetLastVersion3Block() protocol.Reference {
	checkpoint := s.GetLastVersion3Checkpoint()
	return protocol.Reference{Slot: checkpoint.Slot, Block: checkpoint.Block}
}

// GetLastVersion3Checkpoint returns the checkpoint of GetLastVersion3Block, or zero.
func (s *finalState) GetLastVersion3Checkpoint() protocol.Checkpoint {
	transitions := s.GetTransitions()
	index := sort.Search(len(transitions), func(index int) bool { return transitions[index].Configuration.IsVersion4() })
	if index == len(transitions) || s.config.Network.Configuration.IsVersion4() {
		return protocol.Checkpoint{}
	}
	return transitions[index].Certificate.Checkpoint
}

// IterateCandidates is that of memberhistory.History, for the member's own entries up to head. It ignores gaps.
func (s *finalState) IterateCandidates(head Head, references ...string) iter.Seq2[ledger.Entry, error] {
	return s.history.IterateCandidates(references, head.Checkpoint.LedgerSize)
}
