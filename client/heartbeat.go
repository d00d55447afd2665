package client

import (
	"context"
	"errors"
	"time"
)

const (
	// maxCheckpointSilence is how long a stream that could use another node waits for a heartbeat with a later
	// checkpoint. An idle network finalizes one every 2 s.
	maxCheckpointSilence = 4 * time.Second
	// silentNodeProbeTimeout follows maxCheckpointSilence, and lets a stream leave a node that hangs within 5 s.
	silentNodeProbeTimeout = 750 * time.Millisecond
	// maxCountedReadDuration keeps a pause of this process from counting as a stall. A node sends a heartbeat every second.
	maxCountedReadDuration = minStableDuration
	// staleReconnectInterval is how often a stream lets a load balancer select again while its node is not current.
	staleReconnectInterval = 2500 * time.Millisecond
)

// Heartbeat is the field "checkpoint" of an event stream's heartbeat.
type Heartbeat struct {
	// Time is the ledger time of the node's latest checkpoint.
	Time      time.Time `json:"time" proto:"1"`
	IsCurrent bool      `json:"is_current" proto:"2"`
}

var errStaleNode = errors.New("the node's checkpoint has stopped advancing")

// heartbeatMonitor detects a node that keeps a stream open but no longer follows the ledger.
type heartbeatMonitor struct {
	hasFailoverNodes bool
	// staleTime is the checkpoint time at which the stream has just left the own node. A failover node without
	// a later one is in the same stall, and its events would only lack memos.
	staleTime      time.Time
	checkpointTime time.Time
	// readDuration is the time spent waiting for the node, which excludes the consumer's. The other durations are values of it.
	readDuration, advancedAfter, lastMessageAfter time.Duration
	wasCurrent, hasMessage                        bool
	// probedAfter is the readDuration of the last probe, and hasReadyNode its result, until the checkpoint advances.
	probedAfter  time.Duration
	hasReadyNode bool
}

// recordHeartbeat returns errStaleNode if another connection may do better. hasTentativeEvents suspends
// staleReconnectInterval until a probe has found a ready node, because each reconnection would reverse them.
func (m *heartbeatMonitor) recordHeartbeat(heartbeat Heartbeat, hasTentativeEvents bool) error {
	m.wasCurrent = m.wasCurrent || heartbeat.IsCurrent
	switch silence := m.readDuration - m.advancedAfter; {
	case !m.staleTime.IsZero() && !heartbeat.Time.After(m.staleTime):
		return errStaleNode
	case heartbeat.Time.After(m.checkpointTime):
		m.checkpointTime, m.advancedAfter, m.hasReadyNode = heartbeat.Time, m.readDuration, false
	case !heartbeat.IsCurrent && (m.wasCurrent || (silence >= staleReconnectInterval && (!hasTentativeEvents || m.hasReadyNode)) || m.hasFailoverNodes),
		m.hasFailoverNodes && silence >= maxCheckpointSilence:
		return errStaleNode
	}
	return nil
}

// probeIfStale asks the stream's endpoint, which can be a load balancer, for a ready node while the stream's own is not current.
func (s *eventStream) probeIfStale(ctx context.Context, monitor *heartbeatMonitor, heartbeat Heartbeat) {
	if heartbeat.IsCurrent || monitor.readDuration-max(monitor.advancedAfter, monitor.probedAfter) < staleReconnectInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, failoverResponseTimeout)
	defer cancel()
	monitor.probedAfter = monitor.readDuration
	if response, err := s.client.sendRequest(ctx, s.client.endpoints[s.endpointIndex], request{path: "/readyz"}); err == nil {
		monitor.hasReadyNode = response.Header.Get(CheckpointSlotHeader) != ""
		_ = response.Body.Close() // The next probe may need another connection, to reach another node.
	}
}

func (m *heartbeatMonitor) getIdleTimeout() time.Duration {
	if m.hasFailoverNodes {
		return maxCheckpointSilence
	}
	return eventIdleTimeout
}
