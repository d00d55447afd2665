package node

import (
	"context"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

// signerDialInterval is the time for which runClock awaits the samples of new connections before it dials further signers.
const signerDialInterval = 2 * time.Second

// runClock feeds the transport's measurements to the clock. It returns clock.ErrStep to end the run.
func (n *node) runClock(ctx context.Context) error {
	ticker := time.NewTicker(clock.UpdateInterval)
	defer ticker.Stop()
	dialedAt := time.Now()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		certifiedSlot := max(n.state.GetHead().Checkpoint.Slot, n.status.Load().core.Voting.NotarizedSlot)
		err := n.clock.Synchronize(n.network, n.self, certifiedSlot, n.transport.ListClockSamples())
		if err != nil {
			n.Logger.Warn("reopening the node's components", "reason", err)
			return err
		}
		if missingCount := n.clock.GetMissingSampleCount(); missingCount > 0 && time.Since(dialedAt) >= signerDialInterval {
			dialedAt = time.Now()
			n.transport.DialUnconnectedSigners(missingCount)
		}
	}
}

// WaitForNewCheckpoint implements api.NodeView.
func (n *node) WaitForNewCheckpoint(ctx context.Context) error {
	referenceTime := n.clock.GetReferenceTime()
	var dialedAt time.Time
	for {
		head, epoch := n.state.GetHead(), n.network.GetPeerEpoch()
		slotTime := n.network.GetSlotTime(head.Checkpoint.Slot)
		missingCount := n.clock.CountMissingBarrierSigners(epoch, n.self, n.transport.ListClockSamples(), referenceTime, slotTime)
		if missingCount == 0 {
			return nil
		}
		if time.Since(dialedAt) >= signerDialInterval { // A plain member is connected to only some signers.
			dialedAt = time.Now()
			n.transport.DialUnconnectedSigners(missingCount)
		}
		if err := n.state.WaitForCommit(ctx, head.Height); err != nil {
			return err
		}
	}
}

// getSlotAge returns the time since the start of slot.
func (n *node) getSlotAge(slot protocol.Slot) time.Duration {
	return n.clock.GetTime().Sub(n.network.GetSlotTime(slot))
}
