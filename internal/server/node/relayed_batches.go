package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

// dropRepeatedIDs returns message without the batches that the node from relays for another member, and that
// can use an old ID again. A member's own nodes check its IDs against their history, but nobody can trust a relay to.
func (n *node) dropRepeatedIDs(from protocol.MemberIndex, message *submission.BatchMessage) *submission.BatchMessage {
	epoch := n.network.GetCurrentEpoch()
	if !epoch.IsProducer(n.self) {
		return message
	}
	return &submission.BatchMessage{Slot: message.Slot, Batches: slices.DeleteFunc(slices.Clone(message.Batches), func(batch *protocol.Batch) bool {
		if batch.Member == epoch.GetOwner(from) {
			return false
		} else if !submission.HasAuthorityAt(epoch.Configuration, batch, n.clock.GetTime().UnixMilli()) {
			return true // The queue would drop it too, and any key could cause the look-ups.
		}
		mayRepeat := duplicatecheck.MayRepeatID(n.network, n.state, batch)
		if mayRepeat {
			n.countDrop("old_id")
		}
		return mayRepeat
	})}
}
