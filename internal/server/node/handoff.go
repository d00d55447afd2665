package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

const (
	handoffInterval = time.Second
	// maxHandoffDelay is how long a replaced node may stay down after the latest expiry that its attempts can have.
	maxHandoffDelay = 7 * 24 * time.Hour
)

// runHandoff sends the expired attempts of a removed secondary node to its member's other nodes.
func (n *node) runHandoff(ctx context.Context) error {
	for ticks := time.Tick(handoffInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		batches, err := n.submissions.TakeHandoffBatches(false)
		if err != nil {
			return fmt.Errorf("sign the expired attempts of a removed node: %w", err)
		}
		for _, batch := range batches {
			// A removed node dials no other lane.
			n.transport.Send(transport.LaneHistory, protocol.Envelope{Recipients: n.listTokenPeers(), Message: &submission.BatchMessage{Batches: []*protocol.Batch{batch}}})
		}
	}
}

// runReplacedHandoff is runHandoff for a node whose identity key the ledger has replaced. No peer tells it of that, so
// it tries its member's other nodes in turn while it has attempts and no current checkpoint.
func (n *node) runReplacedHandoff(ctx context.Context) error {
	var signingErr error
	takeMessages := func() (messages []protocol.Message) {
		var batches []*protocol.Batch
		batches, signingErr = n.submissions.TakeHandoffBatches(true)
		for _, batch := range batches {
			messages = append(messages, &submission.BatchMessage{Batches: []*protocol.Batch{batch}})
		}
		return messages
	}
	for ticks, turn := time.Tick(handoffInterval), 0; signingErr == nil; turn++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if !n.network.IsFinalityBehind(n.clock.GetTime(), n.state.GetHead().Checkpoint.Slot) || n.submissions.CountPending() == 0 {
			continue
		}
		// A node that has executed its replacement has the primary's index, so the keys identify the others.
		epoch, loadedKeys := n.network.GetPeerEpoch(), n.Keys.listPublicKeys()
		recipients := slices.DeleteFunc(epoch.ListNodes(n.member), func(node protocol.MemberIndex) bool {
			return epoch.Members[node].State == protocol.MemberRemoved || slices.Contains(loadedKeys, epoch.GetMemberKeys(node).Identity.String())
		})
		if len(recipients) == 0 {
			continue
		}
		if err := n.transport.SendHandoff(ctx, recipients[turn%len(recipients)], takeMessages); err != nil {
			n.Logger.Debug("no handoff session", "error", err)
		}
	}
	return fmt.Errorf("sign the expired attempts of a replaced node: %w", signingErr)
}

// isReplacedKey implements transport.Config.IsReplacedKey.
func (n *node) isReplacedKey(key protocol.PublicKey) bool {
	return n.isWithinHandoffPeriod(key, n.state.GetTransitions(), n.clock.GetTime())
}

// isWithinHandoffPeriod reports whether key is a former identity key of this member's nodes that may open a handoff session at now.
func (n *node) isWithinHandoffPeriod(key protocol.PublicKey, transitions []statestore.Transition, now time.Time) bool {
	number, isFound := n.findLastIdentityEpoch(key)
	if !isFound || int(number) >= len(transitions) { // The sender repeats its handoff until the transition is stored.
		return false
	}
	endTimeMs := n.network.GetSlotTimeMs(transitions[number].Certificate.Checkpoint.Slot)
	return now.UnixMilli() <= endTimeMs+n.network.Timing.MaxLifetimeMs+maxHandoffDelay.Milliseconds()
}

// findLastIdentityEpoch returns the last epoch that lists key, if that is a former identity key of this member's nodes.
func (n *node) findLastIdentityEpoch(key protocol.PublicKey) (number uint32, isFound bool) {
	current := n.network.GetCurrentEpoch()
	firstNumber, isRegistered := n.network.FindSigningKeyEpoch(n.Member, key, current.Number)
	if !isRegistered || slices.Contains(current.ListIdentityKeys(n.member), key) {
		return 0, false
	}
	for number = current.Number; number > firstNumber; number-- {
		epoch, _ := n.network.GetEpoch(number - 1) // Every earlier epoch is known.
		if slices.Contains(epoch.ListIdentityKeys(n.member), key) {
			return epoch.Number, true
		}
	}
	return 0, false
}

// handleReplacedNodeFrame implements transport.Config.HandleHandoff.
func (n *node) handleReplacedNodeFrame(messageType protocol.MessageType, payload []byte) error {
	if messageType != submission.BatchMessageType {
		return fmt.Errorf("message type is %d, expected %d", messageType, submission.BatchMessageType)
	}
	return n.handleHandoffFrame(n.self, payload)
}

// handleHandoffFrame processes the batches of a removed or replaced node of this member. Their debtors record their expiries.
func (n *node) handleHandoffFrame(from protocol.MemberIndex, payload []byte) error {
	if len(payload) > 2*protocol.MaxBatchSizeBytes {
		return submission.ErrOversized
	}
	permit := acquireFramePermit(n.scheduler, selectWorkClass(n.network.GetCurrentEpoch(), n.self, from, submission.BatchMessageType), from)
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
