package protocol

import (
	"encoding/binary"

	"github.com/google/uuid"
)

// An ID is dated if it is a UUID of version 7 with a time before the year 2100. From protocol version 4 on, it cannot
// execute long before that time, so a node that lacks older IDs can still tell that it is unused.
const (
	datedUUIDVersion = 7
	datedEndUnixMs   = 4102444800000
)

// NewDatedID returns a random ID that is dated with the current time.
func NewDatedID() OperationID { return uuid.Must(uuid.NewV7()) }

// GetIDTimeMs returns the Unix time of a dated ID.
func GetIDTimeMs(id OperationID) (timeMs int64, isDated bool) {
	timeMs = int64(binary.BigEndian.Uint64(id[:]) >> 16)
	return timeMs, id.Version() == datedUUIDVersion && id.Variant() == uuid.RFC4122 && timeMs < datedEndUnixMs
}

// SetIDTime returns id as a dated ID with the Unix time timeMs.
func SetIDTime(id OperationID, timeMs int64) OperationID {
	binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16|datedUUIDVersion<<12|uint64(binary.BigEndian.Uint16(id[6:])&0x0fff))
	id[8] = id[8]&0x3f | 0x80
	return id
}

// GetMarkerBase returns one key for both k and k.ToggleExpiryMarker(): the one whose UUID version is below 8.
func (k OperationKey) GetMarkerBase() OperationKey {
	if k.ID.Version() >= 8 {
		return k.ToggleExpiryMarker()
	}
	return k
}

// GetTimeMs returns the Unix time of the key's ID, or 0 if that is not dated.
func (k OperationKey) GetTimeMs() int64 {
	if timeMs, isDated := GetIDTimeMs(k.ID); isDated {
		return timeMs
	}
	return 0
}
