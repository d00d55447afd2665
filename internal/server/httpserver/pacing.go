package httpserver

import (
	"net/http"
	"sync"
	"time"
)

// minPacedRequestsPerSecond is the rate of waiting requests from which several share each poll of the paced connections.
const minPacedRequestsPerSecond = 300

// PacingPolicy paces the connections whose latest request is a submission that waits for finality, which takes far longer
// than pacing delays it. It counts arrivals, because each commit ends most of the requests in progress.
type PacingPolicy struct {
	mutex                       sync.Mutex
	unixSecond                  int64
	currentCount, previousCount int // Waiting requests in unixSecond and in the second before it.
}

// UpdateConnection applies the policy to the latest request of connection.
func (p *PacingPolicy) UpdateConnection(connection socket, method string, isWaiting bool) {
	requestsPerSecond := 0
	// A look-up often has its result at once, so one sequential client could reach the rate.
	if isWaiting && method == http.MethodPost {
		requestsPerSecond = p.recordWaitingRequest(time.Now().Unix())
	}
	connection.SetPaced(requestsPerSecond >= minPacedRequestsPerSecond)
}

func (p *PacingPolicy) recordWaitingRequest(unixSecond int64) (requestsPerSecond int) {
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
