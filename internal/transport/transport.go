// Package transport connects members over mutually authenticated TLS 1.3 on TCP.
//
// A pair of members has at most one active connection per lane, used in both directions. Delivery is
// best effort: a message can be lost when a queue overflows or a connection fails, and two messages
// can be reordered when a connection is replaced. Far peers get the types of Config.AllowsDatagrams
// over UDP, in any order. docs/consensus.md has an overview.
//
// If both nodes dial at once, both keep the connection whose handshake the lower-indexed member completed last, and read
// the other until it has drained. A dial uses the last known addresses of a host name, so a failed nameserver delays only
// the first connection.
//
// Probes on each connection measure the round trip and the clock offset. A peer is not live while its connections are
// closed or silent, or while it reports that it is catching up. Such a peer is no relay, and no round waits for its block.
//
// An epoch that changes a member's key or address closes its connections. A removed signer's node still accepts the members
// of its last epoch, because it may be the only holder of that epoch's last certificate. A node whose identity key was
// replaced may only hand its expired attempts to its member's other nodes, under the ALPN value
// lindqvist/handoff/GENESIS_HASH.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

// Config holds the dependencies of a Transport.
type Config struct {
	Network *protocol.Network
	// Self may be absent from the current epoch: a new member starts at genesis and catches up.
	Self         protocol.MemberIndex
	IdentitySeed [32]byte
	// WrapListener, if set, replaces the listener. The lab emulates a slow machine with it.
	WrapListener  func(net.Listener) net.Listener
	ListenAddress string
	// RotatedIdentitySeeds are further identity keys. The transport presents the registered one.
	RotatedIdentitySeeds [][32]byte
	// ProtocolVersion is the highest version that the handshake advertises, and zero selects protocol.LatestVersion.
	ProtocolVersion uint32
	// OptionalMessageTypes are the types that Handle accepts besides the required ones. Any other type is ignored.
	OptionalMessageTypes []protocol.MessageType
	// AllowsDatagrams reports whether messages of a type may arrive out of order and twice. If it is nil, all peers use TCP.
	AllowsDatagrams func(messageType protocol.MessageType) bool
	// Clock supplies the time in probes, and the reference for the peers' times.
	Clock *clock.Clock
	// Dial opens a connection to peer, and nil selects TCP. ctx bounds the dial only.
	Dial func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error)
	// Handle runs concurrently for each lane and path of a peer, and owns payload. Blocking is backpressure,
	// and an error closes the connection. It must return once the context of Run has ended.
	Handle func(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error
	// NeedsHistory, unless nil, keeps the peers of a node that has executed its removal while it returns true.
	NeedsHistory func() bool
	// HandleRemoved replaces Handle for the frames of removed members. If it is nil, they cannot connect.
	HandleRemoved func(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error
	// IsReplacedKey, unless nil, reports whether a key that no peer has may open a handoff session. HandleHandoff gets its frames.
	IsReplacedKey func(key protocol.PublicKey) bool
	HandleHandoff func(messageType protocol.MessageType, payload []byte) error
	// ProofReceiver, unless nil, serves the proof sessions.
	ProofReceiver ProofReceiver
	// Registerer and Logger may be nil.
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Transport is one member's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	config       Config
	capabilities protocol.Capabilities
	timing       timing
	metrics      *metrics
	listener     net.Listener
	endpoint     *datagram.Endpoint // Nil if all peers use TCP.
	resolver     hostResolver       // Nil if Config.Dial takes host names.
	tlsConfig    *tls.Config
	identities   []identity
	startTime    time.Time
	incarnation  uint64 // Distinguishes this process from earlier ones of the same member.

	ctx        context.Context // Ends when Run stops.
	cancel     context.CancelFunc
	isRunning  atomic.Bool
	goroutines sync.WaitGroup

	membershipMutex sync.Mutex // Serializes changes of membership.
	membership      atomic.Pointer[membership]

	connectionCount atomic.Uint64 // The source of hello.sequence.
	queuedBytes     atomic.Int64  // The sum over all links.
	receiveBudget   receiveBudget
	handoffPermits  framePermits
	proofBudget     receiveBudget
	pacer           *uplink.Pacer
	deliveries      deliverySampler
}

// Listen binds the listen address. The caller must call Run, which releases it.
func Listen(config Config) (*Transport, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	var resolver hostResolver
	if config.Dial == nil {
		resolver = net.DefaultResolver
		config.Dial = func(ctx context.Context, _ protocol.MemberIndex, address string) (net.Conn, error) {
			return DialTCP(ctx, address)
		}
	}
	identities, err := newIdentities(config)
	if err != nil {
		return nil, err
	}
	listenConfig := net.ListenConfig{Control: enlargeReceiveWindow}
	listenConfig.SetMultipathTCP(false) // Peers dial plain TCP.
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers on %q: %w", config.ListenAddress, err)
	}
	if err := selectCongestionControl(listener.(*net.TCPListener)); err != nil {
		config.Logger.Warn("BBR is unavailable, so blocks are slower on lossy or idle links: load the kernel module tcp_bbr", "error", err)
	}
	if config.WrapListener != nil {
		listener = config.WrapListener(listener)
	}
	t := &Transport{
		config: config, timing: defaultTiming, listener: listener, tlsConfig: newTLSConfig(config.Network.GenesisHash), identities: identities,
		capabilities: protocol.NewCapabilities(cmp.Or(config.ProtocolVersion, protocol.LatestVersion), config.OptionalMessageTypes...),
		resolver:     resolver, startTime: time.Now(), incarnation: rand.Uint64(),
		receiveBudget: receiveBudget{limitBytes: maxIncompleteFrameBytes}, handoffPermits: newFramePermits(), pacer: uplink.NewPacer(time.Now()),
		proofBudget: receiveBudget{limitBytes: maxIncompleteProofBytes},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.membership.Store(&membership{})
	t.refreshMembership()
	t.metrics = newMetrics(config.Registerer, t)
	t.listenForDatagrams()
	return t, nil
}

// DialTCP opens the connection below TLS, as a transport without Config.Dial does.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: enlargeReceiveWindow}).DialContext(ctx, "tcp", address)
}

// Run serves connections until ctx ends. It returns nil once every connection is closed and every
// call of Config.Handle has returned.
func (t *Transport) Run(ctx context.Context) error {
	if t.isRunning.Swap(true) {
		return errors.New("the transport has already been started")
	}
	t.goroutines.Go(t.acceptConnections)
	defer t.stopTransport()
	ticker := time.NewTicker(t.timing.tickInterval)
	defer ticker.Stop()
	var previousTickAt, resumedAt time.Duration
	for ctx.Err() == nil {
		now := t.getUptime()
		if now-previousTickAt > t.timing.heartbeatInterval {
			// This process was suspended, so the silence of its peers is no evidence against them.
			resumedAt = now
		}
		previousTickAt = now
		t.maintainPeers(now, resumedAt)
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// maintainPeers starts at a random peer, so that unreachable ones cannot take every paced dial.
func (t *Transport) maintainPeers(now, resumedAt time.Duration) {
	peers := t.refreshMembership().peers
	dialBudget, firstIndex := maxWarmDialsPerTick, rand.IntN(len(peers))
	peerCount := 0
	for offset := range peers {
		if p := peers[(firstIndex+offset)%len(peers)]; p != nil {
			if p.runTimers(now, resumedAt, &dialBudget); !p.isRemoved {
				peerCount++
			}
		}
	}
	t.pacer.SetPeerCount(peerCount)
}

func (t *Transport) stopTransport() {
	t.cancel()
	t.listener.Close()
	t.membershipMutex.Lock()
	for _, p := range t.membership.Load().peers {
		if p != nil {
			p.closePeer()
		}
	}
	t.membershipMutex.Unlock()
	t.goroutines.Wait()
	if t.endpoint != nil {
		t.endpoint.Close()
	}
}

// getUptime returns the monotonic time that all timestamps of this package use.
func (t *Transport) getUptime() time.Duration { return time.Since(t.startTime) }

// Send encodes the message once and queues it for each recipient, dialing where necessary. It never
// blocks. It ignores Self, and drops and counts what exceeds a limit or has a type that the recipient
// does not handle.
func (t *Transport) Send(lane Lane, envelope protocol.Envelope) { t.SendWithSlack(lane, envelope, 0) }

// SendWithSlack is Send for a message that, on a full uplink, lets the messages of the next slack pass it.
func (t *Transport) SendWithSlack(lane Lane, envelope protocol.Envelope, slack time.Duration) {
	if len(envelope.Recipients) == 0 {
		return
	}
	frame := encodeFrame(envelope.Message)
	if sizeBytes, maxSizeBytes := len(frame)-frameHeaderSizeBytes, limits[lane].maxPayloadBytes; sizeBytes > maxSizeBytes {
		t.config.Logger.Error("dropped an oversized message", "lane", lane, "type", frame[0], "size_bytes", sizeBytes, "max_size_bytes", maxSizeBytes)
		t.metrics.countDrops(lane, dropOversized, len(envelope.Recipients))
		return
	}
	t.metrics.sentPayloadBytes.WithLabelValues(strconv.Itoa(int(frame[0]))).Add(float64(len(frame) * len(envelope.Recipients)))
	members, outgoing := t.refreshMembership(), outgoingFrame{queuedFrame: queuedFrame{frame, t.getUptime(), slack}, lane: lane}
	for _, recipient := range envelope.Recipients {
		if p := members.findPeer(recipient); p != nil {
			p.sendFrame(&outgoing)
		} else if recipient != t.config.Self {
			t.metrics.countDrops(lane, dropUnknownPeer, 1)
		}
	}
}
