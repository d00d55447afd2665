package transport

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Lane is a traffic class. Each has its own connection, so bulk data never delays a vote.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // Votes, certificates and requests.
	LaneBlock               // Batches, shards and live blocks.
	LaneHistory             // Catch-up and snapshots.
	laneCount
)

func (l Lane) String() string { return [laneCount]string{"control", "block", "history"}[l] }

// laneLimits bounds one link. A queued message that exceeds a limit is dropped and counted; a
// received frame that does closes its connection.
type laneLimits struct {
	maxPayloadBytes int
	maxQueuedBytes  int
	maxQueueAge     time.Duration
}

var limits = [laneCount]laneLimits{
	LaneControl: {maxPayloadBytes: 4 << 20, maxQueuedBytes: 8 << 20, maxQueueAge: 5 * time.Second},
	LaneBlock:   {maxPayloadBytes: protocol.MaxMessageSizeBytes, maxQueuedBytes: 32 << 20, maxQueueAge: 10 * time.Second},
	LaneHistory: {maxPayloadBytes: protocol.MaxMessageSizeBytes, maxQueuedBytes: 32 << 20, maxQueueAge: 30 * time.Second},
}

const (
	// Above maxTotalQueuedBytes, only a link with less than reservedQueueBytes takes a message, so
	// that slow peers can neither exhaust memory nor block the others.
	maxTotalQueuedBytes = 256 << 20
	reservedQueueBytes  = 64 << 10
	// maxIncompleteFrameBytes bounds the buffers of all large frames that are still arriving. On
	// overflow, the connection with the oldest such frame is closed.
	maxIncompleteFrameBytes = 256 << 20
	// maxHandledFrameCount bounds the frames that are being read or handled: of one peer's lane on TCP, again on datagrams, and of all handoff
	// sessions. It does not depend on the number of connections. A lane's active and superseded connections need one each.
	maxHandledFrameCount = 2
	// These bound the inbound connections before and after their ClientHello; see handshakeSet.
	maxInboundHandshakeCount      = 512
	maxStartedHandshakeCount      = 2048
	maxInboundHandshakesPerSecond = 500
	// maxWarmDialsPerTick paces the dials for which no message is waiting.
	maxWarmDialsPerTick = 128
)

// timing holds the intervals and timeouts, which tests shorten.
type timing struct {
	tickInterval time.Duration
	// probeInterval is the minimum time between probes that accompany data.
	probeInterval time.Duration
	// heartbeatInterval is the time without a write after which a probe is sent alone.
	heartbeatInterval time.Duration
	// livenessTimeout is the silence after which a peer is reported as not live.
	livenessTimeout time.Duration
	// replyTimeout closes a connection with an unacknowledged write, because a new connection recovers
	// from a partition sooner than TCP's exponential backoff does.
	replyTimeout time.Duration
	// datagramReplyTimeout replaces replyTimeout if the peer's datagram session was active within it. It lets TCP repair several
	// losses in a row, keeps the session through a short outage, and still ends a connection that a firewall has forgotten.
	datagramReplyTimeout time.Duration
	// addressRetryInterval is how long a blocked datagram session probes one address of its peer.
	addressRetryInterval time.Duration
	// connectTimeout ends a dial before the kernel's SYN retransmission backs off.
	connectTimeout time.Duration
	// resolveTimeout lets the resolver try every nameserver after silent ones.
	resolveTimeout   time.Duration
	handshakeTimeout time.Duration
	redialInterval   time.Duration
	// rejectedRedialInterval follows a failed authentication, which costs both sides CPU.
	rejectedRedialInterval time.Duration
	// writeTimeout closes a connection whose peer responds but does not read.
	writeTimeout time.Duration
	// idleTimeout closes a connection that is not kept warm and carries no messages.
	idleTimeout time.Duration
}

var defaultTiming = timing{
	tickInterval:           200 * time.Millisecond,
	probeInterval:          time.Second,
	heartbeatInterval:      1500 * time.Millisecond,
	livenessTimeout:        3500 * time.Millisecond,
	replyTimeout:           4500 * time.Millisecond,
	datagramReplyTimeout:   9 * time.Second,
	addressRetryInterval:   4 * time.Second,
	connectTimeout:         2 * time.Second,
	resolveTimeout:         30 * time.Second,
	handshakeTimeout:       10 * time.Second,
	redialInterval:         time.Second,
	rejectedRedialInterval: 5 * time.Second,
	writeTimeout:           30 * time.Second,
	idleTimeout:            time.Minute,
}
