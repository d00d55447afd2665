package duplicatecheck

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

// The ages up to which an equal payment counts.
const (
	// rowWindow is below a week, so that a weekly payroll is no duplicate.
	rowWindow = 5 * 24 * time.Hour
	// messageWindow applies to a pacs.008 with an EndToEndId, which a new payment seldom repeats.
	messageWindow = 14 * 24 * time.Hour
)

// ReleasedCommandOrigin is the origin of a row that the file command of an earlier release may have sent. Only
// payments with a fingerprint refuse such a row, since the others can be rows of the same file.
// No request can state it, because it is no UTF-8 text.
const ReleasedCommandOrigin = "\xfe"

// query holds everything on which the search for a transfer depends.
type query struct {
	content           paymentcontent.Content
	digest            protocol.FingerprintDigest
	origin            protocol.Origin
	sincePosition     uint64
	earlierID         protocol.OperationID
	isReleasedCommand bool
}

func (q *query) isDerived() bool { return q.origin != protocol.Origin{} }

func (q *query) getWindow() time.Duration {
	if q.content.HasEndToEndID {
		return messageWindow
	}
	return rowWindow
}

// CheckTransfer returns the latest payment because of which transfer, whose memo is plaintext, must be refused, or nil.
// It sets the fingerprint of transfer. That has a CheckedSlot of 0 unless the transfer passes.
func (c *Check) CheckTransfer(transfer *protocol.Operation, options operationbuilder.DuplicateCheck) (*Payment, error) {
	isReleasedCommand := options.Origin == ReleasedCommandOrigin
	if !c.head.Configuration.IsVersion4() {
		if options.Origin != "" && !isReleasedCommand {
			return nil, errNeedsVersion4
		}
		return nil, nil
	}
	if err := c.loadMemoKeys(); err != nil {
		return nil, err
	}
	q := query{content: paymentcontent.Describe(transfer.CreditAccount, transfer.Memo), origin: hashOrigin(options.Origin), sincePosition: math.MaxUint64}
	q.isReleasedCommand = isReleasedCommand
	q.digest = c.fingerprinter.ComputeDigest([]byte(encodeContent(transfer, q.content.Digest)))
	if options.EarlierID != "" {
		q.earlierID, _ = operationbuilder.ParseID(options.EarlierID) // BuildOperation has validated it.
	}
	if options.SincePosition != nil {
		q.sincePosition = *options.SincePosition
	}
	fingerprint := protocol.Fingerprint{Digest: q.digest, KeyGeneration: c.fingerprinter.Generation, Origin: q.origin, AllowsEqual: options.AllowsEqualPayments}
	var payment *Payment
	var err error
	if !options.AllowsEqualPayments {
		payment, err = c.findEqualPayment(transfer, &q)
	}
	if payment == nil && err == nil {
		fingerprint.CheckedSlot = c.head.Checkpoint.Slot
	}
	transfer.SetFingerprint(fingerprint)
	if payment != nil && payment.Operation.ID == transfer.ID {
		return nil, nil // A repeat gets the stored state.
	}
	return payment, err
}

func (c *Check) loadMemoKeys() (err error) {
	if c.fingerprinter != nil {
		return nil
	}
	if int(c.Self) >= len(c.head.Configuration.Members) {
		return fmt.Errorf("%w before its ledger has reached the member's admission", ErrUnavailable)
	}
	// The key is that of the checkpoint, so no payment under an older key can follow the search.
	if c.fingerprinter, err = c.Keyring.NewFingerprinter(c.head.Configuration); err != nil {
		return fmt.Errorf("%w, because %w", ErrUnavailable, err)
	}
	c.memoKeysErr, c.paymentsByQuery = c.checkMemoKeys(), map[query]*Payment{}
	return nil
}

func (c *Check) findEqualPayment(transfer *protocol.Operation, q *query) (*Payment, error) {
	if len(c.gaps) > 0 {
		return nil, ErrHistoryGap
	}
	if payment, isCached := c.paymentsByQuery[*q]; isCached || c.memoKeysErr != nil {
		return payment, c.memoKeysErr
	}
	search := transferSearch{Check: c, query: q, transfer: transfer}
	payment, err := search.findPayment("")
	if payment == nil && err == nil && search.matchCount > 0 && q.content.MessageID != "" {
		payment, err = search.findPayment(q.content.MessageID)
	}
	if payment == nil && err == nil {
		err = search.checkPredecessors()
	}
	if err == nil && search.matchCount > 0 {
		c.paymentsByQuery[*q] = payment
	}
	return payment, err
}

// transferSearch reads the equal transfers in the member's history, latest first.
type transferSearch struct {
	*Check
	*query
	transfer   *protocol.Operation
	matchCount int
	// hasOlderPayment is set if an equal payment is paid, but does not refuse the transfer.
	hasOlderPayment bool
}

// listKeys returns the keys of the transfers that can have another origin.
func (s *transferSearch) listKeys(messageID string) (keys []string) {
	for _, digest := range listSearchedDigests(&s.content, s.store.MayPredateVersion4(0)) {
		suffix := encodeContent(s.transfer, digest) + messageID
		if keys = append(keys, derivedKeyPrefix+suffix); s.isDerived() {
			keys = append(keys, statedKeyPrefix+suffix)
		}
	}
	return keys
}

// findPayment returns the latest equal payment of another origin, if it counts. With a messageID it examines only
// the payments of that MsgId, which count at any age.
func (s *transferSearch) findPayment(messageID string) (*Payment, error) {
	isLatest, hasPassedEarlierID := true, false
	for entry, err := range s.store.IterateCandidates(s.head, s.listKeys(messageID)...) {
		if err != nil {
			return nil, err
		}
		earlier := s.getOwnTransfer(entry.Operation)
		if earlier == nil || !s.isMatch(entry, earlier, messageID) {
			continue
		}
		s.matchCount++
		fingerprint, hasOrigin := earlier.GetFingerprint()
		hasPassedEarlierID = hasPassedEarlierID || earlier.ID == s.earlierID
		switch isOwnOrigin := hasOrigin && fingerprint.Origin == s.origin; {
		case s.isReleasedCommand && entry.Slot <= s.store.GetLastVersion3Block().Slot:
			return nil, nil
		case isOwnOrigin && entry.Outcome.IsRejection(), !hasOrigin && (hasPassedEarlierID || s.isReleasedCommand):
			continue
		case isOwnOrigin && (fingerprint.AllowsEqual || entry.Outcome == protocol.OutcomeReserved):
			isLatest = false
			continue
		case isOwnOrigin:
			s.hasOlderPayment = true
			return nil, nil // That payment has passed this check.
		}
		payment, err := s.followRetries(entry)
		if err != nil {
			return nil, err
		} else if payment == nil {
			continue
		}
		if payment.Position != entry.Position {
			payment.RetriedID = earlier.ID.String()
		}
		// An earlier release took each spelling of a reference for another file, so a rerun of its files, or by its command, has no age limit.
		mayBeOldFile := !hasOrigin && isLatest && s.isDerived() && s.store.MayPredateVersion4(entry.Slot)
		mayBeOldRerun := s.isReleasedCommand && fingerprint.Origin != protocol.Origin{}
		if payment.HasOrigin = hasOrigin; messageID != "" || mayBeOldFile || mayBeOldRerun || s.isRecent(payment) {
			return payment, nil
		}
		s.hasOlderPayment = true
		break
	}
	return nil, nil
}

func (s *transferSearch) isRecent(payment *Payment) bool {
	return payment.IsReserved || payment.Position >= s.sincePosition || s.isWithin(s.getWindow(), payment.Slot)
}

// isMatch reports whether entry, whose transfer is earlier, has one of the keys of the search.
func (s *transferSearch) isMatch(entry ledger.Entry, earlier *protocol.Operation, messageID string) bool {
	if earlier.Creditor != s.transfer.Creditor || earlier.Amount != s.transfer.Amount || earlier.Currency != s.transfer.Currency {
		return false
	}
	// A comparable digest spares the decryption of the memo.
	fingerprint, isPresent := earlier.GetFingerprint()
	if isPresent && fingerprint.KeyGeneration == s.fingerprinter.Generation && !s.content.HasCrossFormatDigest() {
		isEqual := fingerprint.Digest == s.digest && (s.isDerived() || fingerprint.Origin != s.origin)
		if !isEqual || messageID == "" {
			return isEqual
		}
	}
	keys := s.listKeys(messageID)
	entryKeys := s.ListKeys(entry, s.OpenISOMemo(earlier), s.store.MayPredateVersion4(entry.Slot))
	return slices.ContainsFunc(entryKeys, func(key string) bool { return slices.Contains(keys, key) })
}

// followRetries returns the payment of entry or of one of its retries, or nil if all of them are unpaid.
func (c *Check) followRetries(entry ledger.Entry) (*Payment, error) {
	for key := entry.Operation.GetKey(); entry.Operation != nil; {
		switch entry.Outcome {
		case protocol.OutcomeApplied:
			return &Payment{Entry: entry}, nil
		case protocol.OutcomeReserved:
			reservation, err := c.store.FindDecision(entry.Operation, entry.Position)
			if err != nil {
				return nil, err
			} else if reservation.Decision == nil || reservation.Decision.Operation.Kind == protocol.KindAcceptance {
				return &Payment{Entry: entry, IsReserved: reservation.Decision == nil}, nil
			}
		}
		key.ID = protocol.DeriveRetryID(key.ID)
		resolution, err := c.store.ResolveID(key)
		if err != nil {
			return nil, err
		} else if resolution.Missing != nil {
			return nil, ErrHistoryGap
		}
		entry = resolution.Entry
	}
	return nil, nil
}
