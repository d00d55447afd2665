package api

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// tokenLedger implements tokenstore.Ledger.
type tokenLedger struct{ *queryService }

func (s *queryService) getTokenLedger() tokenLedger { return tokenLedger{s} }

func (l tokenLedger) GetSize() uint64 { return l.Store.GetHead().Checkpoint.LedgerSize }

func (l tokenLedger) IsFenced(credential protocol.Credential) bool {
	return l.Store.GetHead().Records.IsFenced(l.Self, credential)
}

func (l tokenLedger) FindGapEnd() *tokenstore.LedgerEntry {
	gap, hasGap := errors.AsType[*statestore.PrunedError](l.Store.CheckIDCoverage(l.Self))
	if !hasGap {
		return nil
	}
	return &tokenstore.LedgerEntry{Position: gap.FirstPosition - 1, Time: l.Network.GetSlotTime(gap.FirstSlot)}
}

// FindEntry reads both forms of protocol.BuildTokenRevocation, and prefers a revocation of version 3. One of version 2 was
// requested before it, but can execute later, and must not end the tokens that were created in between.
func (l tokenLedger) FindEntry(id protocol.OperationID) (*tokenstore.LedgerEntry, error) {
	entry, err := l.findEntryByID(id)
	if err != nil || !l.Store.GetHead().Configuration.IsVersion3() {
		return entry, err
	}
	derived, err := l.findEntryByID(protocol.DeriveRevocationID(id))
	if entry == nil || (derived != nil && derived.IsRevocation) {
		return derived, err
	}
	return entry, err
}

func (l tokenLedger) findEntryByID(id protocol.OperationID) (*tokenstore.LedgerEntry, error) {
	key := protocol.OperationKey{Member: l.Self, ID: id}
	entry, isFound, err := l.Store.FindEntry(key)
	if isFound && entry.Operation.Kind != protocol.KindTokenRevocation { // It may hide an earlier revocation.
		var resolution ledger.IDResolution
		if resolution, err = l.Store.ResolveID(key); resolution.Entry.Operation != nil {
			entry = resolution.Entry
		}
	}
	pruned, isPruned := errors.AsType[*statestore.PrunedError](err)
	switch {
	case isPruned && pruned.EntryPosition != nil: // Only its position is known, so assume the kind that its ID indicates.
		return &tokenstore.LedgerEntry{Position: *pruned.EntryPosition, Time: l.Network.GetSlotTime(pruned.FirstSlot), IsRevocation: true}, nil
	case isPruned:
		return nil, nil
	case err != nil || !isFound:
		return nil, err
	}
	return &tokenstore.LedgerEntry{
		Position: entry.Position, Time: l.Network.GetSlotTime(entry.Slot), IsRevocation: entry.Operation.Kind == protocol.KindTokenRevocation,
	}, nil
}
