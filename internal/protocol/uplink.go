package protocol

import "time"

// Uplink describes the link that all of a node's connections share.
type Uplink struct {
	// BytesPerSecond is zero if the link has not been full recently.
	BytesPerSecond int
	// Lateness is the time by which the link's backlog delays the messages that are due.
	Lateness time.Duration
}

// UplinkView is implemented by a PeerView that measures the uplink.
type UplinkView interface {
	GetUplink() Uplink
}

// GetUplink returns the zero value unless peers is an UplinkView.
func GetUplink(peers PeerView) Uplink {
	if view, isMeasured := peers.(UplinkView); isMeasured {
		return view.GetUplink()
	}
	return Uplink{}
}

// GetUploadTime returns how long sizeBytes occupy the link, or zero if its rate is unknown.
func (u Uplink) GetUploadTime(sizeBytes int) time.Duration {
	if u.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(sizeBytes) / float64(u.BytesPerSecond) * float64(time.Second))
}

// GetBroadcastTime returns how long a producer with this link takes to upload a block of sizeBytes, as shards for five regions.
func (u Uplink) GetBroadcastTime(sizeBytes int) time.Duration {
	const copyCount = 8
	return u.GetUploadTime(copyCount * sizeBytes)
}
