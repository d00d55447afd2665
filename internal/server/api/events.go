package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/outbox"
)

const (
	maxEventStreamCount = 256
	heartbeatInterval   = 5 * time.Second
	// tentativePollInterval is how often a stream with tentative events reads the unfinalized chain.
	tentativePollInterval = 100 * time.Millisecond
)

var eventContentType = []string{"text/event-stream"}

// eventStream pulls from the store at its consumer's pace. The node holds no queue for it and never
// waits for it.
type eventStream struct {
	*server
	output                      *responseStream
	member                      protocol.MemberIndex
	includeTentative, omitMemos bool
	eventCursor
	// expiries were read and wait for position to reach their ledger size.
	expiries []outbox.Expiry
	// announced is the unfinalized chain whose entries were sent as tentative events.
	announced []*ledger.Diff
}

func (s *server) newEventStream(request *http.Request) (*eventStream, error) {
	query := newQueryParser(request)
	query.checkNames("cursor", "member", "include_tentative", "omit_memos")
	stream := &eventStream{server: s, includeTentative: query.parseBool("include_tentative"), omitMemos: query.parseBool("omit_memos")}
	cursorName := "cursor"
	if lastEventID := request.Header.Get("Last-Event-ID"); lastEventID != "" {
		cursorName = "Last-Event-ID"
		query.Set(cursorName, lastEventID)
	}
	if query.Get(cursorName) != client.CursorLatest {
		stream.eventCursor = query.parseEventCursor(cursorName)
	} else if _, err := s.checkSynced(); err != nil {
		return nil, err
	} else {
		stream.eventCursor = eventCursor{s.Store.GetHead().Checkpoint.LedgerSize, s.Submissions.GetLastExpirySequence()}
	}
	var err error
	stream.member, err = s.findMember("member", cmp.Or(query.Get("member"), s.getMemberName(s.Self)))
	if stream.member != s.Self && query.Get(cursorName) == client.CursorLatest {
		stream.expirySequence = 0
	}
	if err == nil {
		_, err = s.Store.FindCoveredEnd(stream.member, stream.position)
	}
	return stream, cmp.Or(query.err, err)
}

func (s *server) streamEvents(writer http.ResponseWriter, request *http.Request) error {
	stream, err := s.newEventStream(request)
	if err != nil {
		return err
	}
	defer s.eventStreamCount.Add(-1)
	if s.eventStreamCount.Add(1) > maxEventStreamCount {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%d event streams are open", maxEventStreamCount)
	}
	writer.Header().Set("Cache-Control", "no-store")
	stream.output = newResponseStream(writer, eventContentType)
	defer stream.output.finishResponse()
	if err := stream.sendUntilDone(request.Context()); err != nil {
		stream.output.err = s.recordProblem(err)
	}
	return nil
}

func (e *eventStream) sendUntilDone(ctx context.Context) error {
	var nextHeartbeat time.Time
	for ctx.Err() == nil && e.output.err == nil {
		if !time.Now().Before(nextHeartbeat) {
			e.output.WriteString(": heartbeat\nid: " + e.formatCursor() + "\n\n")
			nextHeartbeat = time.Now().Add(heartbeatInterval)
		}
		commitSignal, previousCursor := e.Submissions.GetCommitSignal(), e.eventCursor
		err := e.sendChanges()
		if e.output.flushOutput(); err != nil {
			return err
		}
		if e.eventCursor != previousCursor {
			continue // There may be more.
		}
		timeout := time.Until(nextHeartbeat)
		if e.includeTentative {
			timeout = min(timeout, tentativePollInterval)
		}
		select {
		case <-commitSignal:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
	return nil
}

// sendChanges sends one bounded step. Reversals come first, so that none follows the final or new
// tentative event of the same operation.
func (e *eventStream) sendChanges() error {
	var chain []*ledger.Diff
	if e.includeTentative {
		chain = e.Node.GetTentativeChain()
	}
	head := e.Store.GetHead()
	chain = trimTentativeChain(chain, head)
	if err := e.sendReversals(head, chain); err != nil {
		return err
	}
	nextExpiryPosition, err := e.sendExpiries()
	if err == nil {
		err = e.sendFinalChunk(min(nextExpiryPosition, head.Checkpoint.LedgerSize))
	}
	if err != nil || e.position != head.Checkpoint.LedgerSize {
		return err
	}
	for _, diff := range chain[len(e.announced):] {
		e.sendTentativeEntries(client.EventTentative, diff)
	}
	e.announced = chain
	return nil
}

// sendExpiries sends the expiries that precede position, and returns a position before which no
// other expiry is due. An expiry thus precedes the entry of a later attempt with the same ID.
func (e *eventStream) sendExpiries() (_ uint64, err error) {
	if len(e.expiries) == 0 && e.member == e.Self {
		if e.expiries, err = e.Submissions.ReadExpiries(e.expirySequence, readChunkSize); err != nil {
			return 0, fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
		}
	}
	if len(e.expiries) == 0 {
		return math.MaxUint64, nil
	}
	for ; len(e.expiries) > 0; e.expiries = e.expiries[1:] {
		if e.expiries[0].LedgerSize > e.position {
			return e.expiries[0].LedgerSize, nil
		}
		e.expirySequence = e.expiries[0].Sequence
		e.sendEvent(client.EventExpiry, e.expiries[0].State)
	}
	return e.position, nil
}

// sendReversals leaves in announced only a prefix of chain.
func (e *eventStream) sendReversals(head statestore.Head, chain []*ledger.Diff) error {
	for len(e.announced) > 0 && e.announced[0].Height <= head.Height {
		record, err := e.Store.ReadChainRecord(e.announced[0].Height)
		if err != nil {
			return err
		}
		if record.Checkpoint.Block != e.announced[0].Checkpoint.Block {
			break
		}
		e.announced = e.announced[1:]
	}
	keptCount := 0
	for keptCount < min(len(chain), len(e.announced)) && chain[keptCount].Checkpoint.Block == e.announced[keptCount].Checkpoint.Block {
		keptCount++
	}
	for _, diff := range slices.Backward(e.announced[keptCount:]) {
		e.sendTentativeEntries(client.EventReversal, diff)
	}
	e.announced = e.announced[:keptCount]
	return nil
}

func (e *eventStream) sendTentativeEntries(eventType client.EventType, diff *ledger.Diff) {
	for entry := range diff.GetEntries() {
		if e.involvesMember(entry.Operation) {
			state := outbox.NewFinalState(entry)
			if state.Status = outbox.StatusTentative; eventType == client.EventReversal {
				state.Status = outbox.StatusPending
			}
			e.sendEvent(eventType, state)
		}
	}
}

// sendFinalChunk advances position toward ledgerSize. Only the node's own member has an index; other
// members' entries are found by a scan.
func (e *eventStream) sendFinalChunk(ledgerSize uint64) error {
	if e.position >= ledgerSize {
		return nil
	}
	coveredEnd, err := e.Store.FindCoveredEnd(e.member, e.position)
	if err != nil {
		return err
	}
	ledgerSize = min(ledgerSize, coveredEnd)
	readEntries := e.Store.ReadEntries
	if e.member == e.Self {
		readEntries = e.Store.ReadMemberEntries
	}
	entries, err := readEntries(e.position, readChunkSize)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Position >= ledgerSize {
			e.position = ledgerSize
			break
		}
		if e.position = entry.Position + 1; e.involvesMember(entry.Operation) {
			e.sendEvent(e.classifyEntry(entry), outbox.NewFinalState(entry))
		}
	}
	if len(entries) < readChunkSize {
		e.position = ledgerSize
	}
	return nil
}

// involvesMember excludes expiry markers, which the expiry event stands for.
func (e *eventStream) involvesMember(operation *protocol.Operation) bool {
	if operation.Kind == protocol.KindExpiryMarker {
		return false
	}
	return operation.Member == e.member || (operation.Creditor == e.member && len(operation.CreditAccount) > 0)
}

func (e *eventStream) classifyEntry(entry ledger.Entry) client.EventType {
	if entry.Outcome != protocol.OutcomeApplied {
		return client.EventRejection
	}
	var isDebited, isCredited bool
	for _, posting := range ledger.GetPostings(entry.Operation) {
		if posting.Member == e.member {
			isDebited, isCredited = isDebited || posting.IsDebit, isCredited || !posting.IsDebit
		}
	}
	switch {
	case isDebited && isCredited:
		return client.EventDebitAndCredit
	case isDebited:
		return client.EventDebit
	case isCredited:
		return client.EventCredit
	}
	return client.EventApplied
}

func (e *eventStream) sendEvent(eventType client.EventType, state outbox.State) {
	event := client.Event{Event: eventType, Cursor: e.formatCursor(), Operation: e.describeState(state, e.omitMemos)}
	e.output.WriteString("id: " + event.Cursor + "\nevent: " + string(eventType) + "\ndata: ")
	e.output.writeJSON(&event)
	e.output.WriteString("\n\n")
}
