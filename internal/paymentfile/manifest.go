package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A manifest binds the derived IDs of a reference to the content of their rows before any of them is sent. The manifests
// of a reference are notes under consecutive IDs, so the ledger orders concurrent runs. See journal/decisions/payments/manifests.md.

const (
	manifestFormat = "manifest %d %t %s"
	// manifestDigestLength is in hexadecimal digits.
	manifestDigestLength = 32
)

// errConcurrentRun means that the reference has changed since the plan was built.
var errConcurrentRun = errors.New("a concurrent run has changed the file's reference")

// manifest describes the rows without an ID of one run.
type manifest struct {
	rowCount int
	// isRetry permits one new attempt of each row that ended unpaid before the manifest.
	isRetry bool
	digest  string
}

// manifestLog summarizes the final manifests of a reference.
type manifestLog struct {
	// last and firstPosition are nil if there is none.
	last          *manifest
	firstPosition *uint64
	// retryPosition is that of the last manifest with isRetry, or 0.
	retryPosition uint64
	// maxRowCount is that of all manifests. A row that a later one has dropped can still be paid under its retry ID.
	maxRowCount int
	nextID      string
}

// readManifests skips every entry that is no manifest, such as an expired or cancelled one.
func readManifests(ctx context.Context, reader attemptReader, ids referenceIDs) (log manifestLog, _ error) {
	for number := 0; ; number++ {
		log.nextID = ids.deriveManifestID(number)
		note, err := reader.findOperation(ctx, log.nextID)
		if note == nil || isInTransit(note.Status) {
			return log, err
		}
		log.addNote(note)
	}
}

// addNote reports whether note is a final manifest.
func (l *manifestLog) addNote(note *client.Operation) bool {
	var parsed manifest
	_, err := fmt.Sscanf(note.Label, manifestFormat, &parsed.rowCount, &parsed.isRetry, &parsed.digest)
	isNote := note.Type == protocol.KindNote.String() && note.Status == client.StatusFinal
	if err != nil || !isNote || parsed.rowCount < 0 || parsed.rowCount > MaxPaymentCount {
		return false
	}
	l.maxRowCount = max(l.maxRowCount, parsed.rowCount)
	if l.last, l.firstPosition = &parsed, cmp.Or(l.firstPosition, note.Position); parsed.isRetry {
		l.retryPosition = *note.Position
	}
	return true
}

// permitsRetry reports whether a run may send the retry of the unpaid attempt.
func (l *manifestLog) permitsRetry(attempt *client.Operation) bool {
	return getEndPosition(attempt) < l.retryPosition
}

// encodePublicFields and encodePrivateFields never change, since stored labels hash their results.
func (f *File) encodePublicFields(index int) []byte {
	transfer := &f.Payments[index].Transfer
	return []byte(transfer.DebitAccount + "\n" + transfer.Creditor + "\n" + transfer.CreditAccount + "\n" + transfer.Amount + "\n" + transfer.Currency + "\n")
}

// encodePrivateFields omits the headers of a message, which change when it is sent again.
func (f *File) encodePrivateFields(index int) ([]byte, error) {
	if f.Message == nil {
		return []byte(f.Payments[index].Transfer.Memo), nil
	}
	payment, err := f.Message.GetPayment(index)
	if err != nil {
		return nil, err
	}
	return json.Marshal(payment.Transaction)
}

// computeDigest covers the first rowCount rows without an ID, except their expiry. The node keys the digest,
// so that no other member can confirm a guessed memo.
func (p *Plan) computeDigest(ctx context.Context, rowCount int) (string, error) {
	var encodingErr error
	hasher := sha256.New()
	hasher.Write([]byte(p.history.reference.ids.deriveManifestID(0))) // Equal files under two references have different digests.
	err := p.file.options.runSteps(rowCount, func(first, end int) {
		for _, index := range p.file.derivedIndexes[first:end] {
			content, err := p.file.encodePrivateFields(index)
			hasher.Write(codec.AppendBytes(p.file.encodePublicFields(index), content))
			encodingErr = cmp.Or(encodingErr, err)
		}
	})
	if err = cmp.Or(err, encodingErr); err != nil {
		return "", err
	}
	digest, err := p.node.ComputeKeyedDigest(ctx, hex.EncodeToString(hasher.Sum(nil)))
	return fmt.Sprintf("%.*s", manifestDigestLength, digest), err
}

// checkOpenIDs fails if the file differs from the last manifest while a payment of that manifest may be in transit.
func (p *Plan) checkOpenIDs(ctx context.Context) error {
	reference := p.history.reference
	openCount := len(reference.listOpenIDs())
	switch {
	case openCount == 0:
		return nil
	case reference.last == nil:
		return reference.checkSegments(ctx, p.file)
	case reference.last.rowCount <= len(p.file.derivedIndexes):
		if digest, err := p.computeDigest(ctx, reference.last.rowCount); err != nil || digest == reference.last.digest {
			return err
		}
	}
	return newOpenIDsError(p.file, openCount)
}

// hasUnpermittedRetry reports whether p would retry a row without an ID that ended after the last retry manifest.
func (p *Plan) hasUnpermittedRetry() bool {
	return slices.ContainsFunc(p.file.derivedIndexes, func(index int) bool {
		last := p.history.payments[index].last
		return p.Results[index].Status == StatusUnsent && last != nil && !p.history.reference.permitsRetry(last)
	})
}

// planManifest sets p.manifest, unless the last one covers everything that p sends.
func (p *Plan) planManifest(ctx context.Context) (err error) {
	isUnsent := func(index int) bool { return p.Results[index].Status == StatusUnsent }
	if p.file.options.IsDryRun || !slices.ContainsFunc(p.file.derivedIndexes, isUnsent) {
		return nil
	}
	next := manifest{rowCount: len(p.file.derivedIndexes), isRetry: p.hasUnpermittedRetry()}
	next.digest, err = p.computeDigest(ctx, next.rowCount)
	if last := p.history.reference.last; last == nil || last.digest != next.digest || next.isRetry {
		p.manifest = &next
	}
	return err
}

// submitManifest returns once p.manifest is final, or errConcurrentRun once another entry has consumed its ID.
func (p *Plan) submitManifest(ctx context.Context) error {
	if p.manifest == nil {
		return nil
	}
	reference := p.history.reference
	if err := reference.stopReleasedCommands(ctx, p.file); err != nil {
		return err
	}
	label := fmt.Sprintf(manifestFormat, p.manifest.rowCount, p.manifest.isRetry, p.manifest.digest)
	note, err := p.node.SubmitNote(ctx, client.NoteRequest{ID: reference.nextID, Label: label}, client.Options{Wait: true})
	if client.HasCode(err, client.CodeIDConflict) {
		note, err = p.node.GetTransfer(ctx, p.file.network.Member, reference.nextID, client.Options{Wait: true, SkipDecisions: true})
	}
	if err != nil {
		return err
	}
	// A concurrent run can have written an equal manifest before one of the rows ended.
	if note.Label != label || !reference.addNote(&note) || p.hasUnpermittedRetry() {
		return errConcurrentRun
	}
	return nil
}
