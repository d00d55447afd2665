package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// This file recognizes what releases 0.1.0 to 0.3.0 sent, which wrote no manifests. See journal/decisions/payments/released-files.md.

const (
	// contentIDDomain is that of release 0.1.0, which derived IDs from the content.
	contentIDDomain = "lindqvist payment file 1"
	// leadingRowCount is the number of rows without an ID whose look-ups show whether a release has started a file.
	leadingRowCount = 128
	// unnamedFileLifetime is how long a payment that release 0.1.0 sent without a reference refuses an equal row.
	unnamedFileLifetime = 14 * 24 * time.Hour
	// tombstoneAccountPrefix starts both accounts of the transfer by which release 0.3.0 consumed an ID that had lacked funds.
	tombstoneAccountPrefix = "retried-as-"
	guardLabel             = "this file needs release 0.4.0 or later"
)

var segmentLabelPattern = regexp.MustCompile(`^file ([1-9][0-9]{0,5}) [0-9a-f]{24}( [0-9a-f]{24})?$`)

// segment is the rows that one run of release 0.2.0 or 0.3.0 added to a reference. The first row has their label.
type segment struct{ firstOffset, endOffset int }

// IsSegmentLabel reports whether label is one that only the file commands of releases 0.2.0 and 0.3.0 send.
func IsSegmentLabel(label []byte) bool { return segmentLabelPattern.Match(label) }

// parseSegmentLength returns the row count in the label of attempt, or 0.
func parseSegmentLength(attempt *client.Operation) (rowCount int) {
	if match := segmentLabelPattern.FindStringSubmatch(attempt.Label); match != nil {
		rowCount, _ = strconv.Atoi(match[1]) // The pattern admits only digits.
	}
	return rowCount
}

func isTombstone(attempt *client.Operation) bool {
	return strings.HasPrefix(attempt.DebitAccount, tombstoneAccountPrefix) && attempt.DebitAccount == attempt.CreditAccount
}

// selectReferenceIDs returns the IDs of the folded reference, unless an earlier release has used it in lower case.
func selectReferenceIDs(ctx context.Context, reader attemptReader, reference string) (referenceIDs, error) {
	released, folded := referenceIDs{reader.network, normalizeReference(reference)}, referenceIDs{reader.network, foldReference(reference)}
	if released == folded {
		return folded, nil
	}
	h := &referenceHistory{reader: reader, ids: released}
	if err := h.loadRows(ctx, leadingRowCount); err != nil || hasAttempt(h.rows) {
		return released, err
	}
	return folded, nil
}

// loadReleasedRetries adds the retries that releases 0.2.0 and 0.3.0 sent under the later derived IDs of ordinal.
func (h *referenceHistory) loadReleasedRetries(ctx context.Context, ordinal int) error {
	row := &h.rows[ordinal-1]
	for rejectionCount, previous := 1, row.all[0]; isUnpaid(previous) || previous.RetryOf != nil; rejectionCount++ {
		if isTombstone(previous) {
			previous.Reason, previous.ReasonDetail = "AM04", "the debit account has insufficient funds"
		}
		id := h.ids.deriveRowID(ordinal, rejectionCount)
		chain, err := h.reader.followRetries(ctx, id)
		if len(chain) == 0 {
			row.releasedRetryID = id
		}
		// A cancellation by stopReleasedCommands must not replace the attempt whose retry ID the row uses.
		if err != nil || len(chain) == 0 || (isCancelled(chain[0]) && isUnpaid(chain[len(chain)-1])) {
			return err
		}
		row.addAttempts(chain)
		previous = chain[0]
	}
	return nil
}

// loadReleasedRows loads every row that an earlier release can have sent, and sets h.segments.
func (h *referenceHistory) loadReleasedRows(ctx context.Context) error {
	if err := h.loadRows(ctx, leadingRowCount); err != nil || !hasAttempt(h.rows) {
		return err
	}
	for firstOffset := 0; hasAttempt(h.rows[firstOffset:]); {
		rowCount := 0
		for _, attempt := range h.rows[firstOffset].all {
			rowCount = max(rowCount, parseSegmentLength(attempt))
		}
		if rowCount == 0 { // Protocol version 1 had no labels.
			return h.loadRows(ctx, MaxPaymentCount)
		}
		endOffset := min(firstOffset+rowCount, MaxPaymentCount)
		h.segments, firstOffset = append(h.segments, segment{firstOffset, endOffset}), endOffset
		if err := h.loadRows(ctx, min(endOffset+1, MaxPaymentCount)); err != nil {
			return err
		}
	}
	return nil
}

func (h *referenceHistory) listUnusedSegmentIDs() (ids []string) {
	for _, labeled := range h.segments {
		for offset := labeled.firstOffset; offset < labeled.endOffset; offset++ {
			if h.rows[offset].last == nil {
				ids = append(ids, h.rows[offset].firstID)
			}
		}
	}
	return ids
}

// checkSegments fails unless file has the latest label of each unfinished segment. A label omits most memos,
// so an appended row could be one of that segment, and is refused too.
func (h *referenceHistory) checkSegments(ctx context.Context, file *File) error {
	refusal := newOpenIDsError(file, len(h.listUnusedSegmentIDs()))
	if len(file.derivedIndexes) != h.segments[len(h.segments)-1].endOffset {
		return refusal
	}
	for _, labeled := range h.segments {
		rows := h.rows[labeled.firstOffset:labeled.endOffset]
		if !slices.ContainsFunc(rows, func(row attempts) bool { return row.last == nil }) {
			continue
		}
		label, err := file.computeSegmentLabel(ctx, h.reader.node, file.derivedIndexes[labeled.firstOffset:labeled.endOffset])
		if err != nil || label != findLatestLabel(rows) {
			return cmp.Or(err, refusal)
		}
	}
	return nil
}

// findLatestLabel returns the label of the segment with rows. A retry could replace it.
func findLatestLabel(rows []attempts) string {
	var latest *client.Operation
	for offset := range rows {
		for _, attempt := range rows[offset].all {
			if parseSegmentLength(attempt) != len(rows) {
				continue
			} else if isInTransit(attempt.Status) {
				return attempt.Label
			}
			if latest == nil || getEndPosition(attempt) > getEndPosition(latest) {
				latest = attempt
			}
		}
	}
	return cmp.Or(latest, &client.Operation{}).Label
}

// computeSegmentLabel covers the public fields of the payments at indexes, and the memos of those whose public fields repeat.
func (f *File) computeSegmentLabel(ctx context.Context, node Node, indexes []int) (string, error) {
	publicHasher, privateHasher, counts := sha256.New(), sha256.New(), map[string]int{}
	for _, index := range indexes {
		publicHasher.Write(f.encodePublicFields(index))
		counts[string(f.encodePublicFields(index))]++
	}
	label := fmt.Sprintf("file %d %.12x", len(indexes), publicHasher.Sum(nil))
	if len(counts) == len(indexes) {
		return label, nil
	}
	for _, index := range indexes {
		content, err := f.encodePrivateFields(index)
		if err != nil {
			return "", err
		} else if counts[string(f.encodePublicFields(index))] > 1 {
			privateHasher.Write(codec.AppendBytes(nil, content))
		}
	}
	digest, err := node.ComputeKeyedDigest(ctx, hex.EncodeToString(privateHasher.Sum(nil)))
	return fmt.Sprintf("%s %.24s", label, digest), err
}

// listReleasedRetryIDs returns the IDs of the retries that an earlier release may have in transit.
func (h *referenceHistory) listReleasedRetryIDs() (ids []string) {
	for offset := range h.rows {
		if id := h.rows[offset].releasedRetryID; id != "" && h.last == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// stopReleasedCommands precedes each manifest. It cancels the retries that an earlier release may have in transit. It also puts
// a note under the content ID of the first row, since the commands of all three releases refuse a file if such an ID is used.
func (h *referenceHistory) stopReleasedCommands(ctx context.Context, file *File) error {
	outcomes, _, err := cancelIDs(ctx, h.reader.node, h.listReleasedRetryIDs())
	if err != nil {
		return err
	} else if slices.ContainsFunc(outcomes, func(outcome client.Result) bool { return !isCancelled(outcome.Operation) }) {
		return errConcurrentRun
	}
	references := []string{file.options.Reference}
	if file.Message == nil { // Without a reference, the content ID of a transaction would confirm a guessed EndToEndId.
		references = append(references, "")
	}
	return runConcurrently(ctx, len(references), len(references), func(ctx context.Context, index int) error {
		guard := client.NoteRequest{ID: file.deriveContentID(file.derivedIndexes[0], references[index]), Label: guardLabel}
		_, err := h.reader.node.SubmitNote(ctx, guard, client.Options{})
		if client.HasCode(err, client.CodeIDConflict) || client.HasCode(err, client.CodeIDOfPredecessor) {
			return nil
		}
		return err
	})
}

// deriveContentID returns the first ID that release 0.1.0 gave to the payment with the given index.
func (f *File) deriveContentID(index int, reference string) string {
	transfer := &f.Payments[index].Transfer
	fields := []string{contentIDDomain, reference, "", transfer.Creditor, transfer.Amount, transfer.Currency}
	if f.Message == nil {
		return hashID(0, append(fields, transfer.CreditAccount)...)
	}
	transaction := &f.Message.Transactions[index]
	for _, identifier := range []string{transaction.InstructionID, transaction.EndToEndID, transaction.TransactionID} {
		fields = append(fields, strings.TrimSpace(identifier))
	}
	return hashID(0, fields...)
}

// checkContentIDs fails if release 0.1.0, which sent in file order, started the file under its exact reference or under none.
// A successor cannot tell an old payment without a reference from the note of another file, so its check of equal payments covers those.
func (f *File) checkContentIDs(ctx context.Context, reader attemptReader) error {
	var ids []string
	references := []string{f.options.Reference}
	if reader.network.FirstGenesisHash == "" {
		references = append(references, "")
	}
	for _, index := range f.derivedIndexes[:min(len(f.derivedIndexes), leadingRowCount)] {
		for _, reference := range references {
			ids = append(ids, f.deriveContentID(index, reference))
		}
	}
	return reader.visitKnownIDs(ctx, ids, func(_ context.Context, offset int, operation *client.Operation) error {
		if operation.Type != protocol.KindTransfer.String() {
			return nil
		}
		reference, sentAt, advice := references[offset%len(references)], cmp.Or(operation.Time, operation.ExpiresAt), "give it its own --reference"
		if reference == "" {
			if f.options.AllowsEqualPayments || f.network.Reference.Time.Sub(sentAt) > unnamedFileLifetime {
				return nil
			}
			advice = "add --allow-equal-payments"
		}
		return fmt.Errorf("release 0.1.0 sent a payment equal to %s under the reference %q, as transfer %s of %s; "+
			"finish the file with that release or move its unpaid rows to a new file, or if it holds new payments, %s",
			f.formatLabel(f.Payments[f.derivedIndexes[offset/len(references)]].Number), reference, operation.ID, sentAt.Format(time.RFC3339), advice)
	})
}
