package api

import (
	"sync"
	"time"
)

// minPacedRequestsPerSecond is the rate of waiting requests from which several share each poll of the paced connections.
const minPacedRequestsPerSecond = 300

// pacingPolicy paces the connections whose latest request waits for finality, which takes far longer than pacing
// delays it. It counts arrivals, because each commit ends most of the requests in progress.
type pacingPolicy struct {
	mutex                       sync.Mutex
	unixSecond                  int64
	currentCount, previousCount int // Waiting requests in unixSecond and in the second before it.
}

func (p *pacingPolicy) updateConnection(connection socket, isWaiting bool) {
	requestsPerSecond := 0
	if isWaiting {
		requestsPerSecond = p.recordWaitingRequest(time.Now().Unix())
	}
	connection.SetPaced(requestsPerSecond >= minPacedRequestsPerSecond)
}

func (p *pacingPolicy) recordWaitingRequest(unixSecond int64) (requestsPerSecond int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch unixSecond {
	case p.unixSecond:
	case p.unixSecond + 1:
		p.currentCount, p.previousCount = 0, p.currentCount
	default:
		p.currentCount, p.previousCount = 0, 0
	}
	p.unixSecond = unixSecond
	p.currentCount++
	return max(p.currentCount, p.previousCount)
}
