package api

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// tryGovernanceAction refuses a batch whose action the final state would reject, because an entry records
// only that an action is invalid and not why, and one whose action the guards refuse.
func (s *governanceService) tryGovernanceAction(batch *protocol.Batch) error {
	var payloads [][]byte
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Kind == protocol.KindGovernance {
			payloads = append(payloads, operation.Payload)
		}
	}
	head := s.Store.GetHead()
	switch {
	case len(payloads) == 0:
		return nil
	case len(payloads) > 1: // Each is judged on the state that it executes on.
		return fmt.Errorf("%w: the batch has %d governance actions, expected 1", errRejectedAction, len(payloads))
	case batch.Reference.Slot > head.Checkpoint.Slot:
		return fmt.Errorf("%w: the action cites slot %d, but is checked at slot %d", outbox.ErrReferenceAhead, batch.Reference.Slot, head.Checkpoint.Slot)
	case !ledger.HasAuthority(head.Configuration, batch.Member, batch.Key, protocol.KindGovernance):
		return nil // The outbox names the key.
	}
	session := governance.NewSession(head.Governance, head.Configuration, s.Network, s.Network.GetSlotTimeMs(head.Checkpoint.Slot))
	session.SetReferenceTime(s.Network.GetSlotTimeMs(batch.Reference.Slot))
	if err := session.ApplyAction(batch.Member, head.Checkpoint.LedgerSize, payloads[0]); err != nil {
		return fmt.Errorf("%w, because the ledger would reject this action: %w", errRejectedAction, err)
	}
	if err := s.guardAction(head.Summary, batch.Member, payloads[0]); err != nil {
		return fmt.Errorf("%w, because the change is unsafe: %w", errRejectedAction, err)
	}
	return nil
}

// guardAction judges the configuration that would result if payload enacted its change now. Every vote
// and declaration of readiness is checked, since any can be the deciding one.
func (s *governanceService) guardAction(head *ledger.Summary, member protocol.MemberIndex, payload []byte) error {
	current, proposals := head.Configuration, head.Governance.GetOpenProposals(s.Network.GetSlotTimeMs(head.Checkpoint.Slot))
	action, err := governance.DecodeAction(payload, current.ProtocolVersion)
	if err != nil {
		return err
	}
	if err := s.guardInterference(current, proposals, member, action); err != nil {
		return err
	}
	change := action.GetChange(current, member)
	if change == nil {
		return nil
	}
	next, err := change.ApplyUnchecked(current)
	if err != nil {
		return err
	}
	historyErr := governance.CheckNewKeys(s.Network, current, next)
	if proposal := findProposal(proposals, change); proposal != nil && action.Change != nil && head.Governance.CheckRevisions(proposal, change, current) == nil {
		historyErr = s.guardOpenProposal(current, proposal, change)
	}
	if err := errors.Join(governance.CheckConfiguration(current, next), governance.CheckVersionStep(current, next), historyErr,
		governance.CheckMergeCapacity(&current.Parameters, &next.Parameters, s.Network.Timing)); err != nil {
		return err
	}
	if action.Type == governance.ActionUpdate { // It affects one member, and may be replacing a stolen key.
		return s.guardPromotion(current, member, action.Update.PromoteSecondary)
	}
	return s.Node.CheckAvailability(current, next)
}

func findProposal(proposals []governance.Proposal, change *governance.Change) *governance.Proposal {
	hash := change.ComputeHash()
	if index := slices.IndexFunc(proposals, func(proposal governance.Proposal) bool { return proposal.Hash == hash }); index >= 0 {
		return &proposals[index]
	}
	return nil
}

// guardOpenProposal stands in for the rules of protocol versions 3 and 5 against reverting a later change, if an earlier version
// opened proposal. It compares the proposed keys only with those that were registered before that, so that a stolen key cannot invalidate its replacement.
func (s *governanceService) guardOpenProposal(current *protocol.Configuration, proposal *governance.Proposal, change *governance.Change) error {
	transitions := s.Store.GetTransitions()
	number := sort.Search(int(current.Number), func(number int) bool {
		return transitions[number].Certificate.Checkpoint.LedgerSize > proposal.Position
	})
	opening, err := s.Network.GetEpoch(uint32(number))
	if err != nil || opening.IsVersion5() {
		return err
	}
	var epochs []*protocol.Configuration
	for laterNumber := opening.Number; laterNumber < current.Number; laterNumber++ {
		epoch, err := s.Network.GetEpoch(laterNumber)
		if err != nil {
			return err
		}
		epochs = append(epochs, epoch.Configuration)
	}
	epochs = append(epochs, current)
	if err := governance.CheckReversions(epochs, change); err != nil || opening.IsVersion3() {
		return err
	}
	base := opening.Configuration
	next, err := change.ApplyUnchecked(base)
	if err != nil { // It depends on an earlier action of its chain block.
		base = current
		if next, err = change.ApplyUnchecked(base); err != nil {
			return err
		}
	}
	return errors.Join(governance.CheckOverwrites(epochs, change), governance.CheckNewKeys(s.Network, base, next))
}

// guardInterference keeps member, whose key may be stolen, from voiding the others' votes for a proposal against it.
func (s *governanceService) guardInterference(current *protocol.Configuration, proposals []governance.Proposal, member protocol.MemberIndex, action governance.Action) error {
	name := current.Members[member].Name
	for _, proposal := range proposals {
		switch {
		case action.Type == governance.ActionWithdraw && proposal.Hash == action.Change.ComputeHash():
			return proposal.CheckWithdrawal(current, member, action.Change)
		case action.Type == governance.ActionUpdate:
			change, err := s.Store.ReadProposedChange(&proposal)
			if err != nil {
				continue // A node that started from a snapshot lacks it until the next vote.
			}
			if key, isFound := change.FindPreemptedKey(current, name, action.Update); isFound {
				return fmt.Errorf("%s is a key of the open proposal %s, which the update would invalidate", key, proposal.Hash)
			}
		}
	}
	return nil
}

// guardPromotion refuses to make this node a signer while it could not vote.
func (s *governanceService) guardPromotion(current *protocol.Configuration, member protocol.MemberIndex, secondaryNumber int) error {
	if secondaryNumber == 0 || !current.IsSigner(member) || s.DescribeGovernanceNode == nil {
		return nil
	}
	promoted, err := governance.FindSecondary(current, current.Members[member].Name, secondaryNumber)
	if node := s.DescribeGovernanceNode(); err == nil && node.Secondary == promoted.Name && node.PromotionProblem != "" {
		return fmt.Errorf("the node of %q could not sign as the primary: %s", promoted.Name, node.PromotionProblem)
	}
	return err
}
