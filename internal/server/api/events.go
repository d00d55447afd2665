package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	heartbeatInterval = time.Second
	// maxLiveLag is the time behind the head after which a stream counts as a history read.
	maxLiveLag = 10 * time.Second
	// minSplitEntryCount makes half of a step take several times as long as the wakeup of a thread.
	minSplitEntryCount = 128
	// tentativePollInterval is how often a stream with tentative events reads the unfinalized chain.
	tentativePollInterval = 100 * time.Millisecond
	// A write waits for the goroutines of its connection, which took 130 ms beside thousands of requests on a busy CPU. So a stream
	// that is behind puts up to maxWriteStepCount steps in one write (journal/measurements/plain-members-at-scale.md). maxLargeWriteCount
	// bounds the memory of such writes. Beyond it, a write has one step.
	maxWriteStepCount  = 8
	maxLargeWriteCount = 16
)

var eventContentType = []string{"text/event-stream"}

// eventStream pulls from the store at its consumer's pace. The node holds no queue for it and never
// waits for it.
type eventStream struct {
	*queryService
	output                      *responseStream
	token                       *tokenstore.Token
	member                      protocol.MemberIndex
	includeTentative, omitMemos bool
	startsAtLatest              bool
	cursor                      memberevent.Cursor
	// sentExpiries are the node's expiries that cursor.ExpiryTags is known to cover.
	sentExpiries expiryPrefix
	// readLimit follows the number of entries that fit in a step, because the others would be read again.
	readLimit int
	// reachedHeadAt selects the worker pool.
	reachedHeadAt time.Time
	// hasLargeWrite is set while the stream holds an element of budget.largeWrites.
	hasLargeWrite bool
	// announced is the unfinalized chain whose entries were sent as tentative events.
	announced []*ledger.Diff
	// event is reused, because the protobuf encoder would move each one to the heap.
	event client.Event
}

func (s *queryService) newEventStream(request *http.Request) (*eventStream, error) {
	query := newQueryParser(request)
	stream := &eventStream{queryService: s, token: getToken(request), includeTentative: query.parseBool("include_tentative"), omitMemos: query.parseOmitMemos(request)}
	member, err := s.findMember("member", cmp.Or(query.Get("member"), s.getMemberName(s.Self)))
	if err := cmp.Or(query.err, err); err != nil {
		return nil, err
	}
	cursorField, cursorText := "cursor", query.Get("cursor")
	if lastEventID := request.Header.Get("Last-Event-ID"); lastEventID != "" {
		cursorField, cursorText = "Last-Event-ID", lastEventID
	}
	stream.member, stream.startsAtLatest = member, cursorText == client.CursorLatest
	stream.cursor, err = s.resolveCursor(request.Context(), cursorField, cursorText)
	if err == nil {
		_, err = s.Store.FindCoveredEnd(member, stream.cursor.Position)
		if pruned, isPruned := errors.AsType[*statestore.PrunedError](err); isPruned && member == s.Self {
			err = s.markAwaitingBackfill(s.describePruned(pruned))
		}
	}
	if err == nil {
		err = stream.checkNextMemo()
	}
	return stream, err
}

// checkNextMemo returns the error that would end the stream at its first event, whose memo is in a gap or needs a missing key.
func (e *eventStream) checkNextMemo() error {
	if e.omitMemos || e.member != e.Self || (e.Store.CountGaps() == 0 && !e.Keyring.LacksNewestKey()) {
		return nil
	}
	entries, err := e.Store.ReadMemberEntries(e.cursor.Position, 1)
	if len(entries) > 0 {
		_, _, err = e.openEntryMemo(entries[0].Operation, entries[0].Outcome)
	}
	return err
}

func (s *queryService) streamEvents(writer http.ResponseWriter, request *http.Request) error {
	stream, err := s.newEventStream(request)
	if err != nil {
		return err
	}
	writer.Header().Set("X-Accel-Buffering", "no") // By default, nginx holds events until its buffer is full.
	writer.Header().Set("Cache-Control", "no-store")
	stream.output = newNegotiatedStream(writer, request, eventContentType)
	defer stream.output.finishResponse()
	ctx, release := newRevocableContext(request)
	defer release()
	if err := stream.sendUntilDone(ctx); err != nil && ctx.Err() == nil {
		stream.output.err = s.recordProblem(err)
	}
	return nil
}

func (e *eventStream) sendUntilDone(ctx context.Context) error {
	if e.startsAtLatest {
		e.output.appendStartEvent(e.cursor.String())
	}
	if e.cursor.Position+readChunkSize >= e.Store.GetHead().Checkpoint.LedgerSize {
		e.reachedHeadAt = time.Now()
	}
	var nextHeartbeat time.Time
	for ctx.Err() == nil && e.output.err == nil {
		if !time.Now().Before(nextHeartbeat) {
			e.sendHeartbeat()
			nextHeartbeat = time.Now().Add(heartbeatInterval)
		}
		commitSignal, previousCursor := e.Submissions.GetCommitSignal(), e.cursor
		workers := e.historyWorkers
		if time.Since(e.reachedHeadAt) < maxLiveLag {
			workers = e.liveWorkers
		}
		err := e.sendChanges(ctx, workers)
		if e.flushChanges(); err != nil {
			return err
		}
		if e.cursor != previousCursor {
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

func (e *eventStream) sendHeartbeat() {
	isCurrent := e.isCurrent()
	checkpoint := e.describeCheckpoint(e.Store.GetHead(), isCurrent)
	e.output.appendHeartbeat(e.cursor.String(), &client.Heartbeat{Time: checkpoint.Time, IsCurrent: checkpoint.IsCurrent})
	e.output.flushOutput()
}

// flushChanges ends a large write, and releases its buffer.
func (e *eventStream) flushChanges() {
	e.output.flushOutput()
	if e.hasLargeWrite {
		e.output.Buffer, e.hasLargeWrite = acquireBuffer(), false
		<-e.largeWrites
	}
}

func (e *eventStream) tryStartLargeWrite() bool {
	if !e.hasLargeWrite {
		select {
		case e.largeWrites <- struct{}{}:
			e.hasLargeWrite = true
		default:
		}
	}
	return e.hasLargeWrite
}

// appendFinalSteps runs the steps of one write. It starts none after half of heartbeatInterval, because each can wait for a worker.
func (e *eventStream) appendFinalSteps(ctx context.Context, workers *httpserver.WorkerPool, ledgerSize uint64) error {
	for stepCount, startTime := 1, time.Now(); ; stepCount++ {
		err := e.runStepWithHeartbeats(ctx, workers, func() error { return e.appendFinalChunk(ledgerSize) })
		isComplete := e.cursor.Position >= ledgerSize || stepCount == maxWriteStepCount || time.Since(startTime) > heartbeatInterval/2
		if err != nil || isComplete || !e.tryStartLargeWrite() {
			return err
		}
	}
}

// runStepWithHeartbeats sends heartbeats while step waits for a worker, since a client takes a silent node for a failed one.
// It omits step if a heartbeat is being written at its turn, because a worker must not wait for the client.
func (e *eventStream) runStepWithHeartbeats(ctx context.Context, workers *httpserver.WorkerPool, step func() error) error {
	var mutex sync.Mutex // Guards e, timer and isWaiting.
	var timer *time.Timer
	isWaiting := true
	mutex.Lock()
	timer = time.AfterFunc(heartbeatInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isWaiting {
			e.sendHeartbeat()
			timer.Reset(heartbeatInterval)
		}
	})
	mutex.Unlock()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		isWaiting = false
		timer.Stop()
	}()
	return workers.RunStep(ctx, func() error {
		if !mutex.TryLock() {
			return nil
		}
		defer mutex.Unlock()
		isWaiting = false
		return step()
	})
}

// sendChanges prepares one bounded write. Reversals come first, so that none follows the final or new
// tentative event of the same operation.
func (e *eventStream) sendChanges(ctx context.Context, workers *httpserver.WorkerPool) error {
	var chain []*ledger.Diff
	if e.includeTentative {
		chain = e.Node.GetTentativeChain()
	}
	head := e.Store.GetHead()
	// This check covers head, so no final event follows the token's revocation.
	if err := e.checkRevocation(e.token); err != nil {
		return err
	}
	chain = trimTentativeChain(chain, head)
	if err := e.sendReversals(ctx, head, chain); err != nil {
		return err
	}
	err := e.appendFinalSteps(ctx, workers, head.Checkpoint.LedgerSize)
	if err != nil || e.cursor.Position != head.Checkpoint.LedgerSize {
		return err
	}
	e.reachedHeadAt = time.Now()
	for _, diff := range chain[len(e.announced):] {
		e.sendTentativeEntries(ctx, client.EventTentative, diff)
	}
	e.announced = chain
	return e.sendRemovalExpiries(ctx)
}

// sendReversals leaves in announced only a prefix of chain.
func (e *eventStream) sendReversals(ctx context.Context, head statestore.Head, chain []*ledger.Diff) error {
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
		e.sendTentativeEntries(ctx, client.EventReversal, diff)
	}
	e.announced = e.announced[:keptCount]
	return nil
}

func (e *eventStream) sendTentativeEntries(ctx context.Context, eventType client.EventType, diff *ledger.Diff) {
	var entries []ledger.Entry
	for entry := range diff.GetEntries() {
		// An expiry is never announced, because the client of release 0.3.0 would reverse it after its final event.
		if memberevent.IsEvent(entry, e.member) && client.EventType(memberevent.ClassifyEntry(entry, e.member)) != client.EventExpiry {
			entries = append(entries, entry)
		}
	}
	status := outbox.StatusTentative
	if eventType == client.EventReversal {
		status = outbox.StatusPending
	}
	for len(entries) > 0 && e.output.err == nil {
		e.output.err = e.liveWorkers.RunStep(ctx, func() error {
			for ; len(entries) > 0 && e.output.Len() < stepSizeBytes; entries = entries[1:] {
				state := outbox.NewFinalState(entries[0])
				state.Status = status
				if err := e.appendEvent(eventType, state); err != nil {
					return err
				}
			}
			return e.output.err
		})
		e.output.writeChunk()
	}
}

// appendFinalChunk advances position toward ledgerSize. Only the node's own member has an index; other
// members' entries are found by a scan.
func (e *eventStream) appendFinalChunk(ledgerSize uint64) error {
	if e.cursor.Position >= ledgerSize {
		return nil
	}
	coveredEnd, err := e.Store.FindCoveredEnd(e.member, e.cursor.Position)
	if err != nil {
		return err
	}
	ledgerSize = min(ledgerSize, coveredEnd)
	readEntries := e.Store.ReadEntryPrefix
	if e.member == e.Self {
		readEntries = e.Store.ReadMemberEntryPrefix
	}
	limit := cmp.Or(e.readLimit, readChunkSize)
	entries, err := readEntries(e.cursor.Position, limit)
	if err != nil {
		return err
	}
	if statestore.IsPrefixCut(entries) {
		limit = len(entries)
	}
	entries = slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return entry.Position >= ledgerSize })
	appendEntries := e.appendEntries
	if len(entries) >= minSplitEntryCount && e.liveWorkers.HasIdleCore() {
		appendEntries = e.appendEntriesInParallel
	}
	consumedCount, err := appendEntries(entries)
	switch {
	case err != nil:
		return err
	case consumedCount < len(entries):
		e.readLimit = consumedCount
	case consumedCount < limit:
		e.cursor.AdvanceTo(ledgerSize)
	default:
		e.readLimit = min(limit+limit/8+1, readChunkSize)
	}
	return nil
}

// appendEntries stops at the end of the step, and returns the number of entries that the cursor has passed.
func (e *eventStream) appendEntries(entries []ledger.Entry) (int, error) {
	endSizeBytes := e.output.Len() + stepSizeBytes
	for index, entry := range entries {
		if err := e.appendEntryEvents(entry); err != nil {
			return index, err
		}
		if e.output.Len() >= endSizeBytes {
			return index + 1, nil
		}
	}
	return len(entries), nil
}

// appendEntryEvents advances the cursor past entry. After an error, the cursor precedes the event that failed.
func (e *eventStream) appendEntryEvents(entry ledger.Entry) error {
	e.cursor.AdvanceTo(entry.Position)
	next := e.cursor
	next.AdvanceTo(entry.Position + 1)
	if !memberevent.IsEvent(entry, e.member) {
		e.cursor = next
		return nil
	}
	appendEventAt := func(cursor memberevent.Cursor, eventType client.EventType) (err error) {
		cursor, e.cursor = e.cursor, cursor
		if err = e.appendEvent(eventType, outbox.NewEventState(entry)); err != nil {
			e.cursor = cursor
		}
		return err
	}
	if afterDebit := e.cursor; memberevent.HasSeparateDebit(entry) && !afterDebit.IsDebitSent {
		afterDebit.IsDebitSent = true
		if err := appendEventAt(afterDebit, client.EventDebit); err != nil {
			return err
		}
	}
	return appendEventAt(next, client.EventType(memberevent.ClassifyEntry(entry, e.member)))
}

// appendEntriesInParallel is appendEntries with a second goroutine for the second half.
func (e *eventStream) appendEntriesInParallel(entries []ledger.Entry) (int, error) {
	second, middleIndex, secondCount := *e, len(entries)/2, 0
	second.output = &responseStream{Buffer: acquireBuffer(), isProtobuf: e.output.isProtobuf}
	defer releaseBuffer(second.output.Buffer)
	var group sync.WaitGroup
	var secondErr error
	group.Go(func() { secondCount, secondErr = second.appendEntries(entries[middleIndex:]) })
	firstCount, err := e.appendEntries(entries[:middleIndex])
	group.Wait()
	if firstCount < middleIndex {
		return firstCount, err
	}
	e.output.Write(second.output.Bytes())
	e.cursor, e.output.err = second.cursor, cmp.Or(e.output.err, second.output.err)
	return firstCount + secondCount, secondErr
}

func (e *eventStream) appendEvent(eventType client.EventType, state outbox.State) error {
	description, err := e.describeEntry(state, e.omitMemos)
	if err != nil {
		return err
	}
	// The consumer of another member's stream expects that member's memos, so their absence must show too.
	if operation := state.Operation; !e.omitMemos && operation.Member != e.Self && operation.GetCounterparty() != e.Self && e.mayHaveMemo(state) {
		description.IsMemoUnreadable = true
	}
	e.event = client.Event{Event: eventType, Cursor: e.cursor.String(), Operation: description}
	e.output.appendEvent(&e.event)
	return nil
}

// mayHaveMemo reports whether the event of state can have a memo at its parties' nodes. That of an applied decision is
// its transfer's, which this node may have pruned.
func (e *eventStream) mayHaveMemo(state outbox.State) bool {
	if !state.Operation.Kind.IsDecision() || state.Outcome != protocol.OutcomeApplied {
		return len(state.Operation.Memo) > 0
	}
	link, _ := state.Operation.DecodeLink() // Execution decoded it.
	originals, err := e.Store.ReadEntries(link.Position, 1)
	return err != nil || len(originals) == 0 || originals[0].Operation.Hash != link.Hash || len(originals[0].Operation.Memo) > 0
}
