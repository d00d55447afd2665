package protocol

import "time"

// PeerView tells protocol logic what the transport has measured. It affects speed, never safety.
type PeerView interface {
	// GetRoundTripTime returns the smoothed round trip to member, and false if member has no
	// connection that responded recently.
	GetRoundTripTime(member MemberIndex) (time.Duration, bool)
}

// SendWindowView is implemented by a PeerView whose connections have a slow start.
type SendWindowView interface {
	// GetSendWindow returns the bytes that the connection for batches to member carries in its next round trip, or 0 if unknown.
	GetSendWindow(member MemberIndex) int
}
