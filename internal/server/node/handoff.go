package node

import (
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/transport"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const handoffInterval = time.Second

// runHandoff sends the expired attempts of a removed secondary node to its member's other nodes.
func (n *node) runHandoff(ctx context.Context) error {
	for ticks := time.Tick(handoffInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		batches, err := n.submissions.TakeHandoffBatches()
		if err != nil {
			return fmt.Errorf("sign the expired attempts of a removed node: %w", err)
		}
		for _, batch := range batches {
			// A removed node dials no other lane.
			n.transport.Send(transport.LaneHistory, protocol.Envelope{Recipients: n.listTokenPeers(), Message: &submission.BatchMessage{Batches: []*protocol.Batch{batch}}})
		}
	}
}

// handleHandoffFrame processes the batches of a removed node of this member. They get markers from their debtors, and enter no block.
func (n *node) handleHandoffFrame(from protocol.MemberIndex, payload []byte) error {
	if len(payload) > 2*protocol.MaxBatchSizeBytes {
		return submission.ErrOversized
	}
	permit := n.acquirePermit(selectWorkClass(n.network.GetCurrentEpoch(), n.self, from, submission.BatchMessageType))
	defer permit.Release()
	decoded, err := submission.DecodeBatchMessage(payload, protocol.MaxBatchOperationCount)
	if err != nil {
		return err
	}
	message := decoded.(*submission.BatchMessage)
	if err := n.network.Verify(message); err != nil {
		return err
	}
	n.submissions.HandleBatches(from, message.Batches)
	for _, batch := range message.Batches {
		if epoch := n.network.GetCurrentEpoch(); batch.Member != n.member && int(batch.Member) < len(epoch.Members) {
			// It names a slot that has begun, so that a producer's queue discards the message.
			forwarded := &submission.BatchMessage{Slot: n.network.GetSlotAt(n.clock.GetTime()), Batches: []*protocol.Batch{batch}}
			n.sendEnvelope(protocol.Envelope{Recipients: epoch.ListNodes(batch.Member), Message: forwarded})
		}
	}
	return nil
}
