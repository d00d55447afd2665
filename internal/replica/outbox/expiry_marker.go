package outbox

import (
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An attempt is reported as expired only once its expiry marker is final. A node that has lost its
// stored expiries thus still refuses to give that ID a default expiry. Only the debtor's node can sign
// the marker, so another node forwards the batch to it. See journal/expiry-markers.md.

const (
	// ForwardIntervalMs is the ledger time after which a batch is forwarded again, at most MaxForwardCount times. Its
	// attempts then end with ErrUnconfirmedExpiry.
	ForwardIntervalMs = 5000
	// MaxForwardCount bounds the forwards of one attempt.
	MaxForwardCount = 120
	// untilNextEpochMs is the deadline of a marker that the node's key has no authority to sign.
	untilNextEpochMs = math.MaxInt64
)

// requestMarker asks for the marker of passed, unless the last request can still succeed. It
// reports false once no request is left. Requests are not logged: after a restart, the attempt causes another.
func (m *Machine) requestMarker(passed *record) bool {
	key, finalTimeMs := passed.operation.GetKey(), m.getFinalTimeMs()
	switch {
	case passed.markerDeadlineMs >= finalTimeMs, m.markerPacer.isPostponed(passed):
	case key.Member == m.config.Self && !ledger.HasAuthority(m.final.Configuration, key.Member, m.getSigningKey(), protocol.KindExpiryMarker):
		passed.markerDeadlineMs = untilNextEpochMs
	case key.Member == m.config.Self && m.needsAttemptProof():
		passed.markerDeadlineMs, m.unproven = m.getProvenMarkerExpiryMs(), append(m.unproven, passed)
	case key.Member == m.config.Self:
		passed.markerDeadlineMs = m.getLedgerTimes().defaultExpiryMs
		m.effects.Items = append(m.effects.Items, Item{operation: passed.operation.BuildExpiryMarker(passed.markerDeadlineMs, true)})
	case passed.forwardCount == MaxForwardCount:
		return false
	default:
		passed.forwardCount++
		passed.markerDeadlineMs = finalTimeMs + ForwardIntervalMs
		m.forwardBatch(passed.batch, passed.forwardCount)
	}
	return true
}

// handleMarker makes the next sweep check the attempt whose marker is final.
func (m *Machine) handleMarker(marker *protocol.Operation) {
	if pending := m.records[marker.GetKey().ToggleExpiryMarker()]; pending != nil {
		pending.markerDeadlineMs, pending.isCanceled, pending.awaitsHistory, m.minExpiryMs = 0, true, false, 0
	}
}

// forwardBatch tries the debtor's nodes in turn. It names a slot that has begun, so that a producer's queue discards the message.
func (m *Machine) forwardBatch(batch *protocol.Batch, forwardCount int) {
	if !m.forwardedDigests[batch.Digest] {
		m.forwardedDigests[batch.Digest] = true
		message := &submission.BatchMessage{Slot: m.config.Network.GetSlotAt(m.config.GetTime()), Batches: []*protocol.Batch{batch}}
		nodes, _ := m.listMarkerNodes(batch.Member)
		m.effects.Envelopes = append(m.effects.Envelopes, protocol.NewEnvelope(nodes[(forwardCount-1)%len(nodes)], message))
	}
}

// listMarkerNodes returns the nodes of member that are live, or else all that can sign its markers.
func (m *Machine) listMarkerNodes(member protocol.MemberIndex) (_ []protocol.MemberIndex, isLive bool) {
	epoch := m.config.Network.GetCurrentEpoch()
	nodes := slices.DeleteFunc(epoch.ListNodes(member), func(node protocol.MemberIndex) bool {
		return node != member && epoch.Members[node].State == protocol.MemberRemoved
	})
	liveNodes := slices.DeleteFunc(slices.Clone(nodes), func(node protocol.MemberIndex) bool {
		_, isLive := m.config.Peers.GetRoundTripTime(node)
		return !isLive
	})
	if len(liveNodes) == 0 {
		return nodes, false
	}
	return liveNodes, true
}

// IsForwarded reports whether a peer's verified batch may need expiry markers of the node's member. It
// is safe for concurrent use.
func (m *Machine) IsForwarded(batch *protocol.Batch) bool {
	if batch.Member != m.config.Self {
		return false
	}
	nowMs, head := m.config.GetTime().UnixMilli(), m.config.Store.GetHead()
	return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.ExpiresAtMs < nowMs }) &&
		(submission.HasAuthority(head.Configuration, batch) || m.canOnlyExpire(batch, head) || m.hadAuthority(batch, head))
}

// canOnlyExpire reports whether batch has the payment key of the node's member, which is suspended and may still write markers.
func (m *Machine) canOnlyExpire(batch *protocol.Batch, head *ledger.Summary) bool {
	configuration := head.Configuration
	return batch.Member == m.config.Self && !configuration.IsActive(batch.Member) && batch.Key == configuration.GetMemberKeys(batch.Member).Payment &&
		ledger.HasAuthority(configuration, batch.Member, batch.Key, protocol.KindExpiryMarker) &&
		!slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind == protocol.KindGovernance })
}

// adoptForwarded stores the passed attempts of the forwarded batches.
func (m *Machine) adoptForwarded(forwarded []*protocol.Batch) {
	var retired []*protocol.Batch
	for _, batch := range forwarded {
		head := m.config.Store.GetHead()
		if batch.Key != head.Configuration.GetMemberKeys(batch.Member).Payment && m.hadAuthority(batch, head) {
			retired = append(retired, batch)
			continue
		}
		results, indexes, _ := m.classifyBatch(batch, head)
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return !m.isPassed(&batch.Operations[index]) })
		if len(indexes) > 0 && m.checkBatch(batch, head, indexes, nil) == nil {
			m.storeBatch(batch, indexes, results)
		}
	}
	m.adoptRetired(retired)
}
