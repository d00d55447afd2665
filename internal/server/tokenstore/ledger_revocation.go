package tokenstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A member's nodes can lose contact with each other while both can pay, and a tokens directory can be restored from an
// old copy. So a revocation is also on the ledger, which a node must follow in order to pay. One entry names the token.
// Another names only its name, and so also ends tokens that the revoking node does not know. See journal/decisions/security/token-revocation.md.

// ErrRevocationUnknown means that the node lacks a part of the ledger that may have a token's revocation.
var ErrRevocationUnknown = errors.New("the node lacks history that may have the token's revocation")

// A node with a history gap can use one of a name's first reusableIndexCount IDs again, so every search reads those.
const reusableIndexCount = 16

// LedgerEntry is an entry of the member on the final ledger.
type LedgerEntry struct {
	Position     uint64
	Time         time.Time
	IsRevocation bool
}

// Ledger is the final ledger as the node holds it.
type Ledger interface {
	GetSize() uint64
	// FindGapEnd returns the last position at which FindEntry may miss an entry, or nil.
	FindGapEnd() *LedgerEntry
	// FindEntry returns the member's entry with id, or nil if the node holds none.
	FindEntry(id protocol.OperationID) (*LedgerEntry, error)
	// IsFenced reports whether a fence of the member has ended credential. The result does not depend on the node's history.
	IsFenced(credential protocol.Credential) bool
}

func deriveRevocationID(data []byte) protocol.OperationID {
	const customUUIDVersion = 8
	return uuid.NewHash(sha256.New(), uuid.Nil, data, customUUIDVersion)
}

// computeRevocationID returns the ID of the ledger entry that revokes t. It reveals nothing about t.
func (t *Token) computeRevocationID() protocol.OperationID {
	return deriveRevocationID(t.Hash.AppendTo([]byte("lindqvist/token-revocation")))
}

// ComputeNameRevocationID returns the ID of a ledger entry that revokes every earlier token with name. Each
// revocation of the name takes the lowest index that has no entry.
func ComputeNameRevocationID(name string, index uint64) protocol.OperationID {
	return deriveRevocationID(fmt.Appendf(nil, "lindqvist/token-name-revocation/%d/%s", index, name))
}

// wasCreatedBefore reports whether the creation of the token precedes entry.
func (d *definition) wasCreatedBefore(entry *LedgerEntry) bool {
	if d.LedgerSize == nil {
		return !entry.Time.Before(d.CreatedAt)
	}
	return entry.Position >= *d.LedgerSize
}

// FindNextNameRevocationID returns the ID of the next entry that revokes name.
func FindNextNameRevocationID(ledger Ledger, name string) (protocol.OperationID, error) {
	hasGap := ledger.FindGapEnd() != nil
	for index := uint64(0); ; index++ {
		id := ComputeNameRevocationID(name, index)
		entry, err := ledger.FindEntry(id)
		if entry == nil && index >= reusableIndexCount && hasGap {
			return id, ErrRevocationUnknown
		} else if entry == nil {
			return id, err
		}
	}
}

// ListNameRevocations returns the entries that revoke name and that the node holds, by index.
func ListNameRevocations(ledger Ledger, name string) (entries []*LedgerEntry, _ error) {
	hasGap := ledger.FindGapEnd() != nil
	for index := uint64(0); ; index++ {
		entry, err := ledger.FindEntry(ComputeNameRevocationID(name, index))
		if err != nil || (entry == nil && (!hasGap || index >= reusableIndexCount)) {
			return entries, err
		} else if entry != nil && entry.IsRevocation {
			entries = append(entries, entry)
		}
	}
}

// FindRevocationTime returns the time of the first entry that revokes name and follows the creation of every known token with it.
func (s *Store) FindRevocationTime(ledger Ledger, name string) (_ time.Time, isFound bool, _ error) {
	entries, err := ListNameRevocations(ledger, name)
	tokens := s.ListAffectedTokens(name)
	for _, entry := range entries {
		if !slices.ContainsFunc(tokens, func(token *Token) bool { return !token.wasCreatedBefore(entry) }) {
			return entry.Time, true, nil
		}
	}
	return time.Time{}, false, err
}

// ListUnpublishedRevocationIDs returns the ID of each revoked token's entry that ledger lacks. An empty name selects all.
func (s *Store) ListUnpublishedRevocationIDs(ledger Ledger, name string) (ids []protocol.OperationID, _ error) {
	for _, token := range *s.tokensByHash.Load() {
		if !token.IsRevoked() || token.revocationTime.Load() != nil || (name != "" && token.GetName() != name) {
			continue
		}
		entry, err := ledger.FindEntry(token.computeRevocationID())
		if err != nil {
			return nil, err
		}
		if entry == nil {
			ids = append(ids, token.computeRevocationID())
		} else {
			token.revocationTime.Store(&entry.Time)
		}
	}
	return ids, nil
}

// findRevocation reports whether ledger revokes t. If not, no entry for its name below nextNameIndex can.
func (t *Token) findRevocation(ledger Ledger, hasGap bool) (isRevoked bool, nextNameIndex uint64, _ error) {
	if ledger.IsFenced(t.credential) {
		return true, 0, nil
	}
	if entry, err := ledger.FindEntry(t.computeRevocationID()); err != nil || entry != nil {
		return entry != nil, 0, err
	}
	for index := uint64(0); ; index++ {
		if index == reusableIndexCount {
			index = max(index, t.nextNameIndex.Load())
		}
		entry, err := ledger.FindEntry(ComputeNameRevocationID(t.GetName(), index))
		if entry == nil && err == nil && hasGap && index < reusableIndexCount {
			continue // The gap may hold it.
		}
		// Anyone can compute that ID, so a transfer with it must not revoke.
		if entry == nil || (entry.IsRevocation && t.wasCreatedBefore(entry)) {
			return entry != nil, index, err
		}
	}
}

// ApplyLedgerRevocation durably revokes token if ledger has its revocation or that of an ancestor. It can return ErrRevocationUnknown.
func (s *Store) ApplyLedgerRevocation(token *Token, ledger Ledger) error {
	ledgerSize := ledger.GetSize()
	// A revocation that matters follows the creation of token, so only its own search reports a gap. A forged record can form a cycle.
	for ancestor, depth := s.findCreator(token), 0; ancestor != nil && depth < s.CountTokens(); ancestor, depth = s.findCreator(ancestor), depth+1 {
		if err := s.applyOwnRevocation(ancestor, ledger, ledgerSize); err != nil && !errors.Is(err, ErrRevocationUnknown) {
			return err
		}
	}
	return s.applyOwnRevocation(token, ledger, ledgerSize)
}

func (s *Store) applyOwnRevocation(token *Token, ledger Ledger, ledgerSize uint64) error {
	if token.IsRevoked() || ledgerSize <= token.checkedLedgerSize.Load() {
		return nil
	}
	gapEnd := ledger.FindGapEnd() // It precedes the search, during which a gap can close.
	isRevoked, nextNameIndex, err := token.findRevocation(ledger, gapEnd != nil)
	if err == nil && !isRevoked {
		err = s.applyDescendantsRevocation(token, ledger)
	}
	switch {
	case err != nil:
		return err
	case isRevoked:
		s.mergeState(sharedState{Tokens: []tokenRecord{{Definition: token.definition, IsRevoked: true}}})
		return s.syncFiles()
	case gapEnd == nil:
		token.nextNameIndex.Store(nextNameIndex)
		token.checkedLedgerSize.Store(ledgerSize)
	case token.wasCreatedBefore(gapEnd):
		return ErrRevocationUnknown
	}
	return nil
}
