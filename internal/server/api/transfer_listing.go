package api

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// maxExaminedCount bounds the reservations or expiries that one page filters, since no index has their
// counterparty. The page then ends early, with a cursor.
const maxExaminedCount = 2 * maxPageSize

// markerCursorPrefix precedes the position of an expiry marker in a cursor.
const markerCursorPrefix = "marker-"

// transferListing builds one page of GET /v1/transfers.
type transferListing struct {
	*queryService
	filter memberhistory.Filter
	limit  int
	// The cursor is a position, the sequence of an expiry, or an ID.
	cursorNumber *uint64
	cursorID     *protocol.OperationID
	markerCursor *uint64

	head          statestore.Head
	states        []outbox.State
	undetermined  []client.TransferKey
	examinedCount int
	nextCursor    string
}

func (s *queryService) listTransfers(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	listing, omitMemos := &transferListing{queryService: s, limit: query.parsePageSize()}, query.parseOmitMemos(request)
	readStates := listing.parseQuery(&query)
	if name := query.Get("counterparty"); name != "" {
		counterparty, err := s.findMember("counterparty", name)
		listing.filter.Counterparty, query.err = &counterparty, cmp.Or(query.err, err)
	}
	if query.err != nil {
		return query.err
	}
	return s.writePage(writer, request, listing.limit, func(isCurrent bool) (any, error) {
		for {
			listing.head, listing.states, listing.examinedCount, listing.nextCursor = s.Store.GetHead(), nil, 0, ""
			listing.undetermined = nil
			if err := checkPageCursor(listing.getPositionCursor(query.Get("status")), s.describeCheckpoint(listing.head, isCurrent)); err != nil {
				return nil, err
			}
			if err := readStates(); err != nil {
				return nil, err
			}
			rows, err := s.describePage(listing.states, omitMemos, query.Get("id") == "") // A listing by ID has no cursor.
			if err != nil || len(rows) == len(listing.states) {
				checkpoint := s.describeCheckpoint(listing.head, isCurrent && len(listing.undetermined) == 0)
				return &client.TransferPage{Transfers: rows, Undetermined: listing.undetermined, NextCursor: listing.nextCursor, Checkpoint: checkpoint}, err
			}
			listing.limit = min(len(rows), listing.limit-1)
		}
	})
}

func (l *transferListing) parseCursor(query *queryParser) {
	cursor := query.Get("cursor")
	id, idErr := uuid.Parse(cursor)
	positionText, hasPrefix := strings.CutPrefix(cursor, markerCursorPrefix)
	position, positionErr := strconv.ParseUint(positionText, 10, 63)
	switch {
	case idErr == nil:
		l.cursorID = &id
	case hasPrefix && positionErr == nil && client.Status(query.Get("status")) == client.StatusExpired:
		l.markerCursor = &position
	case cursor != "":
		l.cursorNumber = new(query.parseUint("cursor", 0, math.MaxInt64))
	}
}

// getPositionCursor returns the cursor if it is a position in the listing of status, or nil.
func (l *transferListing) getPositionCursor(status string) *uint64 {
	if client.Status(status) == client.StatusExpired {
		return l.markerCursor
	}
	return l.cursorNumber
}

// parseQuery returns the function that reads the source of the requested status.
func (l *transferListing) parseQuery(query *queryParser) func() error {
	l.parseCursor(query)
	switch query.Get("direction") {
	case "":
	case client.DirectionOutgoing:
		l.filter.Direction = memberhistory.DirectionOutgoing
	case client.DirectionIncoming:
		l.filter.Direction = memberhistory.DirectionIncoming
	default:
		query.rejectParameter("direction", "outgoing or incoming")
	}
	read, hasForeignCursor := l.readHistory, l.cursorID != nil
	switch client.Status(query.Get("status")) {
	case "":
	case client.StatusFinal:
		l.filter.Status = memberhistory.StatusApplied
	case client.StatusRejected:
		l.filter.Status = memberhistory.StatusRejected
	case client.StatusReserved:
		read, hasForeignCursor = l.readReserved, false
	case client.StatusPending:
		read, hasForeignCursor = l.readPending, l.cursorNumber != nil
	case client.StatusExpired:
		read = l.readExpired
	default:
		query.rejectParameter("status", "final, rejected, reserved, expired or pending, which includes tentative")
	}
	l.parseType(query)
	if query.Get("id") != "" {
		id, err := operationbuilder.ParseID(query.Get("id"))
		if err != nil || query.Get("status")+query.Get("cursor") != "" {
			query.rejectParameter("id", "a UUID in a query without status and cursor")
		}
		return func() error { return l.readID(id) }
	}
	if hasForeignCursor {
		query.rejectParameter("cursor", "the next_cursor of a page with the same status")
	}
	return read
}

// parseType selects exchanges or linked operations instead of transfers.
func (l *transferListing) parseType(query *queryParser) {
	name := query.Get("type")
	if name == "" || name == protocol.KindTransfer.String() {
		return
	}
	kinds := []protocol.OperationKind{protocol.KindExchange, protocol.KindReturn, protocol.KindRecall, protocol.KindRecallRefusal}
	if client.Status(query.Get("status")) == client.StatusPending { // A revocation of the payment key must cancel them all.
		kinds = protocol.ListPaymentKeyKinds()
	}
	l.filter.Kinds = slices.DeleteFunc(kinds, func(kind protocol.OperationKind) bool { return kind.String() != name })
	if len(l.filter.Kinds) == 0 {
		query.rejectParameter("type", "transfer, exchange, return, recall or recall_refusal")
	} else if query.Get("id") != "" || client.Status(query.Get("status")) == client.StatusReserved {
		query.rejectParameter("type", "transfer in a query with an id, or with the status reserved")
	}
}

func (l *transferListing) isSelected(debtor, creditor protocol.MemberIndex) bool {
	direction, counterparty := memberhistory.DirectionIncoming, debtor
	if debtor == l.Self {
		direction, counterparty = memberhistory.DirectionOutgoing, creditor
	}
	return cmp.Or(l.filter.Direction, direction) == direction && (l.filter.Counterparty == nil || *l.filter.Counterparty == counterparty)
}

func (l *transferListing) isAttemptSelected(attempt *protocol.Operation) bool {
	hasKind := slices.Contains(l.filter.Kinds, attempt.Kind) || (len(l.filter.Kinds) == 0 && attempt.Kind == protocol.KindTransfer)
	return hasKind && l.isSelected(attempt.Member, attempt.Creditor)
}

func (l *transferListing) isFull() bool {
	return len(l.states) == l.limit || l.examinedCount == maxExaminedCount
}

func (l *transferListing) addEntryAt(position uint64) error {
	entry, err := l.Store.ReadOwnEntry(position)
	if err == nil {
		l.states = append(l.states, outbox.NewFinalState(entry))
	}
	return err
}

// readHistory reads the newest first. With a status, a transfer that was reserved is at its decision.
func (l *transferListing) readHistory() error {
	nextCursor, err := l.readHistoryPage(l.cursorNumber)
	// A cancelled file leaves many entries without a row.
	for head := l.head; err == nil && nextCursor != nil && len(l.states)+len(l.undetermined) == 0 && l.examinedCount < maxExaminedCount; l.head = head {
		cursor := nextCursor
		if nextCursor, err = l.readHistoryPage(cursor); err != nil { // The next page reports the error.
			nextCursor, err, l.examinedCount = cursor, nil, maxExaminedCount
		}
	}
	if nextCursor != nil {
		l.nextCursor = strconv.FormatUint(*nextCursor, 10)
	}
	return err
}

func (l *transferListing) readHistoryPage(cursor *uint64) (nextCursor *uint64, _ error) {
	listEntries := l.Store.ListOutcomes
	if len(l.filter.Kinds) > 0 {
		listEntries = l.Store.ListEntries
	}
	page, err := listEntries(l.filter, statestore.PageQuery{Cursor: cursor, IsDescending: true, Limit: l.limit})
	if err != nil {
		return nil, err
	}
	l.head, l.examinedCount = page.Head, l.examinedCount+max(1, len(page.Entries))
	cache := idStates{}
	for _, entry := range page.Entries {
		if err := l.addHistoryEntry(entry, cache); err != nil {
			if len(l.states) == 0 {
				return nil, err
			}
			page.NextCursor = &entry.Position // The next page reports the error.
			break
		}
	}
	return page.NextCursor, nil
}

// readID looks id up for every debtor, and so finds at most one transfer per member.
func (l *transferListing) readID(id protocol.OperationID) error {
	coverage := l.Store.GetCoverage()
	if err := l.Store.CheckIDCoverage(l.Self); err != nil {
		return err
	}
	for debtor := range protocol.MemberIndex(len(l.head.Configuration.Members)) {
		key := protocol.OperationKey{Member: debtor, ID: id}
		state, isFound, err := l.Submissions.GetState(key)
		if errors.Is(err, outbox.ErrNotCurrent) && debtor != l.Self && l.isRemoved() {
			state, isFound, err = l.findStateAtRemoval(key)
		}
		if (debtor == l.Self && statestore.IsPruned(err)) || l.isOwnOutcomeUndetermined(key, err) {
			return err
		}
		if err != nil && !statestore.IsPruned(err) && !errors.Is(err, outbox.ErrUndetermined) {
			return errors.Join(outbox.ErrInterrupted, err)
		}
		// Outside the gaps, the node holds every entry of which its member is a party.
		if pruned, isPruned := errors.AsType[*statestore.PrunedError](err); isPruned && pruned.EntryPosition != nil && isInGap(coverage, *pruned.EntryPosition) {
			pruned.EntryPosition = nil // The entry may be one between other members.
			return pruned
		}
		transfer := state.Operation
		if isFound && transfer.Kind == protocol.KindTransfer && memberhistory.IsParty(l.Self, transfer) && l.isSelected(debtor, transfer.Creditor) {
			l.states = append(l.states, state)
		}
	}
	return nil
}

func isInGap(coverage *statestore.Coverage, position uint64) bool {
	return slices.ContainsFunc(coverage.Gaps, func(gap statestore.Gap) bool { return gap.FirstPosition <= position && position < gap.EndPosition })
}

// readReserved reads the incoming reservations, oldest first, and then the outgoing ones by ID.
func (l *transferListing) readReserved() (err error) {
	if l.cursorID == nil && l.filter.Direction != memberhistory.DirectionOutgoing {
		for reservation := range l.head.Records.IterateReservations(l.Self, *cmp.Or(l.cursorNumber, new(uint64))) {
			if l.isFull() || err != nil {
				l.nextCursor = strconv.FormatUint(reservation.Position, 10)
				return err
			}
			if reservation.Debtor != l.Self {
				err = l.examineReservation(reservation)
			}
		}
	}
	if l.filter.Direction == memberhistory.DirectionIncoming {
		return err
	}
	for reservation := range l.head.Records.IterateOutgoingReservations(l.Self, *cmp.Or(l.cursorID, &uuid.Nil)) {
		if l.isFull() || err != nil {
			l.nextCursor = reservation.ID.String()
			break
		}
		err = l.examineReservation(reservation)
	}
	return err
}

func (l *transferListing) examineReservation(reservation ledger.Reservation) error {
	l.examinedCount++
	if !l.isSelected(reservation.Debtor, reservation.Creditor) {
		return nil
	}
	return l.addEntryAt(reservation.Position)
}

// readPending reads this node's outbox, by ID.
func (l *transferListing) readPending() (err error) {
	transfers := slices.DeleteFunc(l.Submissions.ListPendingOperations(), func(transfer *protocol.Operation) bool {
		return !l.isAttemptSelected(transfer) || (l.cursorID != nil && bytes.Compare(transfer.ID[:], l.cursorID[:]) < 0)
	})
	slices.SortFunc(transfers, func(left, right *protocol.Operation) int { return bytes.Compare(left.ID[:], right.ID[:]) })
	for _, transfer := range transfers {
		if l.isFull() || err != nil {
			l.nextCursor = transfer.ID.String()
			break
		}
		err = l.examineAttempt(transfer, func(state outbox.State) bool {
			return state.Status == outbox.StatusPending || state.Status == outbox.StatusTentative
		})
	}
	return err
}

// readExpired reads the expiries that only this node has, and then those that entries and markers record.
func (l *transferListing) readExpired() error {
	if l.markerCursor == nil {
		err := l.readLocalExpiries()
		if err != nil || l.nextCursor != "" || !l.head.Configuration.IsVersion2() {
			return err
		}
	}
	// A full page still reads one entry, to learn its cursor.
	page, err := l.Store.ListEntries(memberhistory.Filter{Kinds: l.filter.Kinds, Status: memberhistory.StatusExpired},
		statestore.PageQuery{Cursor: l.markerCursor, IsDescending: true, Limit: max(1, l.limit-len(l.states))})
	if page.NextCursor != nil {
		l.nextCursor = markerCursorPrefix + strconv.FormatUint(*page.NextCursor, 10)
	}
	for _, entry := range page.Entries {
		if len(l.states) == l.limit || err != nil {
			l.nextCursor = markerCursorPrefix + strconv.FormatUint(entry.Position, 10)
			break
		}
		if expired := outbox.NewEventState(entry); expired.Status == outbox.StatusExpired {
			err = l.examineAttempt(expired.Operation, func(state outbox.State) bool {
				return state.Status == outbox.StatusExpired && state.Marker == expired.Marker && state.Position == expired.Position
			})
		}
	}
	return err
}

// isLocalExpiry reports whether state is an expiry whose attempt no readable marker holds.
func (l *transferListing) isLocalExpiry(state outbox.State) bool {
	if state.Status != outbox.StatusExpired || state.HasPosition() {
		return false
	}
	if state.Marker == protocol.NoPredecessor {
		return true
	}
	marker, err := l.Store.ReadOwnEntry(*state.Marker.GetPosition())
	return err != nil || marker.Operation.DecodeExpiredAttempt() == nil
}

// readLocalExpiries reads the oldest first.
func (l *transferListing) readLocalExpiries() error {
	for sequence := *cmp.Or(l.cursorNumber, new(uint64)); ; {
		expiries, err := l.Submissions.ReadExpiries(sequence, outbox.MaxStepOperationCount)
		for _, expiry := range expiries {
			if l.isFull() || err != nil {
				l.nextCursor = strconv.FormatUint(sequence, 10)
				return err
			}
			sequence, err = expiry.Sequence, l.examineLocalExpiry(expiry.State)
		}
		if len(expiries) == 0 || err != nil {
			return err
		}
	}
}

// examineLocalExpiry lists the expiries of a read-only ledger as of its last checkpoint, since that never becomes current.
func (l *transferListing) examineLocalExpiry(expired outbox.State) error {
	err := l.examineAttempt(expired.Operation, l.isLocalExpiry)
	if !errors.Is(err, outbox.ErrNotCurrent) || !l.head.Configuration.IsReadOnly() {
		return err
	}
	resolution, err := l.Store.ResolveID(expired.Operation.GetKey())
	if err == nil && resolution.Entry.Operation == nil {
		l.states = append(l.states, expired)
	}
	return err
}

// examineAttempt adds the state of a look-up of attempt if that satisfies isListed, and is not the outcome of a later attempt.
func (l *transferListing) examineAttempt(attempt *protocol.Operation, isListed func(outbox.State) bool) error {
	l.examinedCount++
	if !l.isAttemptSelected(attempt) {
		return nil
	}
	state, isFound, err := l.Submissions.GetState(attempt.GetKey())
	switch {
	case errors.Is(err, outbox.ErrAnnounced), errors.Is(err, outbox.ErrOutdatedSignature): // It is neither pending nor an outcome.
		return nil
	// The operator needs these to repeat them or look them up at another node.
	case errors.Is(err, outbox.ErrNodeRemoved), errors.Is(err, outbox.ErrNodeIsolated), errors.Is(err, outbox.ErrOutcomeUnknown):
		state, isFound, err = outbox.State{Operation: attempt}, true, nil
	}
	if err != nil && !errors.Is(err, outbox.ErrUndetermined) {
		return errors.Join(outbox.ErrInterrupted, err)
	}
	if isFound && isListed(state) && (!state.Status.IsTerminal() || state.Operation.ExpiresAtMs <= attempt.ExpiresAtMs) {
		l.states = append(l.states, state)
	}
	return err
}
