package api

import (
	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// resolvePaymentRow is resolveRow, except that the tombstone of a payment file is no attempt of the payment.
// The attempt that supersedes the rejection has the ID which the tombstone names, and may never be sent.
func (s *server) resolvePaymentRow(entry ledger.Entry, ledgerSize uint64, cache lastEntries) (row outbox.State, hasRow bool, _ error) {
	row, hasRow, err := s.resolveRow(entry, ledgerSize, cache)
	if err != nil || !entry.IsRetriable() {
		return row, hasRow, err
	}
	latest := row.Operation
	if !hasRow {
		latest = cache[entry.Operation.GetKey()].Operation
	}
	retryID, isTombstone := paymentfile.ParseTombstone(latest)
	if !isTombstone {
		return row, hasRow, nil
	}
	if predecessor, err := s.findTombstonePredecessor(latest); err != nil || predecessor != entry.ConvertToPredecessor() {
		return row, hasRow, err
	}
	return s.resolveRetryRow(entry, protocol.OperationKey{Member: latest.Member, ID: retryID}, ledgerSize)
}

// findTombstonePredecessor returns the predecessor of tombstone, skipping the held markers of expired tombstones.
func (s *server) findTombstonePredecessor(tombstone *protocol.Operation) (protocol.Predecessor, error) {
	for predecessor := tombstone.GetPredecessor(); ; {
		position := predecessor.GetPosition()
		if position == nil || *position >= s.Store.GetHead().Checkpoint.LedgerSize {
			return predecessor, nil
		}
		entry, err := s.Store.ReadOwnEntry(*position)
		if statestore.IsPruned(err) {
			return predecessor, nil
		} else if err != nil {
			return predecessor, err
		}
		expired := entry.Operation.DecodeExpiredAttempt()
		if _, isTombstone := paymentfile.ParseTombstone(expired); !isTombstone || expired.GetPredecessor() >= predecessor {
			return predecessor, nil
		}
		predecessor = expired.GetPredecessor()
	}
}

// resolveRetryRow returns rejection while retryKey has no attempt, and then that attempt until it has its own row below ledgerSize.
func (s *server) resolveRetryRow(rejection ledger.Entry, retryKey protocol.OperationKey, ledgerSize uint64) (row outbox.State, hasRow bool, _ error) {
	isCurrent := s.describeCheckpoint(s.Store.GetHead(), s.isCurrent()).IsCurrent
	resolution, err := s.Store.ResolveID(retryKey)
	if err != nil || max(resolution.MissingEntry, resolution.MissingMarker) != protocol.NoPredecessor {
		return row, false, err
	}
	isInHistory := func(entry ledger.Entry) bool { return entry.Operation != nil && entry.Position < ledgerSize }
	if isInHistory(resolution.Entry) || (retryKey.Member == s.Self && isInHistory(resolution.Marker)) {
		return row, false, nil
	}
	retry, err := s.findState(retryKey)
	switch {
	case !client.IsAbsent(err) || (isHistoryPruned(err) && s.hasGapAfter(rejection.Position)):
		return retry, err == nil, err
	case !isCurrent && !s.isRemoved():
		return row, false, outbox.ErrNotCurrent
	}
	return outbox.NewFinalState(rejection), true, nil
}
