// Package memberprobe tracks which members are reachable, including those to which the node keeps no connection.
package memberprobe

import (
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SampleInterval separates the calls of SampleMembers. Durations count in samples, so that a pause ends no probe.
const SampleInterval = time.Second

const (
	probeTimeoutSamples = 8
	// probeSpacingSamples bounds the rate of the periodic probes, each of which leaves a connection open for a minute.
	probeSpacingSamples = 5
	// resultLifetimeSamples is the least time before the next periodic probe of a member.
	resultLifetimeSamples = 120
)

// Connections is a node's view of the nodes of each member.
type Connections interface {
	// GetState reports whether a node of member is connected, and whether one should be.
	GetState(member protocol.MemberIndex) (isConnected, isExpected bool)
	DialMember(member protocol.MemberIndex)
}

// memberState has sample numbers, of which zero means none.
type memberState struct {
	resultSample, probeStartSample int
	isReachable                    bool
}

// Tracker is safe for concurrent use. Its zero value knows no member.
type Tracker struct {
	mutex  sync.Mutex
	sample int
	states [protocol.MaxMemberCount]memberState
}

// SampleMembers probes each of members that has lost an expected connection, and periodically the one with the oldest result.
func (t *Tracker) SampleMembers(members []protocol.MemberIndex, connections Connections) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sample++
	var oldest *memberState
	for _, member := range members {
		state := &t.states[member]
		switch isConnected, isExpected := connections.GetState(member); {
		case isConnected, state.probeStartSample != 0 && t.sample-state.probeStartSample >= probeTimeoutSamples:
			*state = memberState{resultSample: t.sample, isReachable: isConnected}
		case state.probeStartSample != 0:
			connections.DialMember(member)
		case isExpected && (state.isReachable || state.resultSample == 0):
			state.probeStartSample = t.sample
		case oldest == nil || state.resultSample < oldest.resultSample:
			oldest = state
		}
	}
	if oldest != nil && t.sample%probeSpacingSamples == 0 && (oldest.resultSample == 0 || t.sample-oldest.resultSample >= resultLifetimeSamples) {
		oldest.probeStartSample = t.sample
	}
}

// GetReachability returns the latest result for member, and whether there is one.
func (t *Tracker) GetReachability(member protocol.MemberIndex) (isReachable, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.states[member].isReachable, t.states[member].resultSample != 0
}
