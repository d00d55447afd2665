package httpserver

import (
	"bufio"
	"cmp"
	"container/list"
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/descriptorlimit"
	"github.com/lindqvist-cooperative/ledger/internal/platform/pacedsocket"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// MaxConnectionCount bounds the memory of connections, each of which takes up to about 50 KB.
const MaxConnectionCount = 8192

const (
	// shortWriteSizeBytes is half of the HTTP/2 server's write buffer.
	shortWriteSizeBytes = 2 << 10
	// minMultiplexedRequestCount is the number of requests on a connection from which one commit resolves several.
	minMultiplexedRequestCount = 32
	// maxActiveAnonymousCount bounds the HTTP/2 connections that have open streams and never presented a token.
	maxActiveAnonymousCount = 128
	// authenticationTimeout is how long the oldest of those has to reach its handler while another connection waits.
	authenticationTimeout = 2 * time.Second
)

// GetConnectionLimit returns the number of connections that the file descriptors allow beside peerCount peers.
func GetConnectionLimit(peerCount int) int {
	return min(descriptorlimit.GetLimit().GetAPIShare(peerCount), MaxConnectionCount)
}

// ConnectionTable bounds the open connections. A new one always gets in, because it evicts one that
// has no authenticated request in progress, and an eighth of the limit is kept from such requests.
type ConnectionTable struct {
	limit     int
	evictions prometheus.Counter
	// activeRemovals wakes one waiting connection for each that leaves activeAnonymous.
	activeRemovals chan struct{}
	// unhandledStreamCount is the total of every streamCounter.
	unhandledStreamCount atomic.Int64

	mutex sync.Mutex
	// Each open connection is in one list, oldest first. Those in anonymous never presented the token.
	anonymous, idle, busy list.List
	// activeAnonymous is the part of anonymous that has open HTTP/2 streams, oldest first.
	activeAnonymous                      list.List
	busyShares                           TokenShares
	anonymousWrites, authenticatedWrites writeQueue
}

func newConnectionTable(metrics promauto.Factory, limit int) *ConnectionTable {
	t := &ConnectionTable{limit: limit, busyShares: TokenShares{}, evictions: metrics.NewCounter(prometheus.CounterOpts{
		Name: "lindqvist_api_evicted_connections_total", Help: "Connections that were closed at a limit: idle or unauthenticated ones, and those with unread responses."})}
	t.activeRemovals = make(chan struct{}, maxActiveAnonymousCount)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_connections", Help: "Open API connections."}, func() float64 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return float64(t.countConnectionsLocked())
	})
	return t
}

func (t *ConnectionTable) countConnectionsLocked() int {
	return t.anonymous.Len() + t.idle.Len() + t.busy.Len()
}

// CanWait reports whether enough connections are free for another request to wait for finality.
func (t *ConnectionTable) CanWait() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.busy.Len() <= t.limit*3/4
}

// AddConnection returns the connection that the caller must close to stay within the limit, or nil.
func (t *ConnectionTable) AddConnection(added *Connection) (evicted *Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.countConnectionsLocked() >= t.limit {
		oldest := t.anonymous.Front()
		if t.anonymous.Len() <= t.limit/8 { // New connections need time for their first request.
			oldest = cmp.Or(t.idle.Front(), oldest)
		}
		evicted = oldest.Value.(*Connection)
		evicted.evictLocked()
	}
	added.table = t
	added.list, added.element = &t.anonymous, t.anonymous.PushBack(added)
	return evicted
}

// limitedListener enters its connections in table.
type limitedListener struct {
	*net.TCPListener
	table  *ConnectionTable
	poller *pacedsocket.Poller
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		adopted, err := l.poller.AdoptSocket(socket)
		if err == nil {
			return l.newConnection(adopted), nil
		}
		slog.Warn("failed to accept an API connection", "error", err) // A returned error would end the server.
	}
}

func (l limitedListener) newConnection(adopted socket) *Connection {
	accepted := &Connection{socket: adopted, reader: bufio.NewReader(adopted)}
	evicted := l.table.AddConnection(accepted)
	if evicted != nil {
		evicted.Close()
	}
	return accepted
}

type socket interface {
	net.Conn
	// CloseWrite lets net/http deliver an error response before it closes a connection with an unread body.
	CloseWrite() error
	SetPaced(isPaced bool)
}

// Connection is an accepted socket with its entry in a ConnectionTable.
type Connection struct {
	socket
	// reader spares the cleartext HTTP/2 server two system calls per frame.
	reader *bufio.Reader
	table  *ConnectionTable

	// Guarded by table.mutex:
	list              *list.List // Nil once the connection is closed.
	element           *list.Element
	requestCount      int           // Authenticated requests in progress.
	activeElement     *list.Element // In table.activeAnonymous, or nil.
	activeSince       time.Time
	busyToken         *tokenstore.Token // The token whose share the connection takes while it is busy.
	hasPresentedToken bool
	cancelHandshake   context.CancelFunc // Nil without TLS.
	cancelWait        context.CancelFunc // Nil until the first waitForActiveSlotLocked.
}

func (c *Connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// Write yields after a short write of a multiplexed connection. net/http flushes whenever no frame is queued, so the
// yield lets the responses of one commit share a system call. A backlog makes the writes long, and ends the yields.
func (c *Connection) Write(buffer []byte) (int, error) {
	sizeBytes, err := c.socket.Write(buffer)
	if len(buffer) < shortWriteSizeBytes && c.countRequests() >= minMultiplexedRequestCount {
		runtime.Gosched()
	}
	return sizeBytes, err
}

func (c *Connection) countRequests() int {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.requestCount
}

// Close also removes c from its table, and ends its handshake and its wait.
func (c *Connection) Close() error {
	c.table.mutex.Lock()
	c.moveToListLocked(nil)
	if c.cancelHandshake != nil {
		c.cancelHandshake()
	}
	if c.cancelWait != nil {
		c.cancelWait()
	}
	c.table.mutex.Unlock()
	return c.socket.Close()
}

// evictLocked reports whether c was open. If so, the caller must close it.
func (c *Connection) evictLocked() bool {
	if c.list == nil {
		return false
	}
	c.moveToListLocked(nil)
	c.table.evictions.Inc()
	return true
}

func (c *Connection) clearActiveLocked() {
	if c.activeElement != nil {
		c.table.activeAnonymous.Remove(c.activeElement)
		c.activeElement = nil
		select {
		case c.table.activeRemovals <- struct{}{}:
		default:
		}
	}
}

// waitForActiveSlotLocked waits while activeAnonymous is full, until its now oldest connection has had authenticationTimeout
// or c is closed. It releases the mutex meanwhile. The caller is the goroutine that would open the streams of c.
func (c *Connection) waitForActiveSlotLocked() {
	t := c.table
	oldest := t.activeAnonymous.Front().Value.(*Connection)
	ctx, cancel := context.WithDeadline(context.Background(), oldest.activeSince.Add(authenticationTimeout))
	defer cancel()
	c.cancelWait = cancel
	for t.activeAnonymous.Len() == maxActiveAnonymousCount && ctx.Err() == nil {
		t.mutex.Unlock()
		select {
		case <-t.activeRemovals:
		case <-ctx.Done():
		}
		t.mutex.Lock()
	}
}

// setActive records whether c has open HTTP/2 streams. It returns the connection that the caller must close, or nil.
func (c *Connection) setActive(isActive bool) (evicted *Connection) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.clearActiveLocked()
	if isActive && c.list == &t.anonymous && t.activeAnonymous.Len() == maxActiveAnonymousCount {
		c.waitForActiveSlotLocked()
	}
	if !isActive || c.list != &t.anonymous {
		return nil
	}
	if t.activeAnonymous.Len() == maxActiveAnonymousCount {
		evicted = t.activeAnonymous.Front().Value.(*Connection)
		evicted.evictLocked()
	}
	c.activeElement, c.activeSince = t.activeAnonymous.PushBack(c), time.Now()
	return evicted
}

// handleConnectionState is http.Server.ConnState.
func handleConnectionState(accepted net.Conn, state http.ConnState) {
	if state != http.StateActive && state != http.StateIdle {
		return
	}
	if changed := accepted.(*session); changed.streams.isHTTP2.Load() {
		if state == http.StateIdle {
			changed.streams.releaseStreams(maxHTTP2StreamCount, false)
		}
		if evicted := changed.connection.setActive(state == http.StateActive); evicted != nil {
			evicted.Close()
		}
	} else if state == http.StateIdle {
		changed.headerLines.beginHeader()
	}
}

// moveToListLocked ignores a closed connection. A nil destination marks c as closed.
func (c *Connection) moveToListLocked(destination *list.List) {
	if c.list == nil || c.list == destination {
		return
	}
	c.clearActiveLocked()
	c.list.Remove(c.element)
	c.list = destination
	if destination != nil {
		c.element = destination.PushBack(c)
	}
}

// BeginRequest exempts c from eviction until EndRequest, or refuses the request. A nil token has no share.
func (c *Connection) BeginRequest(token *tokenstore.Token) error {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.hasPresentedToken = true
	if c.requestCount == 0 {
		maxBusyCount := t.limit * 7 / 8
		if t.busy.Len() >= maxBusyCount {
			return NewRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%d connections have requests in progress; use HTTP/2 or bulk requests", t.busy.Len())
		}
		if err := t.busyShares.AcquireShare(token, t.busy.Len(), maxBusyCount, true, "connections with requests in progress"); err != nil {
			return err
		}
		c.busyToken = token
	}
	c.requestCount++
	c.moveToListLocked(&t.busy)
	return nil
}

// EndRequest ends a request that BeginRequest has admitted.
func (c *Connection) EndRequest() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.requestCount--
	if c.requestCount == 0 {
		c.table.busyShares.ReleaseShare(c.busyToken)
		c.moveToListLocked(&c.table.idle)
	}
}

type (
	connectionKey struct{}
	sessionKey    struct{}
)

// addConnectionToContext is http.Server.ConnContext.
func addConnectionToContext(ctx context.Context, accepted net.Conn) context.Context {
	added := accepted.(*session)
	return context.WithValue(context.WithValue(ctx, sessionKey{}, added), connectionKey{}, added.connection)
}
