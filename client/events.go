package client

import (
	"bufio"
	"bytes"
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

	"github.com/go-json-experiment/json"
	fastjson "github.com/goccy/go-json/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
)

const (
	// CursorLatest starts an event stream at the node's current checkpoint, with an EventStart.
	CursorLatest = "latest"
	// eventIdleTimeout is several heartbeat intervals of the node.
	eventIdleTimeout = 20 * time.Second
	// minStableDuration is how long a connection without progress must deliver heartbeats to count as a success.
	minStableDuration = 1500 * time.Millisecond
	// failoverTurnDuration is how long a stream waits for one of several unverified nodes, whose heartbeats
	// do not prove that it withholds no event.
	failoverTurnDuration = 6 * time.Second
	// maxEventSizeBytes is several times the largest event, which has the party data of a compressed memo.
	maxEventSizeBytes = 4 << 20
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
		stream := eventStream{client: c, query: query, yield: yield, tentative: map[operationKey]Event{}}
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
	case isOwn && monitor.hasMessage && !isStale && !errors.Is(err, errResponseTimeout) && !s.hasRetriedOwnNode:
		// One broken connection does not show that the member has no node, and only its nodes have the memos.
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

func (s *eventStream) recordProgress() { s.failureCount, s.hasRetriedOwnNode = 0, false }

// isOwnNodeBack reports whether a probe has found the own node current since the stream left it.
func (s *eventStream) isOwnNodeBack() bool {
	s.client.scheduleProbe(ownNodeProbeInterval)
	currentAt := s.client.ownNodeCurrentAt.Load()
	return currentAt != nil && currentAt.After(s.leftOwnNodeAt)
}

// findResponsiveSuccessor returns a channel that gets the index of the first failover node after currentIndex
// that follows the ledger. It probes them until one does or ctx ends.
func (c *Client) findResponsiveSuccessor(ctx context.Context, currentIndex int) <-chan int {
	successor, failoverCount := make(chan int, 1), len(c.endpoints)-1
	go func() {
		for ticks := time.Tick(ownNodeProbeInterval); failoverCount > 1 && ctx.Err() == nil; <-ticks {
			for offset := range failoverCount - 1 {
				index := (currentIndex+offset)%failoverCount + 1
				if _, err := c.fetchOnce(ctx, c.endpoints[index], request{path: "/readyz"}, failoverResponseTimeout); isCurrentProbe(err) {
					successor <- index
					return
				}
			}
		}
	}()
	return successor
}

func isNodeBehindCursor(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == CodeNotFinal && problem.IsRetryable
}

var (
	errFailoverEnded     = errors.New("the member's own node is ready again")
	errFailoverTurnEnded = errors.New("the stream moves to the next failover node")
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
}

// deliverEvent reports whether the consumer continues.
func (s *eventStream) deliverEvent(event Event) bool {
	if key := (operationKey{event.Debtor, event.ID}); event.Event == EventTentative {
		s.tentative[key] = event
	} else if event.Event != EventExpiry || event.Position != nil {
		delete(s.tentative, key)
	}
	s.client.ledgerSize.recordOperation(&event.Operation)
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
func (s *eventStream) readConnection(ctx context.Context, monitor *heartbeatMonitor) error {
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
		verifier = &eventVerifier{client: s.client, endpoint: endpoint, member: s.query.Member, cursor: start}
		values = url.Values{"cursor": {strconv.FormatUint(start.Position, 10)}, "member": {s.query.Member}}
	}
	response, err := s.client.openResponse(ctx, endpoint, request{path: eventsPath, query: values})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if idleTimer.Stop(); verifier != nil {
		verifier.member = s.client.resolveMemberName(ctx, s.query.Member)
	}
	var event *Event
	var decoded Event
	var successor <-chan int
	cursor := s.query.Cursor
	scanner := bufio.NewScanner(timedReader{response.Body, idleTimer, monitor})
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), maxEventSizeBytes)
	// The end of a broken connection is no line.
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	for scanner.Scan() {
		switch field, value, _ := bytes.Cut(scanner.Bytes(), []byte(": ")); {
		case string(field) == "id":
			cursor = string(value)
		case string(field) == "checkpoint":
			heartbeat, err := decodeJSON[Heartbeat](value)
			if err != nil {
				return fmt.Errorf("%w after cursor %q: %w", errInvalidEvent, s.query.Cursor, err)
			}
			if err := monitor.recordHeartbeat(heartbeat, len(s.tentative) > 0); err != nil {
				return err
			}
		case string(field) == "data":
			event, decoded = &decoded, Event{}
			if err := decodeEvent(value, event, verifier == nil); err != nil {
				return fmt.Errorf("%w after cursor %q: %w", errInvalidEvent, s.query.Cursor, err)
			}
		case len(scanner.Bytes()) == 0: // Only a complete message advances the cursor.
			if verifier == nil {
				s.client.refreshTrustRoot(ctx)
			} else {
				event, cursor, err = verifier.verifyMessage(ctx, event, s.query.Cursor)
				if err != nil {
					return err
				}
				if verifier.separateDebit != nil && !s.deliverEvent(*verifier.separateDebit) {
					return nil
				}
			}
			monitor.hasMessage, monitor.lastMessageAfter, s.hasConnected = true, monitor.readDuration, true
			if event == nil && s.query.Cursor == CursorLatest && cursor != CursorLatest {
				event = &Event{Event: EventStart, Cursor: cursor}
			}
			if event != nil && !s.deliverEvent(*event) {
				return nil
			}
			if event != nil || cursor != s.query.Cursor { // A heartbeat before each failure must not allow endless attempts.
				s.recordProgress()
			}
			event, s.query.Cursor = nil, cursor
			if endpointIndex != 0 && s.isOwnNodeBack() {
				return errFailoverEnded
			}
			if verifier != nil && monitor.readDuration >= failoverTurnDuration {
				if successor == nil {
					successor = s.client.findResponsiveSuccessor(ctx, endpointIndex)
				}
				if len(successor) > 0 {
					s.endpointIndex = <-successor
					return errFailoverTurnEnded
				}
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%w after cursor %q: a line exceeds %d bytes", errInvalidEvent, s.query.Cursor, maxEventSizeBytes)
	}
	return fmt.Errorf("read events from %s: %w", endpoint.URL, cmp.Or(context.Cause(ctx), scanner.Err(), io.ErrUnexpectedEOF))
}

// decodeEvent keeps the data of other members' nodes from the faster decoder, which uses package unsafe.
func decodeEvent(data []byte, event *Event, isTrusted bool) error {
	if isTrusted {
		return fastjson.Unmarshal(data, event)
	}
	return json.Unmarshal(data, event)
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
	r.monitor.readDuration += time.Since(startTime)
	return count, err
}
