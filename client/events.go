package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
)

const (
	// CursorLatest starts an event stream at the node's current checkpoint, with an EventStart.
	CursorLatest = "latest"
	// eventIdleTimeout is several heartbeat intervals of the node.
	eventIdleTimeout = 20 * time.Second
	// minStableDuration is how long a connection without progress must deliver heartbeats to count as a success.
	minStableDuration = 1500 * time.Millisecond
	eventsPath        = "/v1/events"
)

// EventQuery selects an event stream.
type EventQuery struct {
	// Cursor is that of the last event processed, or CursorLatest. Empty starts at position 0.
	Cursor string
	// Member defaults to the member of the client's own node. Setting it allows failover; other
	// members' nodes cannot read its memos, know only its expiries that have a marker, and cannot prove tentative events.
	Member string
	// IncludeTentative adds tentative events. Each is followed by its operation's final event or by a
	// reversal. A lost connection reverses all of them, and the next announces those that still hold.
	IncludeTentative bool
}

// ErrStreamInterrupted ends a stream after MaxAttemptCount failures in a row, none of which rules out a later success.
var ErrStreamInterrupted = errors.New("the event stream could not connect")

var errInvalidEvent = errors.New("invalid message in the event stream")

// StreamEvents yields events without gaps, and reconnects from the last cursor. It ends with an error when ctx ends,
// a problem is not retryable, or MaxAttemptCount connections fail in a row. If any node has responded, the
// Event beside that error has the Cursor from which to resume.
func (c *Client) StreamEvents(ctx context.Context, query EventQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		stream := eventStream{client: c, query: query, yield: yield, tentative: map[operationKey]Event{}, verifiers: map[int]*eventVerifier{}}
		var err error
		for err == nil {
			monitor := &heartbeatMonitor{hasFailoverNodes: stream.canFailOver(), staleTime: stream.ownStaleTime}
			if err = stream.readConnection(ctx, monitor); err == nil || !stream.reverseTentativeEvents() {
				return
			}
			err = stream.prepareReconnection(ctx, monitor, err)
		}
		var last Event
		if stream.hasConnected {
			last.Cursor = stream.query.Cursor
		}
		yield(last, err)
	}
}

// canFailOver is false at CursorLatest, because nothing proves which position is the latest.
func (s *eventStream) canFailOver() bool {
	return len(s.client.endpoints) > 1 && s.query.Member != "" && (s.query.Cursor != CursorLatest || s.client.trustsFailoverNodes)
}

// prepareReconnection selects the next endpoint after a connection that ended with err, and waits for the retry.
// It returns the error that ends the stream, if any.
func (s *eventStream) prepareReconnection(ctx context.Context, monitor *heartbeatMonitor, err error) error {
	c, isOwn := s.client, s.endpointIndex == 0
	s.ownStaleTime = time.Time{}
	if !c.isTrusted(s.endpointIndex) {
		if err = filterFailoverError(c.endpoints[s.endpointIndex], err, false); errors.Is(err, errInvalidEvent) {
			err = newUnverifiedError(c.endpoints[s.endpointIndex], err)
		}
	}
	isStale := errors.Is(err, errStaleNode)
	if isStale || (monitor.lastMessageAfter >= minStableDuration && !errors.Is(err, ErrUnverified)) {
		s.recordProgress()
	}
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("%w; the last attempt failed: %w", ctx.Err(), err)
	case errors.Is(err, errFailoverEnded):
		s.endpointIndex = 0
		return nil
	case errors.Is(err, errFailoverTurnEnded):
		return nil
	case !s.canFailOver():
	case isOwn && monitor.hasMessage && !isStale && !s.hasRetriedOwnNode && (!errors.Is(err, errResponseTimeout) || s.probeSilentNode(ctx)):
		// One broken connection does not show that the member has no node, and only its nodes have the memos.
		// A timeout can be due to a pause of this process.
		s.hasRetriedOwnNode = true
	case isOwn:
		if s.endpointIndex = 1; isStale {
			s.ownStaleTime = monitor.checkpointTime
		}
		s.leftOwnNodeAt = time.Now()
	default:
		if s.endpointIndex = (s.endpointIndex + 1) % len(c.endpoints); isStale && s.endpointIndex != 0 {
			s.ownStaleTime = monitor.staleTime
		}
	}
	if isStale { // A stall of the whole network must not end the stream.
		time.Sleep(initialRetryDelay)
		return nil
	}
	isAwaitingBackfill := IsAbsent(err) && HasCode(err, CodeHistoryPruned)
	isTransient := (isRetryable(err) || isNodeBehindCursor(err) || isAwaitingBackfill) && !errors.Is(err, errInvalidEvent)
	if !isTransient && isOwn && (!s.canFailOver() || !isCertificateError(err)) {
		return err
	}
	if s.failureCount++; s.failureCount < c.maxAttemptCount {
		return sleepBeforeRetry(ctx, s.failureCount, err)
	}
	if isTransient {
		return fmt.Errorf("%w: %w", ErrStreamInterrupted, err)
	}
	return err
}

// probeSilentNode reports whether the own node shows within silentNodeProbeTimeout that it is current.
func (s *eventStream) probeSilentNode(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, silentNodeProbeTimeout)
	defer cancel()
	return s.client.probeOwnNode(ctx)
}

func (s *eventStream) recordProgress() { s.failureCount, s.hasRetriedOwnNode = 0, false }

// isOwnNodeBack reports whether a probe has found the own node current since a stream left it at leftAt.
func (c *Client) isOwnNodeBack(leftAt time.Time) bool {
	c.scheduleProbe(ownNodeProbeInterval)
	currentAt := c.ownNodeCurrentAt.Load()
	return currentAt != nil && currentAt.After(leftAt)
}

func isNodeBehindCursor(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == CodeNotFinal && problem.IsRetryable
}

var (
	errFailoverEnded     = errors.New("the member's own node is ready again")
	errFailoverTurnEnded = errors.New("the stream moves to the next node")
)

type operationKey struct{ debtor, id string }

type eventStream struct {
	client       *Client
	query        EventQuery // Its cursor advances.
	yield        func(Event, error) bool
	failureCount int
	// endpointIndex starts at the own node, whatever other calls have seen, since only that has the memos.
	endpointIndex int
	leftOwnNodeAt time.Time
	// ownStaleTime is the heartbeatMonitor.staleTime of the next connection.
	ownStaleTime                    time.Time
	hasConnected, hasRetriedOwnNode bool
	// tentative holds the tentative events that are neither final nor reversed.
	tentative map[operationKey]Event
	// verifiers has the progress at each unverified node, by endpoint index.
	verifiers map[int]*eventVerifier
	// turn is nil unless the stream is connected to an unverified node.
	turn *failoverTurn
	// interruptedTurnCount counts the turns since the last event that ended during a verification.
	interruptedTurnCount int
}

// deliverEvent reports whether the consumer continues.
func (s *eventStream) deliverEvent(event Event) bool {
	if key := (operationKey{event.Debtor, event.ID}); event.Event == EventTentative {
		s.tentative[key] = event
	} else if event.Event != EventExpiry || event.Position != nil {
		delete(s.tentative, key)
	}
	s.client.ledgerSize.recordOperation(&event.Operation)
	if s.interruptedTurnCount = 0; s.turn != nil {
		s.turn.pauseTimer()
		defer s.turn.resumeTimer()
	}
	return s.yield(event, nil)
}

// reverseTentativeEvents stands in for the reversals that a lost connection can no longer deliver.
// It reports whether the consumer continues.
func (s *eventStream) reverseTentativeEvents() bool {
	getPosition := func(event Event) uint64 { return *cmp.Or(event.Position, new(uint64)) }
	byDescendingPosition := func(left, right Event) int { return cmp.Compare(getPosition(right), getPosition(left)) }
	for _, event := range slices.SortedFunc(maps.Values(s.tentative), byDescendingPosition) {
		event.Event, event.Cursor, event.Status = EventReversal, s.query.Cursor, StatusPending
		event.Position, event.Time, event.Reason, event.ReasonDetail = nil, time.Time{}, "", ""
		if !s.deliverEvent(event) {
			return false
		}
	}
	return true
}

// readConnection returns nil once the consumer stops.
func (s *eventStream) readConnection(ctx context.Context, monitor *heartbeatMonitor) (err error) {
	endpointIndex := s.endpointIndex
	endpoint := s.client.endpoints[endpointIndex]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	responseTimeout := eventIdleTimeout
	if monitor.hasFailoverNodes {
		responseTimeout = min(responseTimeout, maxCheckpointSilence<<min(s.failureCount/len(s.client.endpoints), 10))
	}
	idleTimer := time.AfterFunc(responseTimeout, func() { cancel(fmt.Errorf("the node %w", errResponseTimeout)) })
	defer idleTimer.Stop()
	values := url.Values{"cursor": {s.query.Cursor}, "member": {s.query.Member}, "include_tentative": {strconv.FormatBool(s.query.IncludeTentative)}}
	var verifier *eventVerifier
	if !s.client.isTrusted(endpointIndex) {
		start, isValid := memberevent.ParseCursor(s.query.Cursor)
		if !isValid {
			return fmt.Errorf("cursor %.70q is not an event ID or a ledger position", s.query.Cursor)
		}
		verifier = cmp.Or(s.verifiers[endpointIndex], &eventVerifier{client: s.client, endpoint: endpoint})
		s.verifiers[endpointIndex] = verifier
		values = url.Values{"cursor": {strconv.FormatUint(verifier.resumeAt(start), 10)}, "member": {s.query.Member}}
	}
	response, err := s.client.openResponse(ctx, endpoint, request{path: eventsPath, query: values, protobuf: &protobufExchange{}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if idleTimer.Stop(); verifier != nil {
		verifier.member = s.client.resolveMemberName(ctx, s.query.Member)
		s.turn = s.client.startFailoverTurn(ctx, endpointIndex, s.leftOwnNodeAt, failoverTurnDuration<<min(s.interruptedTurnCount, 10), cancel)
		defer func() { err = s.finishTurn(ctx, err) }()
	}
	body := timedReader{response.Body, idleTimer, monitor}
	var readMessage messageReader
	if isProtobuf(response) {
		readMessage = newProtobufReader(body)
	} else {
		readMessage = newServerSentEventReader(body, verifier == nil)
	}
	for {
		message, err := readMessage()
		switch {
		case errors.Is(err, errInvalidEvent):
			return fmt.Errorf("after cursor %q: %w", s.query.Cursor, err)
		case errors.Is(err, io.EOF):
			err = io.ErrUnexpectedEOF
			fallthrough
		case err != nil:
			return fmt.Errorf("read events from %s: %w", endpoint.URL, cmp.Or(context.Cause(ctx), err))
		}
		if isContinued, err := s.processMessage(ctx, message, monitor, verifier); !isContinued {
			return err
		}
		if endpointIndex != 0 && s.client.isOwnNodeBack(s.leftOwnNodeAt) {
			return errFailoverEnded
		}
	}
}

// processMessage delivers the event of message and advances the cursor. verifier is nil for a trusted node.
func (s *eventStream) processMessage(ctx context.Context, message EventMessage, monitor *heartbeatMonitor, verifier *eventVerifier) (isContinued bool, err error) {
	if message.Checkpoint != nil {
		if err := monitor.recordHeartbeat(*message.Checkpoint, len(s.tentative) > 0); err != nil {
			return false, err
		}
		s.probeIfStale(ctx, monitor, *message.Checkpoint)
	}
	event, cursor := message.Event, cmp.Or(message.Cursor, s.query.Cursor)
	if verifier == nil {
		s.client.refreshTrustRoot(ctx)
	} else {
		event, cursor, err = verifier.verifyMessage(ctx, message, s.query.Cursor)
		if err != nil || (verifier.separateDebit != nil && !s.deliverEvent(*verifier.separateDebit)) {
			return false, err
		}
	}
	monitor.hasMessage, monitor.lastMessageAfter, s.hasConnected = true, monitor.readDuration, true
	if event == nil && s.query.Cursor == CursorLatest && cursor != CursorLatest {
		event = &Event{Event: EventStart, Cursor: cursor}
	}
	if event != nil && !s.deliverEvent(*event) {
		return false, nil
	}
	if event != nil || cursor != s.query.Cursor { // A heartbeat before each failure must not allow endless attempts.
		s.recordProgress()
	}
	s.query.Cursor = cursor
	return true, nil
}

// timedReader runs idleTimer and the monitor's clock only during a read, so that the consumer's time does not count as the node's.
type timedReader struct {
	body      io.Reader
	idleTimer *time.Timer
	monitor   *heartbeatMonitor
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(r.monitor.getIdleTimeout())
	defer r.idleTimer.Stop()
	startTime := time.Now()
	count, err := r.body.Read(buffer)
	r.monitor.readDuration += min(time.Since(startTime), maxCountedReadDuration)
	return count, err
}
