package duplicatecheck

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

// The ages up to which an equal payment counts.
const (
	// rowWindow is below a week, so that a weekly payroll is no duplicate.
	rowWindow = 5 * 24 * time.Hour
	// messageWindow applies to a pacs.008 with an EndToEndId, which a new payment seldom repeats.
	messageWindow = 14 * 24 * time.Hour
	// allowedEqualWindow applies if both payments allow equal ones. It is below a day, so that a daily sweep passes.
	allowedEqualWindow = 12 * time.Hour
)

// maxSeparatePaymentCount bounds the separate payments that a search passes for one with the reference of the transfer.
const maxSeparatePaymentCount = 256

// maxFilePositionCount bounds the result of listLatestMatches.
const maxFilePositionCount = 32

// ReleasedCommandOrigin is the origin of a row that the file command of an earlier release may have sent.
// No request can state it, because it is no UTF-8 text.
const ReleasedCommandOrigin = "\xfe"

// query holds everything on which the search for a transfer depends.
type query struct {
	content                   paymentcontent.Content
	digest                    protocol.FingerprintDigest
	origin                    protocol.Origin
	originName                string
	sincePosition             uint64
	earlierID                 protocol.OperationID
	isReleasedCommand         bool
	isStatedFile, allowsEqual bool
	// Both times are in UTC, or zero.
	sinceTime, allowsEqualBefore time.Time
}

func (q *query) isDerived() bool { return isDerivedOrigin(q.origin) }

func (q *query) getWindow() time.Duration {
	if q.content.HasEndToEndID {
		return messageWindow
	}
	return rowWindow
}

// CheckTransfer returns the latest payment because of which transfer, whose memo is plaintext, must be refused, or nil.
// For a file with stated IDs, it can instead return an unpaid attempt.
// It sets the fingerprint of transfer. That has a CheckedSlot of 0 unless the transfer passes.
func (c *Check) CheckTransfer(transfer *protocol.Operation, options operationbuilder.DuplicateCheck) (*Payment, error) {
	isReleasedCommand := options.Origin == ReleasedCommandOrigin
	if !c.head.Configuration.IsVersion4() {
		if options.Origin != "" && !strings.HasPrefix(options.Origin, operationbuilder.StatedOriginPrefix) && !isReleasedCommand {
			return nil, errNeedsVersion4
		}
		return nil, nil
	}
	if err := c.loadMemoKeys(); err != nil {
		return nil, err
	}
	origin, isStatedFile := parseOrigin(options.Origin, c.fingerprinter)
	q := query{content: paymentcontent.Describe(transfer.CreditAccount, transfer.Memo), origin: origin, originName: options.Origin, sincePosition: math.MaxUint64}
	q.isReleasedCommand, q.isStatedFile, q.allowsEqual = isReleasedCommand, isStatedFile, options.AllowsEqualPayments
	q.sinceTime, q.allowsEqualBefore = options.SinceTime.UTC(), options.AllowsEqualBefore.UTC()
	q.digest = c.fingerprinter.ComputeDigest([]byte(encodeContent(transfer, q.content.Digest)))
	if options.EarlierID != "" {
		q.earlierID, _ = operationbuilder.ParseID(options.EarlierID) // BuildOperation has validated it.
	}
	if options.SincePosition != nil {
		q.sincePosition = *options.SincePosition
	}
	fingerprint := protocol.Fingerprint{Digest: q.digest, KeyGeneration: c.fingerprinter.Generation, Origin: q.origin, AllowsEqual: options.AllowsEqualPayments}
	payment, err := c.findEqualPayment(transfer, &q)
	if q.allowsEqual {
		err = nil // The statement covers the payments that the node cannot compare.
	}
	if payment != nil && payment.exemptRetryIDs[transfer.ID] {
		payment = nil
	}
	if (payment == nil || payment.IsUnpaid) && err == nil {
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
	if len(c.gaps) > 0 && !q.allowsEqual {
		return nil, ErrHistoryGap
	} else if c.memoKeysErr != nil && !q.allowsEqual && (c.missingKeyEndSlot == 0 || !c.network.GetSlotTime(c.missingKeyEndSlot).Before(q.allowsEqualBefore)) {
		return nil, c.memoKeysErr
	} else if payment, isCached := c.paymentsByQuery[*q]; isCached {
		return payment, nil
	}
	search := transferSearch{Check: c, query: q, transfer: transfer}
	payment, err := search.findPayment("")
	if payment == nil && err == nil && search.matchCount > 0 && q.content.MessageID != "" {
		payment, err = search.findPayment(q.content.MessageID)
	}
	if payment == nil && err == nil && !q.allowsEqual {
		err = search.checkPredecessors()
	}
	if payment == nil && err == nil && q.isStatedFile {
		payment, err = search.findStatedPayment()
	}
	if err == nil { // A search without a match can be long too, since it reads the equal entries that follow the checkpoint.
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
	// searchesStatedIDs selects the other stated IDs for a transfer with a stated ID, instead of the derived ones.
	searchesStatedIDs bool
	// unpaidAttempt is the latest recent one of those that no retry has paid.
	unpaidAttempt *Payment
}

// listKeys returns the keys of the transfers that can have another origin.
func (s *transferSearch) listKeys(messageID string) (keys []string) {
	for _, digest := range listSearchedDigests(&s.content, s.store.MayPredateVersion4(0)) {
		suffix := encodeContent(s.transfer, digest) + messageID
		if !s.searchesStatedIDs {
			keys = append(keys, derivedKeyPrefix+suffix)
		}
		if s.searchesStatedIDs || s.isDerived() {
			keys = append(keys, statedKeyPrefix+suffix)
		}
	}
	return keys
}

// findStatedPayment compares a file's row that states its ID with the other such rows.
func (s *transferSearch) findStatedPayment() (payment *Payment, err error) {
	s.searchesStatedIDs = true
	if s.content.MessageID != "" {
		payment, err = s.findPayment(s.content.MessageID)
	}
	if payment == nil && err == nil && s.origin != (protocol.Origin{}) {
		payment, err = s.findPayment("")
	}
	if err != nil {
		return nil, err
	}
	if payment = cmp.Or(payment, s.unpaidAttempt); payment == nil {
		return nil, nil
	}
	matches, err := s.listLatestMatches(payment)
	if err != nil {
		return payment, err
	}
	if payment.MayBeSeparate {
		payment.FilePositions = listFilePositions(payment, matches)
	}
	if !payment.IsUnpaid {
		payment.Earlier = s.listEarlierPayments(payment, matches)
	}
	payment.Entries = s.listEqualEntries(matches)
	return payment, nil
}

// equalMatch is an equal entry with a stated ID.
type equalMatch struct {
	EqualEntry
	hasOrigin bool
}

// listLatestMatches returns the equal entries, latest first, up to the first that is neither recent nor from the file of latest.
func (s *transferSearch) listLatestMatches(latest *Payment) (matches []equalMatch, _ error) {
	paid, _ := latest.Operation.GetAttempt().GetFingerprint()
	for entry, err := range s.store.IterateCandidates(s.head, s.listKeys("")...) {
		if err != nil {
			return nil, err
		}
		earlier := s.getOwnTransfer(entry.Operation)
		if earlier == nil || !s.isMatch(entry, earlier, "") { // The candidates include every entry that is stored beside an equal one.
			continue
		}
		fingerprint, hasOrigin := earlier.GetFingerprint()
		if len(matches) == maxFilePositionCount || (!isSameFile(fingerprint, paid) && !s.isRecent(&Payment{Entry: entry})) {
			break
		}
		payment, err := s.followRetries(entry)
		if err != nil {
			return nil, err
		}
		matches = append(matches, equalMatch{EqualEntry{ID: earlier.ID, Position: entry.Position, Slot: entry.Slot, Fingerprint: fingerprint, Payment: payment}, hasOrigin})
	}
	return matches, nil
}

// listEqualEntries returns Payment.Entries. The latest payment of a row can hide that of a repeated file.
func (s *transferSearch) listEqualEntries(matches []equalMatch) (entries []EqualEntry) {
	for _, match := range matches {
		last := cmp.Or(match.Payment, &Payment{Entry: ledger.Entry{Position: match.Position, Slot: match.Slot}})
		if !s.isExempt(last.Slot) && s.isRecent(last) {
			entries = append(entries, match.EqualEntry)
		}
	}
	return entries
}

// listEarlierPayments returns Payment.Earlier. The plan exempts a row of its own file by its time, which covers those too.
func (s *transferSearch) listEarlierPayments(latest *Payment, matches []equalMatch) (payments []*Payment) {
	for _, match := range matches {
		if s.isExempt(match.Slot) || !s.isWithin(s.getWindow(), match.Slot) {
			break
		} else if match.Position < latest.Position && match.Payment != nil && match.hasOrigin && !s.allowsEqual {
			match.Payment.MayBeSeparate = !s.sharesReference(match.Origin, match.KeyGeneration)
			payments = append(payments, match.Payment)
		}
	}
	return payments
}

// listFilePositions returns Payment.FilePositions. The position of payment can be that of a retry, or of one of several equal
// rows, and is then not adjacent to those of the other rows of its file.
func listFilePositions(payment *Payment, matches []equalMatch) (positions []uint64) {
	paid, _ := payment.Operation.GetAttempt().GetFingerprint()
	for _, match := range matches {
		if isSameFile(match.Fingerprint, paid) {
			positions = append(positions, match.Position)
		}
	}
	return positions
}

// findPayment returns the latest equal payment of another origin, if it counts. With a messageID it examines only
// the payments of that MsgId, which count at any age.
func (s *transferSearch) findPayment(messageID string) (*Payment, error) {
	isLatest, hasPassedEarlierID := true, false
	var latestSeparate *Payment
	separateCount, exemptRetryIDs := 0, map[protocol.OperationID]bool{}
	for entry, err := range s.store.IterateCandidates(s.head, s.listKeys(messageID)...) {
		if err != nil {
			return nil, err
		}
		earlier := s.getOwnTransfer(entry.Operation)
		if earlier == nil || !s.isMatch(entry, earlier, messageID) {
			continue
		}
		if s.matchCount++; s.searchesStatedIDs && messageID != "" && !hasSameRemittance(s.transfer.Memo, s.OpenISOMemo(earlier)) {
			continue // Some systems reuse a MsgId.
		}
		fingerprint, hasOrigin := earlier.GetFingerprint()
		hasPassedEarlierID = hasPassedEarlierID || earlier.ID == s.earlierID
		mayBeOldRow := !hasOrigin && s.store.MayPredateVersion4(entry.Slot)
		if s.searchesStatedIDs && latestSeparate == nil && hasPassedFileCheck(entry.Outcome, fingerprint.Origin) {
			exemptRetryIDs[protocol.DeriveRetryID(earlier.ID)] = true
		}
		switch isOwnOrigin := hasOrigin && fingerprint.Origin == s.origin && s.origin != (protocol.Origin{}); {
		case s.allowsEqual && s.isExempt(entry.Slot):
			return latestSeparate, nil
		case isOwnOrigin && entry.Outcome.IsRejection(), !hasOrigin && hasPassedEarlierID,
			!hasOrigin && s.isReleasedCommand && !mayBeOldRow, s.allowsEqual && !fingerprint.AllowsEqual:
			continue
		case isOwnOrigin && (fingerprint.AllowsEqual != s.allowsEqual || entry.Outcome == protocol.OutcomeReserved):
			isLatest = false
			continue
		case isOwnOrigin:
			s.hasOlderPayment = true
			return latestSeparate, nil // That payment has passed this check.
		}
		payment, err := s.followRetries(entry)
		if err != nil {
			return nil, err
		} else if payment == nil {
			if s.searchesStatedIDs && s.unpaidAttempt == nil && !s.isExempt(entry.Slot) && s.isWithin(s.getWindow(), entry.Slot) {
				s.unpaidAttempt = &Payment{Entry: entry, HasOrigin: hasOrigin, HasStatedID: true, MayBeSeparate: true, IsUnpaid: true}
			}
			continue
		}
		if payment.Position != entry.Position {
			payment.RetriedID = earlier.ID.String()
			if isMoved, err := s.isMovedRow(payment.Entry, earlier); err != nil {
				return nil, err
			} else if isMoved {
				continue
			}
		}
		payment.HasOrigin, payment.HasStatedID = hasOrigin, s.searchesStatedIDs
		payment.MayBeSeparate = s.searchesStatedIDs && messageID == "" && !s.sharesReference(fingerprint.Origin, fingerprint.KeyGeneration)
		if payment.MayBeSeparate && payment.Position == entry.Position { // A retry of entry can be later than those attempts.
			payment.exemptRetryIDs = exemptRetryIDs
		}
		// An earlier release took each spelling of a reference for another file, so a rerun of its files, or by its command, has no age limit.
		mayBeOldFile := mayBeOldRow && isLatest && s.isDerived()
		mayBeOldRerun := s.isReleasedCommand && isDerivedOrigin(fingerprint.Origin)
		if !s.isExempt(payment.Slot) && (messageID != "" || mayBeOldFile || mayBeOldRerun || s.isRecent(payment)) {
			if !payment.MayBeSeparate || !hasReference(s.origin) {
				return payment, nil
			}
			// The plan exempts a separate payment with all older ones, and one of those can have the same reference.
			latestSeparate = cmp.Or(latestSeparate, payment)
			if separateCount++; separateCount < maxSeparatePaymentCount {
				continue
			}
		}
		s.hasOlderPayment = true
		break
	}
	return latestSeparate, nil
}

// sharesReference reports whether the transfer has the reference of earlier, an origin under the memo key with keyGeneration.
// A digest of a file's rows depends on that key.
func (s *transferSearch) sharesReference(earlier protocol.Origin, keyGeneration uint8) bool {
	origin := s.origin
	if keyGeneration != s.fingerprinter.Generation {
		if fingerprinter := s.Keyring.FindFingerprinter(s.head.Configuration, keyGeneration); fingerprinter != nil {
			origin, _ = parseOrigin(s.originName, fingerprinter)
		}
	}
	return hasSameReference(origin, earlier)
}

// hasPassedFileCheck reports whether an attempt with a stated ID has passed the plan's and execution's checks for equal payments, and
// can be unpaid. The command of release 0.4.0 compares no stated IDs, and states no origin.
func hasPassedFileCheck(outcome protocol.Outcome, origin protocol.Origin) bool {
	return origin != (protocol.Origin{}) &&
		(outcome == protocol.OutcomeInsufficientFunds || outcome == protocol.OutcomeAccountClosed || outcome == protocol.OutcomeReserved)
}

// hasSameRemittance reports whether two memos of pacs.008 transactions have one RmtInf, or cannot be compared.
func hasSameRemittance(memo, earlierMemo []byte) bool {
	payment, err := iso20022.DecodeMemo(string(memo))
	earlier, earlierErr := iso20022.DecodeMemo(string(earlierMemo))
	return err != nil || earlierErr != nil || reflect.DeepEqual(payment.Transaction.FindChild("RmtInf"), earlier.Transaction.FindChild("RmtInf"))
}

// isMovedRow reports whether the paid retry of attempt is another row of its file, which has taken the ordinal of
// attempt. That row was then sent before, under another ID, and the retry is no correction of attempt.
func (c *Check) isMovedRow(retry ledger.Entry, attempt *protocol.Operation) (bool, error) {
	retried, _ := attempt.GetFingerprint()
	fingerprint, _ := retry.Operation.GetFingerprint()
	if !isDerivedOrigin(retried.Origin) || fingerprint.Origin != retried.Origin || fingerprint.KeyGeneration != retried.KeyGeneration || fingerprint.Digest == retried.Digest {
		return false, nil
	}
	for entry, err := range c.store.IterateCandidates(c.head, c.ListKeys(retry, c.OpenISOMemo(retry.Operation), false)...) {
		if err != nil {
			return false, err
		}
		other := c.getOwnTransfer(entry.Operation)
		if other == nil || entry.Position >= retry.Position {
			continue
		}
		if sent, _ := other.GetFingerprint(); sent.Origin != fingerprint.Origin || sent.Digest != fingerprint.Digest {
			continue
		}
		// The row has left its ordinal if no attempt there has paid its content.
		payment, err := c.followRetries(entry)
		if err != nil || payment == nil {
			return err == nil, err
		} else if paid, _ := payment.Operation.GetFingerprint(); paid.Digest != fingerprint.Digest {
			return true, nil
		}
	}
	return false, nil
}

func (s *transferSearch) isRecent(payment *Payment) bool {
	isAfterFirstRun := payment.Position >= s.sincePosition || (!s.sinceTime.IsZero() && !s.network.GetSlotTime(payment.Slot).Before(s.sinceTime))
	return payment.IsReserved || isAfterFirstRun || s.isWithin(s.getWindow(), payment.Slot)
}

// isExempt reports whether the request allows the equal payments of slot.
func (s *transferSearch) isExempt(slot protocol.Slot) bool {
	return s.network.GetSlotTime(slot).Before(s.allowsEqualBefore) || (s.allowsEqual && !s.isWithin(allowedEqualWindow, slot))
}

// isMatch reports whether entry, whose transfer is earlier, has one of the keys of the search.
func (s *transferSearch) isMatch(entry ledger.Entry, earlier *protocol.Operation, messageID string) bool {
	if earlier.Creditor != s.transfer.Creditor || earlier.Amount != s.transfer.Amount || earlier.Currency != s.transfer.Currency {
		return false
	}
	// A comparable digest spares the decryption of the memo.
	fingerprint, isPresent := earlier.GetFingerprint()
	if isPresent && fingerprint.KeyGeneration == s.fingerprinter.Generation && !s.content.HasCrossFormatDigest() {
		isEqual := fingerprint.Digest == s.digest && (s.isDerived() || isDerivedOrigin(fingerprint.Origin) != s.searchesStatedIDs)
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
