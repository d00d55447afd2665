package packetnet

import (
	"math"
	"math/rand/v2"
	"time"
)

// burstProcess is a Gilbert-Elliott process in continuous time, so a burst's duration does not depend on the packet rate.
type burstProcess struct {
	isBad     bool
	sampledAt time.Duration
}

// sampleState reports whether the process is in the bad state at now. badShare is the stationary probability of that state.
func (p *burstProcess) sampleState(now time.Duration, badShare float64, meanBadDuration time.Duration, random *rand.Rand) bool {
	if now > p.sampledAt {
		correlation := math.Exp(-float64(now-p.sampledAt) / (float64(meanBadDuration) * (1 - badShare)))
		badProbability := badShare * (1 - correlation)
		if p.isBad {
			badProbability += correlation
		}
		p.isBad, p.sampledAt = random.Float64() < badProbability, now
	}
	return p.isBad
}

// dropTailQueue is a FIFO in front of a link with a fixed rate.
type dropTailQueue struct{ idleAt time.Duration }

// admitPacket returns when the packet's last bit leaves, or false if the backlog at now exceeds maxDelay.
func (q *dropTailQueue) admitPacket(now time.Duration, sizeBytes int, rateMbit float64, maxDelay time.Duration) (time.Duration, bool) {
	if q.idleAt-now > maxDelay {
		return 0, false
	}
	q.idleAt = max(q.idleAt, now) + time.Duration(float64(sizeBytes)*8000/rateMbit)
	return q.idleAt, true
}
