package protocol

import "time"

// PeerView tells protocol logic what the transport has measured. It affects speed, never safety.
type PeerView interface {
	// GetRoundTripTime returns the smoothed round trip to member, and false if member has no
	// connection that responded recently.
	GetRoundTripTime(member MemberIndex) (time.Duration, bool)
}
