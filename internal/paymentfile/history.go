package paymentfile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// history is what the node knows of the earlier runs of a file.
type history struct {
	// payments is parallel to File.Payments.
	payments []attempts
	// reference is nil unless the file sends transfers under a reference.
	reference *referenceHistory
	// statedOrigin is the DuplicateCheck.Origin of the rows that state their ID.
	statedOrigin string
	// firstPosition is the first entry of the file, or nil. firstRunTime is zero unless an attempt can be much older than its entry.
	firstPosition *uint64
	firstRunTime  time.Time
}

// minEqualPaymentAge is below the age up to which every equal payment counts.
const minEqualPaymentAge = 24 * time.Hour

// findFirstRun sets h.firstPosition and h.firstRunTime.
func (h *history) findFirstRun(network *client.Network) {
	if h.reference != nil {
		h.firstPosition = h.reference.firstPosition
	}
	for index := range h.payments {
		if len(h.payments[index].all) == 0 {
			continue
		}
		first := h.payments[index].all[0]
		if position := cmp.Or(first.Position, first.MarkerPosition); position != nil && (h.firstPosition == nil || *position < *h.firstPosition) {
			h.firstPosition = position
		}
		// An attempt that waited at a node that was down has its expiry or cancellation as its only entry.
		if (first.Status == client.StatusExpired || isCancelled(first)) && !first.ExpiresAt.IsZero() {
			sentAt := first.ExpiresAt.Add(-time.Duration(network.MaxLifetimeMs) * time.Millisecond)
			if sentAt.Before(cmp.Or(h.firstRunTime, network.Reference.Time.Add(-minEqualPaymentAge))) {
				h.firstRunTime = sentAt
			}
		}
	}
}

// loadHistory looks up the attempts of each payment of file.
func loadHistory(ctx context.Context, reader attemptReader, file *File) (loaded history, err error) {
	if loaded.payments, err = reader.readAttempts(ctx, file.listStatedIDs()); err != nil {
		return loaded, err
	}
	// A file in which every payment states a used ID, as a report does, needs no reference.
	hasNewID := slices.ContainsFunc(loaded.payments, func(earlier attempts) bool { return earlier.firstID != "" && earlier.last == nil })
	if file.hasReference() && file.getKind() == protocol.KindTransfer && (len(file.derivedIndexes) > 0 || hasNewID) {
		if loaded.reference, err = loadReference(ctx, reader, file.options.Reference, len(file.derivedIndexes)); err != nil {
			return loaded, err
		}
		for offset, index := range file.derivedIndexes {
			loaded.payments[index] = loaded.reference.rows[offset]
		}
	}
	if loaded.statedOrigin, err = file.computeStatedOrigin(); err != nil {
		return loaded, err
	}
	loaded.findFirstRun(file.network)
	return loaded, runConcurrently(ctx, lookupConcurrency, len(file.Payments), func(ctx context.Context, index int) error {
		return restoreMemo(ctx, reader.node, &file.Payments[index], loaded.payments[index].last)
	})
}

// referenceHistory is what earlier runs sent under one reference.
type referenceHistory struct {
	reader attemptReader
	ids    referenceIDs
	// origin is the DuplicateCheck.Origin of the rows.
	origin string
	manifestLog
	// rows has the attempts of each ordinal, from 1, that the file has or that an earlier run can have paid.
	rows []attempts
	// segments is set only if release 0.2.0 or 0.3.0 started the reference, and it has no manifest yet.
	segments []segment
}

// loadReference reads the manifests before the rows, so that the rows are at least as recent. The result has at least rowCount rows.
func loadReference(ctx context.Context, reader attemptReader, reference string, rowCount int) (_ *referenceHistory, err error) {
	h := &referenceHistory{reader: reader}
	if h.ids, err = selectReferenceIDs(ctx, reader, reference); err != nil {
		return nil, err
	}
	h.origin = h.ids.deriveManifestID(0)
	if h.manifestLog, err = readManifests(ctx, reader, h.ids); err != nil {
		return nil, err
	}
	if h.last != nil {
		return h, h.loadRows(ctx, max(rowCount, h.maxRowCount))
	}
	if err := h.loadReleasedRows(ctx); err != nil {
		return nil, err
	} else if hasAttempt(h.rows) {
		return h, h.loadRows(ctx, rowCount)
	}
	h.addRows(rowCount)
	return h, nil
}

// addRows extends h.rows to rowCount with rows that have no attempt, and returns their IDs.
func (h *referenceHistory) addRows(rowCount int) []string {
	ids := make([]string, max(0, rowCount-len(h.rows)))
	h.rows = slices.Grow(h.rows, len(ids))
	for offset := range ids {
		ids[offset] = h.ids.deriveRowID(len(h.rows)+1, 0)
		h.rows = append(h.rows, attempts{firstID: ids[offset]})
	}
	return ids
}

// loadRows extends h.rows to rowCount.
func (h *referenceHistory) loadRows(ctx context.Context, rowCount int) error {
	if hasEarlierRun := h.last != nil || hasAttempt(h.rows); hasEarlierRun {
		if err := reserveRows(ctx, rowCount); err != nil {
			return err
		}
	}
	loadedCount := len(h.rows)
	ids := h.addRows(rowCount)
	return h.reader.visitKnownIDs(ctx, ids, func(ctx context.Context, offset int, first *client.Operation) error {
		retries, err := h.reader.followRetries(ctx, first.RetryID)
		if err != nil {
			return err
		}
		h.rows[loadedCount+offset].addAttempts(append([]*client.Operation{first}, retries...))
		return h.loadReleasedRetries(ctx, loadedCount+offset+1)
	})
}

// listOpenIDs returns the unused IDs that the last manifest lets a run send. Any of them can be pending at another node.
func (h *referenceHistory) listOpenIDs() (ids []string) {
	if h.last == nil {
		return h.listUnusedSegmentIDs()
	}
	for offset := range h.last.rowCount {
		if row := &h.rows[offset]; row.last == nil || (row.last.RetryID != "" && h.permitsRetry(row.last)) {
			ids = append(ids, row.getNextID())
		}
	}
	return ids
}

// changedFileAdvice must not suggest a new reference for a file that holds a paid row.
const changedFileAdvice = "To continue that file, restore its rows and their order. " +
	"Payments that it did not pay need a file that holds only them, with its own --reference"

// checkDeletedRows fails if a row beyond the end of file is paid, or may still pay.
func (h *referenceHistory) checkDeletedRows(file *File) error {
	for offset := len(file.derivedIndexes); offset < len(h.rows); offset++ {
		if last := h.rows[offset].last; last != nil && !isUnpaid(last) {
			return fmt.Errorf("--reference %q belongs to a file with more than this file's %d payments without an ID; number %d was sent as %s. %s",
				file.options.Reference, len(file.derivedIndexes), offset+1, last.ID, changedFileAdvice)
		}
	}
	return nil
}

func newOpenIDsError(file *File, openCount int) error {
	return fmt.Errorf("--reference %q belongs to an unfinished file with other payments, %d of which may still be in transit. "+
		"Run that file again to finish it, or stop them with --cancel", file.options.Reference, openCount)
}
