package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An update names a node by its role, and a promotion exchanges two roles. The ledger applies updates in any order,
// so a second promotion reverts the first. See journal/bugs/repeated-promotion-demotes-node.md.

// decodeUpdate returns the zero Update unless operation is a valid update action.
func decodeUpdate(operation *protocol.Operation) governance.Update {
	if operation.Kind == protocol.KindGovernance {
		if action, err := governance.DecodeAction(operation.Payload, protocol.LatestVersion); err == nil && action.Update != nil {
			return *action.Update
		}
	}
	return governance.Update{}
}

// changesNode reports whether the effect of update depends on which node has which role.
func changesNode(update *governance.Update) bool {
	return cmp.Or(update.PromoteSecondary, update.RemoveSecondary) != 0 || update.Address != "" ||
		cmp.Or(update.IdentityKey, update.ConsensusKey) != protocol.PublicKey{}
}

// checkPromotionOrder refuses the attempts of batch at newIndexes if a promotion could make one of them change the wrong node.
// The store is ahead of the records, so each accepted promotion that can take effect is in m.table.records or precedes head.
func (m *Machine) checkPromotionOrder(batch *protocol.Batch, head *ledger.Summary, newIndexes []int) error {
	for _, index := range newIndexes {
		operation := &batch.Operations[index]
		update := decodeUpdate(operation)
		if !changesNode(&update) || m.isPassed(operation) {
			continue
		}
		if m.hasOtherPendingPromotion(operation.GetKey(), head) {
			return fmt.Errorf("%w: an earlier promotion of this member is pending, and will exchange the roles of its nodes; wait until it is final or expired", ErrBatchRefused)
		}
		if update.PromoteSecondary != 0 && m.hasPromotionAfter(batch.Member, batch.Reference.Slot, head) {
			return fmt.Errorf("%w: the promotion cites slot %d, and could revert a promotion of this member that became final after that slot", ErrBatchRefused, batch.Reference.Slot)
		}
	}
	return nil
}

// hasOtherPendingPromotion reports whether a promotion of key.Member under another ID can execute after head.
func (m *Machine) hasOtherPendingPromotion(key protocol.OperationKey, head *ledger.Summary) bool {
	if m.table.governanceCounts[key.Member] == 0 {
		return false
	}
	for otherKey, pending := range m.table.records {
		if otherKey.Member != key.Member || otherKey == key || pending.batch == nil || decodeUpdate(pending.operation).PromoteSecondary == 0 ||
			m.isPassed(pending.operation) || !submission.HasAuthority(head.Configuration, pending.batch) {
			continue
		}
		entries, _ := m.readEntries(otherKey) // An error has stopped the machine.
		if !entries.IsConsumed() || entries.Entry.Position >= head.Checkpoint.LedgerSize {
			return true
		}
	}
	return false
}

// hasPromotionAfter reports whether a chain block after slot, up to head, made another node the primary of member.
func (m *Machine) hasPromotionAfter(member protocol.MemberIndex, slot protocol.Slot, head *ledger.Summary) bool {
	for next := head.Configuration; next.Number > 0 && m.config.Store.GetEpochEndSlot(next.Number-1) > slot; {
		previous, err := m.config.Network.GetEpoch(next.Number - 1)
		if err != nil {
			break
		}
		primaryKey := next.GetMemberKeys(member).Identity
		if slices.ContainsFunc(previous.Members, func(node *protocol.Member) bool { return node.IsSecondary() && node.Keys.Identity == primaryKey }) {
			return true
		}
		next = previous.Configuration
	}
	return false
}
