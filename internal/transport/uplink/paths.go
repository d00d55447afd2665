package uplink

import "time"

const (
	// sampleLifetime covers the upload of one block.
	sampleLifetime = time.Second
	// A queue must show on the paths to more than a third of the peers, within these bounds. In a large network, one block
	// goes to only some of them.
	minQueuedPathCount = 3
	maxQueuedPathCount = 34
)

// pathSamples tells a queue on the uplink, which all paths share, from slow or Byzantine peers.
type pathSamples struct {
	peerCount int
	// expiries is by Delivery.Peer.
	expiries map[int]pathExpiry
}

// pathExpiry holds until when a path counts as measured, and as queued.
type pathExpiry struct{ measuredUntil, queuedUntil time.Duration }

func (p *pathSamples) recordSample(sentAt time.Duration, peer int, isQueued bool) {
	expiry := p.expiries[peer]
	if expiry.measuredUntil = sentAt + sampleLifetime; isQueued {
		expiry.queuedUntil = expiry.measuredUntil
	}
	p.expiries[peer] = expiry
}

// sharesQueue reports whether enough paths, and most of the measured ones, showed a queue around instant.
func (p *pathSamples) sharesQueue(instant time.Duration) bool {
	var measuredCount, queuedCount int
	for _, expiry := range p.expiries {
		if instant < expiry.measuredUntil {
			measuredCount++
		}
		if instant < expiry.queuedUntil {
			queuedCount++
		}
	}
	return 2*queuedCount > measuredCount && queuedCount >= min(max(p.peerCount/3+1, minQueuedPathCount), maxQueuedPathCount)
}
