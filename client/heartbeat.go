package client

import (
	"errors"
	"time"
)

// maxCheckpointSilence is how long a stream that could use another node waits for a heartbeat with a later
// checkpoint. An idle network finalizes one every 2 s.
const maxCheckpointSilence = 4 * time.Second

// Heartbeat is the field "checkpoint" of an event stream's heartbeat.
type Heartbeat struct {
	// Time is the ledger time of the node's latest checkpoint.
	Time      time.Time `json:"time"`
	IsCurrent bool      `json:"is_current"`
}

var errStaleNode = errors.New("the node's checkpoint has stopped advancing")

// heartbeatMonitor detects a node that keeps a stream open but no longer follows the ledger.
type heartbeatMonitor struct {
	hasFailoverNodes bool
	checkpointTime   time.Time
	advancedAt       time.Time
	wasCurrent       bool
}

// recordHeartbeat returns errStaleNode if another connection may do better. Without failover nodes that is so
// only once, when a load balancer can select another node.
func (m *heartbeatMonitor) recordHeartbeat(heartbeat Heartbeat, now time.Time) error {
	m.wasCurrent = m.wasCurrent || heartbeat.IsCurrent
	switch {
	case heartbeat.Time.After(m.checkpointTime):
		m.checkpointTime, m.advancedAt = heartbeat.Time, now
	case !heartbeat.IsCurrent && (m.wasCurrent || m.hasFailoverNodes), m.hasFailoverNodes && now.Sub(m.advancedAt) >= maxCheckpointSilence:
		return errStaleNode
	}
	return nil
}

// getIdleTimeout is long until a heartbeat has had a checkpoint, because release 0.1.0 sends one only every 5 s.
func (m *heartbeatMonitor) getIdleTimeout() time.Duration {
	if m.hasFailoverNodes && !m.advancedAt.IsZero() {
		return maxCheckpointSilence
	}
	return eventIdleTimeout
}
