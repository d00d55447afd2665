package protocol

import (
	"cmp"
	"crypto/sha256"
)

// retryIDMask has the 74 bits that are random in a UUIDv7.
var retryIDMask = OperationID{6: 0x0f, 0xff, 0x3f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// DeriveRetryID returns the ID under which the unpaid operation id is sent again. Every sender derives the same
// one, so concurrent retries pay once. It keeps the time, version and variant of id.
func DeriveRetryID(id OperationID) OperationID {
	digest := sha256.Sum256(id[:])
	for index, mask := range retryIDMask {
		id[index] = id[index]&^mask | digest[index]&mask
	}
	return id
}

// MaxRetryCount is the number of retries that IsInRetryChain follows.
const MaxRetryCount = 64

// IsInRetryChain reports whether id is firstID, or the ID of one of its first MaxRetryCount retries.
func IsInRetryChain(firstID, id OperationID) bool {
	const timeSizeBytes = 6
	if [timeSizeBytes]byte(firstID[:]) != [timeSizeBytes]byte(id[:]) {
		return false
	}
	for retryCount := 0; firstID != id && retryCount < MaxRetryCount; retryCount++ {
		firstID = DeriveRetryID(firstID)
	}
	return firstID == id
}

// GetAttempt returns the operation that reports describe in place of o: the attempt that a cancellation holds, or else o.
func (o *Operation) GetAttempt() *Operation { return cmp.Or(o.DecodeCancelledAttempt(), o) }
