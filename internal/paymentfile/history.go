package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const lookupConcurrency = 16

// ErrNotCurrent means that the node does not know an ID, but may lack the checkpoints that have it.
var ErrNotCurrent = errors.New("the node's checkpoint is not current, so it cannot tell what earlier runs sent; try again once it is ready")

// ErrMissingHistory means that the node does not know an ID, but has a gap in its member's history.
var ErrMissingHistory = errors.New("the node knows the member's IDs only")

// attempts is what earlier runs sent for one payment.
type attempts struct {
	// last is nil if nothing was sent.
	last *client.Operation
	// id is the stated ID, or the first derived one that no rejection has consumed.
	id string
	// tombstones consume the derived IDs before id that a retry_of can still pay.
	tombstones []client.TransferRequest
	// isRestored is set if last is a result of restoreRejection.
	isRestored bool
	// isRetriedByMessage is set if any retry had the content and the MsgId of this run's message. Only Options.RetriesOncePerMessage needs it.
	isRetriedByMessage bool
	// duplicateID is a second derived ID that pays the payment too, which release 0.2.0 permitted.
	duplicateID string
}

func isUnpaid(attempt *client.Operation) bool {
	return attempt != nil && (attempt.Status == client.StatusRejected || attempt.Status == client.StatusExpired)
}

// lackedFunds reports whether attempt is the one kind of rejection that does not consume its ID.
func (f *File) lackedFunds(attempt *client.Operation) bool {
	return attempt != nil && attempt.Status == client.StatusRejected && attempt.Reason == "AM04" && attempt.DecisionPosition == nil &&
		f.getKind() == protocol.KindTransfer && f.network.ProtocolVersion >= protocol.Version2
}

func hasAttempt(history []attempts) bool {
	return slices.ContainsFunc(history, func(earlier attempts) bool { return earlier.last != nil })
}

// lookUpRange calls lookUp concurrently with each number from first up to end, exclusive, until one call fails.
func lookUpRange(ctx context.Context, first, end int, lookUp func(ctx context.Context, number int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for number := first; number < end && groupContext.Err() == nil; number++ {
		group.Go(func() error { return lookUp(groupContext, number) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// loadHistory returns the attempts of each payment, and plans the stages. It fails if the reference has been used for
// payments that are not at the ordinals of this file.
func (f *File) loadHistory(ctx context.Context, node Node) ([]attempts, error) {
	history := make([]attempts, len(f.Payments))
	err := f.loadStatedHistory(ctx, node, history)
	if err == nil && f.options.Reference != "" && f.getKind() == protocol.KindTransfer {
		loadOrdinals := f.loadDerivedHistory
		if f.ordinalCount == 0 {
			loadOrdinals = f.checkAddedIDs
		}
		if err = f.adoptUsedReference(ctx, node); err == nil {
			err = loadOrdinals(ctx, node, history)
		}
		if err == nil {
			err = f.checkRemovedUETRs(ctx, node, history)
		}
	}
	if err == nil {
		err = f.loadEarlierRetries(ctx, node, history)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return history, nil
}

// loadStatedHistory is loadHistory for the payments with an ID.
func (f *File) loadStatedHistory(ctx context.Context, node Node, history []attempts) error {
	var ids []string
	indexesByID := map[string]int{}
	for index := range f.Payments {
		if payment := &f.Payments[index]; payment.Transfer.ID != "" {
			history[index].id = payment.Transfer.ID
			for _, id := range payment.listLookupIDs(payment.Transfer.ID) {
				ids, indexesByID[id] = append(ids, id), index
			}
		}
	}
	ids, err := f.filterKnownIDs(ctx, node, ids)
	if err != nil {
		return err
	}
	var indexes []int
	for _, id := range ids {
		indexes = append(indexes, indexesByID[id])
	}
	indexes = slices.Compact(indexes)
	return lookUpRange(ctx, 0, len(indexes), func(ctx context.Context, offset int) (err error) {
		earlier := &history[indexes[offset]]
		earlier.last, err = f.findAttempt(ctx, node, &f.Payments[indexes[offset]], earlier.id)
		return err
	})
}

// filterKnownIDs returns those of ids that need a look-up.
func (f *File) filterKnownIDs(ctx context.Context, node Node, ids []string) ([]string, error) {
	// A node of release 0.1.0 states no version, and cannot filter. One of 0.2.0 also filters at an old checkpoint.
	if f.network.ProtocolVersion == 0 || !f.network.Reference.IsCurrent {
		return ids, nil
	}
	pages := slices.Collect(slices.Chunk(ids, client.MaxIDListLength))
	err := lookUpRange(ctx, 0, len(pages), func(ctx context.Context, pageIndex int) error {
		known, err := node.FilterKnownIDs(ctx, pages[pageIndex])
		if client.IsAbsent(err) {
			return nil // The look-ups state what the node lacks.
		}
		pages[pageIndex] = known
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	return slices.Concat(pages...), nil
}

// findUsedID returns the first of ids that has an operation, or "".
func (f *File) findUsedID(ctx context.Context, node Node, ids []string) (string, error) {
	ids, err := f.filterKnownIDs(ctx, node, ids)
	if err != nil {
		return "", err
	}
	for page := range slices.Chunk(ids, client.MaxIDListLength) {
		isUsed := make([]bool, len(page))
		err := lookUpRange(ctx, 0, len(page), func(ctx context.Context, index int) error {
			operation, err := f.findOperation(ctx, node, page[index])
			isUsed[index] = operation != nil
			return err
		})
		if err != nil {
			return "", err
		} else if index := slices.Index(isUsed, true); index >= 0 {
			return page[index], nil
		}
	}
	return "", nil
}

// listLookupIDs returns id, and then the ID of its expiry marker if p has its own expiry or ends the first stage.
func (p *Payment) listLookupIDs(id string) []string {
	parsedID, err := uuid.Parse(id)
	if err != nil || (!p.hasOwnExpiry() && p.ordinal != firstStageLength) {
		return []string{id}
	}
	return []string{id, protocol.OperationKey{ID: parsedID}.ToggleExpiryMarker().ID.String()}
}

func (p *Payment) hasOwnExpiry() bool { return p.deadline.path != "" || !p.Transfer.ExpiresAt.IsZero() }

// loadDerivedHistory is loadHistory for the payments without an ID.
func (f *File) loadDerivedHistory(ctx context.Context, node Node, history []attempts) error {
	if err := f.loadRevision(ctx, node); err != nil {
		return err
	}
	indexes := f.listDerivedIndexes()
	for offset, index := range indexes {
		history[index].id = f.deriveID(offset+1, 0)
	}
	loadPayment := func(ctx context.Context, offset int) error {
		return f.loadAttempts(ctx, node, &f.Payments[indexes[offset]], &history[indexes[offset]])
	}
	// Release 0.1.0 sent in file order, so the first stage also shows whether it started the file.
	firstCount := min(len(indexes), firstStageLength)
	err := lookUpRange(ctx, 0, firstCount, func(ctx context.Context, offset int) error {
		return cmp.Or(loadPayment(ctx, offset), f.checkContentID(ctx, node, indexes[offset], f.statedReference, ""))
	})
	isStarted := slices.ContainsFunc(indexes[:firstCount], func(index int) bool { return history[index].last != nil })
	if err == nil && isStarted {
		err = lookUpRange(ctx, firstCount, len(indexes), loadPayment)
	} else if err == nil {
		err = f.checkSpelledContentIDs(ctx, node, indexes)
	}
	if err != nil {
		return err
	}
	isLabeled, err := f.planSegments(ctx, node, history)
	if err != nil {
		return err
	}
	lastOrdinal := len(indexes) + firstStageLength
	switch {
	case len(f.newSegment) > 0: // A run before the activation of version 2 left no label, and may have paid any row of its first stage.
		lastOrdinal = max(len(indexes)+1, firstStageLength)
	case isLabeled:
		lastOrdinal = len(indexes) + 1
	case firstCount == firstStageLength:
		f.Payments[indexes[firstCount-1]].isStageEnd = true
		maySend := f.options.RetriesRejected || slices.ContainsFunc(indexes, func(index int) bool { return history[index].last == nil })
		if isStarted && maySend {
			lastOrdinal = MaxPaymentCount
		}
	}
	return f.checkUnusedOrdinals(ctx, node, len(indexes), lastOrdinal)
}

// checkAddedIDs is loadDerivedHistory for a file in which every payment has an ID. A new ID under a reference that
// derived IDs have used may be that of a paid row, unless it is itself one of those, as a report states them.
func (f *File) checkAddedIDs(ctx context.Context, node Node, history []attempts) error {
	newIDs := map[string]bool{}
	for _, earlier := range history {
		if earlier.id != "" && earlier.last == nil {
			newIDs[earlier.id] = true
		}
	}
	if len(newIDs) == 0 {
		return nil
	}
	for ordinal := range len(f.Payments) {
		delete(newIDs, f.deriveID(ordinal+1, 0))
	}
	if len(newIDs) == 0 {
		return nil
	}
	otherCount, err := f.countOtherTransactions(ctx, node)
	if err != nil {
		return err
	}
	return f.checkUnusedOrdinals(ctx, node, otherCount, otherCount+firstStageLength)
}

// countOtherTransactions returns how many of the first ordinals are known to have an EndToEndId that this message lacks.
// It fails if a label states further ones.
func (f *File) countOtherTransactions(ctx context.Context, node Node) (count int, _ error) {
	if f.Message == nil {
		return 0, nil
	}
	isAmbiguous := map[string]bool{"": true, iso20022.NotProvided: true}
	for index := range f.Message.Transactions {
		isAmbiguous[strings.TrimSpace(f.Message.Transactions[index].EndToEndID)] = true
	}
	for labeledCount := 0; ; count++ {
		var earlier attempts
		switch err := f.loadAttempts(ctx, node, &Payment{ordinal: count + 1}, &earlier); {
		case err != nil:
			return count, err
		case earlier.last == nil && count < labeledCount:
			return count, f.newLongerFileError()
		case earlier.last == nil || isAmbiguous[strings.TrimSpace(iso20022.FindEndToEndID([]byte(earlier.last.Memo)))]:
			return count, nil
		case count >= labeledCount:
			labeledCount = count + parseLabelCount(earlier.last)
		}
	}
}

// loadAttempts follows the derived IDs of payment. Release 0.2.0 sent no tombstones, so
// an ID that a retry_of has paid can have a successor too.
func (f *File) loadAttempts(ctx context.Context, node Node, payment *Payment, earlier *attempts) error {
	for rejectionCount := 0; ; rejectionCount++ {
		id := f.deriveID(payment.ordinal, rejectionCount)
		operation, err := f.findAttempt(ctx, node, payment, id)
		if operation == nil {
			if earlier.last == nil || earlier.last.Status == client.StatusRejected {
				earlier.id = id
			}
			return err
		}
		if tombstone := f.buildTombstone(operation, f.deriveID(payment.ordinal, rejectionCount+1)); tombstone != nil {
			earlier.tombstones = append(earlier.tombstones, *tombstone)
		}
		isRestored := isTombstone(operation)
		if isRestored {
			operation = restoreRejection(payment, operation)
		}
		switch {
		case earlier.last == nil || isUnpaid(earlier.last):
			earlier.last, earlier.id, earlier.isRestored = operation, id, isRestored
		case !isUnpaid(operation):
			earlier.duplicateID = id
		}
		if operation.Status != client.StatusRejected && operation.RetryOf == nil {
			return nil
		}
	}
}

// checkUnusedOrdinals fails if a run has sent a payment after checkedOrdinal, up to lastOrdinal.
func (f *File) checkUnusedOrdinals(ctx context.Context, node Node, checkedOrdinal, lastOrdinal int) error {
	var ids []string
	for ordinal := checkedOrdinal + 1; ordinal <= lastOrdinal; ordinal++ {
		ids = append(ids, (&Payment{ordinal: ordinal}).listLookupIDs(f.deriveID(ordinal, 0))...)
	}
	id, err := f.findUsedID(ctx, node, ids)
	if id == "" {
		return err
	}
	return f.newLongerFileError()
}

func (f *File) newLongerFileError() error {
	return fmt.Errorf("--reference %q belongs to a file with more than this file's %d payments without an ID. %s", f.statedReference, f.ordinalCount, changedFileAdvice)
}

// checkContentID fails if release 0.1.0 sent the payment under one of references. Only the user can
// tell one under the empty reference from last month's equal payment.
func (f *File) checkContentID(ctx context.Context, node Node, index int, references ...string) error {
	for _, reference := range references {
		operation, err := f.findOperation(ctx, node, f.deriveContentID(index, reference))
		if err != nil {
			return err
		}
		if operation == nil || operation.Type == protocol.KindOpenAccount.String() { // See submitGuard.
			continue
		}
		sentAt, advice := cmp.Or(operation.Time, operation.ExpiresAt), "give it its own --reference"
		if reference == "" {
			advice = "add --not-sent-before with a time after that release's last file"
		}
		if reference != "" || !f.options.NotSentBefore.After(sentAt) {
			return fmt.Errorf("release 0.1.0 sent a payment equal to %s under the reference %q, as transfer %s of %s; finish the file with that release, or if it holds new payments, %s",
				f.formatLabel(f.Payments[index].Number), reference, operation.ID, sentAt.Format(time.RFC3339), advice)
		}
	}
	return nil
}

// findAttempt is findOperation for payment. If the node has lost an expired attempt of protocol version 1, only the
// marker shows it, and a request with the payment's own expiry would be a new attempt.
func (f *File) findAttempt(ctx context.Context, node Node, payment *Payment, id string) (*client.Operation, error) {
	operation, err := f.findOperation(ctx, node, id)
	transfer, ids := &payment.Transfer, payment.listLookupIDs(id)
	if operation != nil {
		return operation, restoreMemo(ctx, node, payment, operation)
	} else if err != nil || len(ids) == 1 {
		return nil, err
	}
	marker, err := f.findOperation(ctx, node, ids[1])
	if marker == nil {
		return nil, err
	}
	return &client.Operation{
		Type: f.getKind().String(), ID: id, Status: client.StatusExpired, Reason: "AB03", DebitAccount: transfer.DebitAccount, Creditor: transfer.Creditor,
		CreditAccount: transfer.CreditAccount, Amount: transfer.Amount, Currency: transfer.Currency, Memo: transfer.Memo,
	}, nil
}

// findOperation returns nil for an unused ID, and with an error.
func (f *File) findOperation(ctx context.Context, node Node, id string) (*client.Operation, error) {
	operation, err := node.GetTransfer(ctx, f.network.Member, id, client.Options{})
	if err == nil {
		return &operation, nil
	}
	if !client.IsAbsent(err) {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	problem, _ := errors.AsType[*client.Problem](err)
	if problem.Checkpoint != nil && !problem.Checkpoint.IsCurrent && !f.isMemberRemoved() {
		return nil, ErrNotCurrent
	}
	// Beyond the duplicate window, only this lookup keeps a payment from being made twice.
	if problem.AvailableFrom != nil && f.options.NotSentBefore.Before(problem.AvailableFrom.Time) {
		return nil, fmt.Errorf("%w from %[2]s on. If none of these payments was sent before then, add --not-sent-before %[2]s",
			ErrMissingHistory, problem.AvailableFrom.Time.Format(time.RFC3339Nano))
	}
	return nil, nil
}

// isMemberRemoved reports whether the ledger of the node's member has ended, so that no later checkpoint has an entry of it.
func (f *File) isMemberRemoved() bool {
	return slices.ContainsFunc(f.network.Members, func(member client.Member) bool {
		return member.Name == f.network.Member && member.State == string(protocol.MemberRemoved)
	})
}
