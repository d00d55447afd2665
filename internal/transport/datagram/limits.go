package datagram

import "time"

// MaxMessageSizeBytes is the largest payload.
const MaxMessageSizeBytes = 17 << 20

// The limits of a sender. Above those of its queues, SendMessage returns ErrQueueFull.
const (
	maxSessionQueuedBytes = 32 << 20
	// Above maxTotalQueuedBytes, only a session with less than reservedQueuedBytes takes a message.
	maxTotalQueuedBytes = 256 << 20
	reservedQueuedBytes = 1 << 20
	// maxOpenMessageCount keeps the IDs of a session's unacknowledged messages within the receiver's replayWindow.
	maxOpenMessageCount = windowSize
	// urgentReserveCount messages are left to urgent ones, to which the limits in bytes do not apply.
	urgentReserveCount = 1024
	// A path fails if a message needs more than maxRetransmissionFactor times its symbols again. A peer
	// that reports false losses thus cannot occupy the uplink.
	maxRetransmissionFactor = 3
	// messageTimeout drops a message that is still unacknowledged.
	messageTimeout = 10 * time.Second
)

// The limits of a receiver.
const (
	// maxPacketsPerSecond exceeds what a sender's highest rate yields. Further packets of a session are dropped before decryption.
	maxPacketsPerSecond = 50_000
	maxPacketBurstCount = 10_000
	// An acknowledgment counts as ackPacketCount packets, because it can cause a scan of all packets in flight.
	ackPacketCount = 50
	// maxSessionReassemblyBytes bounds the symbols of a session's incomplete messages. Further symbols stay unacknowledged.
	maxSessionReassemblyBytes = 48 << 20
	// maxTotalReassemblyBytes bounds those of all sessions. Its second half is only for sessions within an equal share of that half.
	// No message is evicted, because its sender does not repeat the acknowledged symbols.
	maxTotalReassemblyBytes = 256 << 20
	// The overheads are charged per symbol and per message, so that the limits bound tiny ones too.
	symbolOverheadBytes  = 128
	messageOverheadBytes = 512
	// With backlogThresholdBytes of one class waiting for its handler, a session asks its peer to pause. With
	// maxBacklogBytes, which leaves room for a full window, further symbols stay unacknowledged.
	backlogThresholdBytes = 4 << 20
	maxBacklogBytes       = backlogThresholdBytes + maxWindowBytes
)
