package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A removed member's node may read the ledger up to its removal, because it needs the outcomes of its
// last payments and credits. It can do nothing else. See journal/decisions/payments/id-life-cycle.md.

// handleRemovedMemberFrame drops every frame other than a catch-up request, one of the snapshots or the backfill, whose services
// end at the removal, or the handoff of a node of this member.
func (n *node) handleRemovedMemberFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	if messageType == submission.BatchMessageType && n.network.GetPeerEpoch().GetOwner(from) == n.member {
		return n.handleHandoffFrame(from, payload)
	}
	_, isRemovalStored := n.state.FindRemoval(from)
	isRecovery := isRemovalStored && (messageType.GetRange() == protocol.FirstSnapshotMessageType || messageType.GetRange() == protocol.FirstBackfillMessageType)
	if !catchup.IsRequest(messageType) && !isRecovery {
		n.countDrop("removed_member")
		return nil
	}
	return n.handleFrame(from, messageType, payload)
}

// isPermitted reports whether request is from a member, or asks only for the ledger before its sender's removal.
func (n *node) isPermitted(request peerRequest) bool {
	isRemovedIn := func(configuration *protocol.Configuration) bool {
		return int(request.from) < len(configuration.Members) && configuration.Members[request.from].State == protocol.MemberRemoved
	}
	if !isRemovedIn(n.network.GetPeerEpoch().Configuration) {
		return true
	}
	// The latest removal counts, because a new secondary node reuses the index of a removed one.
	transitions := n.state.GetTransitions()
	removalIndex := len(transitions)
	for removalIndex > 0 && isRemovedIn(transitions[removalIndex-1].Configuration) {
		removalIndex--
	}
	return removalIndex < len(transitions) && n.isWithinSlot(request.message, transitions[removalIndex].Certificate.Checkpoint.Slot)
}

// isWithinSlot reports whether the response to request ends by lastSlot, which is the end of an epoch.
func (n *node) isWithinSlot(request protocol.Message, lastSlot protocol.Slot) bool {
	switch request := request.(type) {
	case *catchup.HistoryRequest:
		return request.AfterSlot < lastSlot
	case *catchup.BlockRequest:
		return !slices.ContainsFunc(request.Hashes, func(hash protocol.Hash) bool {
			header, err := n.blocks.ReadHeader(hash)
			return err != nil || header == nil || header.Slot > lastSlot
		})
	}
	return false
}

func (n *node) isMemberRemovedIn(epoch *protocol.Epoch) bool {
	return int(n.member) < len(epoch.Members) && epoch.Members[n.member].State == protocol.MemberRemoved
}

// describeRemovedStatus makes the node of a removed member serve its ledger once that reaches the removal, and nothing before.
func (n *node) describeRemovedStatus(status consensus.Status) consensus.Status {
	switch {
	case n.isMemberRemovedIn(n.network.GetCurrentEpoch()):
		if status.State == consensus.StateSyncing {
			status.State, status.Reason, status.RefusesSubmissions = consensus.StateStalled, "this member's ledger ends at its removal", true
		}
	case n.isMemberRemovedIn(n.network.GetPeerEpoch()):
		status.State, status.RefusesSubmissions = consensus.StateSyncing, true
		status.Reason = "this member was removed, and the node lacks its last entries: if no signer has the blocks or the snapshot of the removal, " +
			"ask another member for the outcomes of the open transfers"
	}
	return status
}
