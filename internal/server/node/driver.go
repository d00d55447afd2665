package node

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// driver connects the replica to the node's clock, queues and transport.
type driver struct {
	*node
	run *replicaRun
}

func (d driver) GetTime() time.Time { return d.clock.GetTime() }

func (d driver) StartTimer(delay time.Duration, run func()) broadcast.Timer {
	return time.AfterFunc(delay, func() {
		select {
		case <-d.run.done:
		default:
			d.timerCallbacks.runCallback(run)
		}
	})
}

func (d driver) TransmitEnvelope(envelope protocol.Envelope) {
	if !d.isSuspendedRequest(envelope.Message) {
		d.transport.SendWithSlack(selectLane(envelope.Message), envelope, replica.GetSlack(d.self, envelope.Message))
	}
}

func (d driver) EnqueuePeerEvent(event consensus.Event) {
	if received, isMessage := event.(consensus.MessageEvent); isMessage {
		switch message := received.Message.GetMessage().(type) {
		case *submission.BatchMessage:
			d.submissions.HandleBatches(received.From, message.Batches)
			received.Message = protocol.AssumeVerified(d.dropRepeatedIDs(received.From, message))
			event = received
		case *catchup.BlockResponse:
			d.state.ScreenBlock(message.Block)
		case *catchup.CertifiedBlockResponse:
			d.state.ScreenBlock(message.Block)
		}
	}
	select {
	case d.run.events <- event:
	case <-d.run.done:
	}
}

func (d driver) EnqueueLocalEvent(event consensus.Event) { d.run.localEvents.addEvent(event) }

func (d driver) EnqueueRequest(from protocol.MemberIndex, request protocol.Message) {
	if !d.requests.selectQueue(request).AddRequest(from, peerRequest{from, request}) {
		d.CountDrop("request_queue_full")
	}
}

func (d driver) EnqueuePublication(block *protocol.Block) {
	select {
	case d.publications <- block:
	default:
		d.CountDrop("publish_queue_full")
	}
}

func (d driver) StartWrite(write replica.Write) {
	if write.Store == replica.FinalState {
		d.commits <- write.Commit
	} else {
		d.logWrites[write.Store] <- write
	}
}

func (d driver) HasRecentBlock(hash protocol.Hash) bool { return d.blocks.GetCachedBlock(hash) != nil }

func (d driver) CountDrop(reason string) { d.countDrop(reason) }

func (n *node) countDrop(reason string) { n.metrics.droppedMessages.WithLabelValues(reason).Inc() }

// handleFrame processes one frame on its connection's goroutine. An error closes the connection.
func (n *node) handleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	switch messageType.GetRange() {
	case protocol.FirstHealthMessageType:
		if messageType == typeAgeReport {
			return n.handleAgeReport(from, payload)
		}
		return n.handleSignerReport(from, payload)
	case protocol.FirstSnapshotMessageType:
		return n.snapshots.HandleFrame(from, messageType, payload)
	case protocol.FirstTokenMessageType:
		return n.handleTokenFrame(from, messageType, payload)
	case protocol.FirstOutboxMessageType:
		return n.handleOutboxFrame(from, messageType, payload)
	case protocol.FirstArchiveMessageType:
		return n.archive.HandleFrame(from, messageType, payload)
	case protocol.FirstBackfillMessageType:
		return n.backfill.HandleFrame(from, messageType, payload)
	}
	if needsPermit(messageType, len(payload)) {
		permit := acquireFramePermit(n.scheduler, selectWorkClass(n.network.GetCurrentEpoch(), n.self, from, messageType), from)
		defer permit.Release()
	}
	return n.replica.Load().HandleFrame(from, replica.EncodedFrame{Type: messageType, Payload: payload})
}

func (n *node) sendEnvelope(envelope protocol.Envelope) { n.replica.Load().SendEnvelope(envelope) }
