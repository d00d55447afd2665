// Package protocol defines what every node must agree on: identifiers, operations, batches, blocks,
// votes, certificates, their encodings and signatures, the genesis file and the producer schedule.
//
// Decoded values alias the buffer that they came from and are immutable, so goroutines share them
// without copies or locks.
package protocol

// Limits of the encoding. The limits that governance can change are in Parameters.
const (
	MaxMemberCount          = 4096
	MaxParentCount          = 256
	MaxAccountNameBytes     = 64
	MaxMemoPlaintextBytes   = 2048
	MaxMemoBytes            = MaxMemoPlaintextBytes + 192 // Includes the encryption envelope.
	MaxPayloadBytes         = 256 << 10
	MaxBatchOperationCount  = 2000
	MaxBatchSizeBytes       = 512 << 10
	MaxBodySizeBytes        = 16 << 20
	MaxMessageSizeBytes     = MaxBodySizeBytes + 64<<10
	maxHeaderOperationCount = 1 << 20
)
