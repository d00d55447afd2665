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

// JitterView is implemented by a PeerView that measures how its delays vary.
type JitterView interface {
	// GetJitter returns how much longer than half of the round trip a slow message to member takes.
	GetJitter(member MemberIndex) time.Duration
}

// GetJitter returns 0 unless peers is a JitterView.
func GetJitter(peers PeerView, member MemberIndex) time.Duration {
	if view, isMeasured := peers.(JitterView); isMeasured {
		return view.GetJitter(member)
	}
	return 0
}

// CapabilityView is implemented by a PeerView that knows which messages its peers handle.
type CapabilityView interface {
	// GetCapabilities returns false for a member that has not connected yet.
	GetCapabilities(member MemberIndex) (Capabilities, bool)
}

// GetCapabilities returns false unless peers is a CapabilityView that knows those of member.
func GetCapabilities(peers PeerView, member MemberIndex) (Capabilities, bool) {
	if view, isKnown := peers.(CapabilityView); isKnown {
		return view.GetCapabilities(member)
	}
	return Capabilities{}, false
}
