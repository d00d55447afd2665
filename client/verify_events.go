package client

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const skippedEntriesPerPage = 10_000

var logRangeFactory = compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

// eventVerifier checks the connections of one stream to one failover node. A receipt proves each event, and the entries
// between two events prove that none was omitted (journal/decisions/api/failover-verification.md).
type eventVerifier struct {
	client   *Client
	endpoint Endpoint
	member   string
	cursor   memberevent.Cursor
	// scannedPosition is that of the node's latest heartbeat. The next connection starts there, so that a long scan
	// completes over several turns. The entries that it skips are verified like any others.
	scannedPosition uint64
	// prefix holds the Merkle nodes of the entries before the cursor, and of the skipped entries that the node has sent since.
	// It is nil before the first event.
	prefix *compact.Range
	// logFormat is that of the latest receipt.
	logFormat protocol.LogFormat
	// separateDebit is the event that precedes the last result of verifyMessage, or nil.
	separateDebit *Event
	// hasProvenEvent is set once a receipt shows that the latest message is an event of the member from the cursor on.
	hasProvenEvent bool
}

// resumeAt takes the stream's cursor, and returns the position at which the next connection starts.
func (v *eventVerifier) resumeAt(cursor memberevent.Cursor) uint64 {
	if v.cursor != cursor {
		v.cursor, v.prefix = cursor, nil
	}
	return max(cursor.Position, v.scannedPosition)
}

// verifyMessage returns the proven event and the cursor after it. A heartbeat has no event and proves
// nothing, so it leaves the cursor at previousCursor.
func (v *eventVerifier) verifyMessage(ctx context.Context, message EventMessage, previousCursor string) (_ *Event, cursor string, _ error) {
	claimed := message.Event
	v.separateDebit, v.hasProvenEvent = nil, false
	if scanned, isValid := memberevent.ParseCursor(message.Cursor); isValid && claimed == nil {
		v.scannedPosition = scanned.Position
	}
	// The reservation that follows such a debit proves both. Release 0.2.0 sends only that.
	if claimed == nil || (claimed.Event == EventDebit && claimed.Status == StatusReserved && claimed.Debtor == claimed.Creditor) {
		return nil, previousCursor, nil
	}
	event, err := v.verifyEvent(ctx, claimed)
	if err = cmp.Or(err, context.Cause(ctx)); err != nil { // An interrupted request for a memo is no error of verifyEvent.
		return nil, "", newUnverifiedError(v.endpoint, err)
	}
	return event, event.Cursor, nil
}

// verifyEvent returns the proven form of claimed, which must be the member's next entry.
func (v *eventVerifier) verifyEvent(ctx context.Context, claimed *Event) (*Event, error) {
	id, position := claimed.ID, claimed.Position
	if claimed.MarkerPosition != nil {
		expiredID, _ := uuid.Parse(id) // An invalid ID has no receipt.
		id, position = protocol.OperationKey{ID: expiredID}.ToggleExpiryMarker().ID.String(), claimed.MarkerPosition
	}
	proven, err := v.client.fetchProvenEntry(ctx, v.endpoint, claimed.Debtor, id, Options{Position: position})
	if err != nil {
		return nil, err
	}
	ledgerID := memberevent.GetLedgerID(proven.GenesisHash)
	if v.cursor.LedgerID != "" && v.cursor.LedgerID != ledgerID {
		return nil, fmt.Errorf("cursor %s belongs to another ledger than %s", v.cursor, ledgerID)
	}
	operation := proven.entry.Operation
	member, isMember := proven.FindMemberIndex(v.member)
	if !isMember || !memberevent.IsEvent(proven.entry, member) || proven.Position < v.cursor.Position {
		return nil, fmt.Errorf("the entry at position %d is no event of %s from position %d on", proven.Position, v.member, v.cursor.Position)
	}
	v.logFormat, v.hasProvenEvent = proven.GetLogFormat(), true
	prefix, err := proven.getLogPrefix()
	if err == nil && proven.Position > v.cursor.Position {
		err = v.verifySkippedEntries(ctx, member, prefix)
	}
	if err != nil {
		return nil, err
	}
	v.prefix, v.cursor.LedgerID = prefix, ledgerID
	v.cursor.AdvanceTo(proven.Position)
	debitCursor := v.cursor
	v.cursor.AdvanceTo(proven.Position + 1)
	event := &Event{Event: EventType(memberevent.ClassifyEntry(proven.entry, member)), Cursor: v.cursor.String(), Operation: proven.describeOperation()}
	if proven.entry.Outcome == protocol.OutcomeReserved { // Its decision is a later event.
		event.Status, event.Reason, event.ReasonDetail, event.RetryID = StatusReserved, "", "", ""
		event.DecisionPosition, event.DecisionTime = nil, time.Time{}
	}
	if memberevent.HasSeparateDebit(proven.entry) && !debitCursor.IsDebitSent {
		debitCursor.IsDebitSent = true
		v.separateDebit = &Event{Event: EventDebit, Cursor: debitCursor.String(), Operation: event.Operation}
	}
	v.client.addOriginalMemo(ctx, v.endpoint, &event.Operation, proven)
	if attempt := operation.DecodeExpiredAttempt(); attempt != nil {
		event.Operation = Operation{
			Type: attempt.Kind.String(), ID: attempt.ID.String(), Debtor: proven.Debtor, IsMemoUnreadable: len(attempt.Memo) > 0,
			ExpiresAt: time.UnixMilli(attempt.ExpiresAtMs).UTC(), Status: StatusExpired, Reason: "AB03", MarkerPosition: event.Position, OmitsUnprovenFields: true,
		}
	}
	return event, v.appendLeaf(operation, proven.entry.Outcome, proven.Proof.Slot)
}

// getLogPrefix returns the Merkle nodes that cover the earlier entries: the left siblings in the inclusion path.
func (p provenEntry) getLogPrefix() (*compact.Range, error) {
	var hashes [][]byte
	innerLevelCount := bits.Len64(p.Position ^ (p.Checkpoint.LedgerSize - 1))
	for level, hash := range slices.Backward(p.Proof.InclusionPath) {
		if level >= innerLevelCount || p.Position>>level&1 == 1 {
			hashes = append(hashes, hash[:])
		}
	}
	return logRangeFactory.NewRange(0, p.Position, hashes)
}

func (v *eventVerifier) appendLeaf(operation *protocol.Operation, outcome protocol.Outcome, slot protocol.Slot) error {
	leaf := protocol.HashEntry(v.prefix.End(), operation.Hash, outcome, v.logFormat.GetLeafSlot(v.prefix.End(), slot))
	return v.prefix.Append(leaf[:], nil)
}

// verifySkippedEntries requires entries without member that extend the log at the cursor to expected.
func (v *eventVerifier) verifySkippedEntries(ctx context.Context, member protocol.MemberIndex, expected *compact.Range) (err error) {
	if v.prefix == nil {
		v.prefix, err = v.fetchCursorPrefix(ctx)
	}
	for err == nil && v.prefix.End() < expected.End() {
		err = v.appendSkippedPage(ctx, member, int(min(expected.End()-v.prefix.End(), skippedEntriesPerPage)))
	}
	if err == nil && !v.prefix.Equal(expected) {
		v.prefix = nil
		err = fmt.Errorf("the entries from position %d to %d do not match the certified log", v.cursor.Position, expected.End())
	}
	return err
}

// fetchCursorPrefix takes the prefix from the receipt of the entry at the cursor, whichever member's it is.
func (v *eventVerifier) fetchCursorPrefix(ctx context.Context) (*compact.Range, error) {
	body, err := v.client.fetchOnce(ctx, v.endpoint, newLedgerRequest(v.cursor.Position, 1, "json"), v.client.requestTimeout)
	if err != nil {
		return nil, err
	}
	var page LedgerPage
	err = json.Unmarshal(body, &page)
	if err != nil || len(page.Entries) != 1 {
		return nil, fmt.Errorf("the node sent no entry for position %d", v.cursor.Position)
	}
	proven, err := v.client.fetchProvenEntry(ctx, v.endpoint, page.Entries[0].Debtor, page.Entries[0].ID, Options{OmitMemos: true, Position: &v.cursor.Position})
	if err != nil {
		return nil, err
	}
	if proven.Position != v.cursor.Position {
		return nil, fmt.Errorf("the receipt is for position %d, expected %d", proven.Position, v.cursor.Position)
	}
	return proven.getLogPrefix()
}

func (v *eventVerifier) appendSkippedPage(ctx context.Context, member protocol.MemberIndex, entryCount int) error {
	body, err := v.client.fetchOnce(ctx, v.endpoint, newLedgerPrefixRequest(v.prefix.End(), entryCount), v.client.requestTimeout)
	if err != nil {
		return err
	}
	entries, err := codec.Decode(trimCutEntry(body), func(reader *codec.Reader) (entries []binaryEntry) {
		for len(entries) == 0 || (reader.HasMore() && len(entries) < entryCount) {
			entries = append(entries, readBinaryEntry(reader))
		}
		return entries
	})
	for index := 0; err == nil && index < len(entries); index++ {
		entry := &entries[index]
		if memberevent.IsEvent(ledger.Entry{Operation: &entry.operation, Outcome: entry.outcome}, member) {
			v.scannedPosition = 0
			return fmt.Errorf("the stream omitted the event at position %d", v.prefix.End())
		}
		err = v.appendLeaf(&entry.operation, entry.outcome, entry.slot)
	}
	return err
}
