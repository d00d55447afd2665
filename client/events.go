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
	// CursorLatest starts an event stream at the node's current checkpoint.
	CursorLatest = "latest"
	// eventIdleTimeout is several heartbeat intervals of the node.
	eventIdleTimeout = 20 * time.Second
)

// EventQuery selects an event stream.
type EventQuery struct {
	// Cursor is that of the last event processed, or CursorLatest. Empty starts at position 0.
	Cursor string
	// Member defaults to the member of the client's own node. Setting it allows failover; other
	// members' nodes know neither its memos nor its expiries, and cannot prove tentative events.
	Member string
	// IncludeTentative adds tentative events. Each is followed by its operation's final event or by a
	// reversal. A lost connection reverses all of them, and the next announces those that still hold.
	IncludeTentative bool
}

// StreamEvents yields events without gaps, and reconnects from the last cursor. It ends with an
// error when ctx ends, a problem is not retryable, or MaxAttemptCount connections fail in a row.
func (c *Client) StreamEvents(ctx context.Context, query EventQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		stream := eventStream{client: c, query: query, yield: yield, tentative: map[operationKey]Event{}}
		for {
			// Nothing proves which position is the latest.
			allowsFailover := query.Member != "" && (stream.query.Cursor != CursorLatest || c.trustsFailoverNodes)
			endpointIndex := c.selectEndpoint(allowsFailover)
			err := stream.readConnection(ctx, endpointIndex, &heartbeatMonitor{hasFailoverNodes: allowsFailover && len(c.endpoints) > 1})
			if err == nil || !stream.reverseTentativeEvents() {
				return
			}
			if errors.Is(err, errFailoverEnded) {
				continue
			}
			if !c.isTrusted(endpointIndex) {
				err = filterFailoverError(c.endpoints[endpointIndex], err)
			}
			if allowsFailover && ctx.Err() == nil {
				c.advanceEndpoint(endpointIndex)
			}
			if errors.Is(err, errStaleNode) { // A stall of the whole network must not end the stream.
				time.Sleep(initialRetryDelay)
				continue
			}
			if stream.failureCount++; (isRetryable(err) || isNodeBehindCursor(err)) && stream.failureCount < c.maxAttemptCount {
				err = sleepBeforeRetry(ctx, stream.failureCount, err)
			}
			if err != nil {
				yield(Event{}, err)
				return
			}
		}
	}
}

func isNodeBehindCursor(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == CodeNotFinal && problem.IsRetryable
}

var errFailoverEnded = errors.New("the member's own node is ready again")

type operationKey struct{ debtor, id string }

type eventStream struct {
	client       *Client
	query        EventQuery // Its cursor advances.
	yield        func(Event, error) bool
	failureCount int
	// tentative holds the tentative events that are neither final nor reversed.
	tentative map[operationKey]Event
}

// deliverEvent reports whether the consumer continues.
func (s *eventStream) deliverEvent(event Event) bool {
	if key := (operationKey{event.Debtor, event.ID}); event.Event == EventTentative {
		s.tentative[key] = event
	} else if event.Event != EventExpiry {
		delete(s.tentative, key)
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
func (s *eventStream) readConnection(ctx context.Context, endpointIndex int, monitor *heartbeatMonitor) error {
	endpoint := s.client.endpoints[endpointIndex]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(eventIdleTimeout, cancel)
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
	response, err := s.client.openResponse(ctx, endpoint, request{path: "/v1/events", query: values})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var event *Event
	var decoded Event
	cursor := s.query.Cursor
	scanner := bufio.NewScanner(timedReader{response.Body, idleTimer, monitor})
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), bufio.MaxScanTokenSize)
	for scanner.Scan() {
		switch field, value, _ := bytes.Cut(scanner.Bytes(), []byte(": ")); {
		case string(field) == "id":
			cursor = string(value)
		case string(field) == "checkpoint":
			heartbeat, err := decodeJSON[Heartbeat](value)
			if err == nil {
				err = monitor.recordHeartbeat(heartbeat, time.Now())
			}
			if err != nil {
				return err
			}
		case string(field) == "data":
			event, decoded = &decoded, Event{}
			if err := decodeEvent(value, event, verifier == nil); err != nil {
				return fmt.Errorf("decode the event after cursor %q: %w", s.query.Cursor, err)
			}
		case len(scanner.Bytes()) == 0: // Only a complete message advances the cursor.
			if verifier == nil {
				s.client.refreshTrustRoot(ctx)
			} else {
				event, cursor, err = verifier.verifyMessage(ctx, event, s.query.Cursor)
				if err != nil {
					return err
				}
			}
			if event != nil && !s.deliverEvent(*event) {
				return nil
			}
			if verifier == nil || event != nil { // A heartbeat before each false event must not allow endless attempts.
				s.failureCount = 0
			}
			event, s.query.Cursor = nil, cursor
			if endpointIndex != 0 && s.client.selectEndpoint(true) == 0 {
				return errFailoverEnded
			}
		}
	}
	return fmt.Errorf("read events from %s: %w", endpoint.URL, cmp.Or(scanner.Err(), io.ErrUnexpectedEOF))
}

// decodeEvent keeps the data of other members' nodes from the faster decoder, which uses package unsafe.
func decodeEvent(data []byte, event *Event, isTrusted bool) error {
	if isTrusted {
		return fastjson.Unmarshal(data, event)
	}
	return json.Unmarshal(data, event)
}

// timedReader runs idleTimer only during a read, so that the consumer's time does not count as the node's.
type timedReader struct {
	body      io.Reader
	idleTimer *time.Timer
	monitor   *heartbeatMonitor
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(r.monitor.getIdleTimeout())
	defer r.idleTimer.Stop()
	return r.body.Read(buffer)
}
