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

// handleHandoffFrame processes the batches of a removed node of this member. They get markers, and never reach a producer.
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
	return nil
}
