package administration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckNode returns why action would stop member's node or misstate its readiness, if it would. otherStates
// come from the other nodes of member.
func (s *State) CheckNode(member protocol.MemberIndex, action governance.Action, otherStates ...*State) error {
	switch action.Type {
	case governance.ActionUpdate:
		return s.checkUpdate(member, action.Update, append([]*State{s}, otherStates...))
	case governance.ActionPropose, governance.ActionVote:
		return s.checkVersion(member, action.Change)
	case governance.ActionReady:
		if err := s.checkOwner(member); err != nil {
			return err
		}
		if s.Node.SigningProblem != "" {
			return fmt.Errorf("the node cannot sign: %s", s.Node.SigningProblem)
		}
		return s.checkVersion(member, action.Change)
	}
	return nil
}

// CheckChange applies the guards that need no node, so that they also cover signing offline.
func (s *State) CheckChange(member protocol.MemberIndex, action governance.Action) error {
	change := action.GetChange(s.Current, member)
	if change == nil {
		return nil
	}
	if update := action.Update; update != nil {
		if update.AdministrationKey != (protocol.PublicKey{}) && update.Proofs.Administration == (protocol.Signature{}) {
			return fmt.Errorf("the administration key %s must sign its proof of possession: pass its file as --new-key", update.AdministrationKey)
		}
	}
	next, err := change.ApplyUnchecked(s.Current)
	if err != nil {
		return err
	}
	return errors.Join(governance.CheckConfiguration(s.Current, next), governance.CheckVersionStep(s.Current, next))
}

func (s *State) checkOwner(member protocol.MemberIndex) error {
	if name := s.Current.Members[member].Name; s.Node.Member != name {
		return fmt.Errorf("the node of %q cannot be checked through the node of %q", name, s.Node.Member)
	}
	return nil
}

func (s *State) checkVersion(member protocol.MemberIndex, change *governance.Change) error {
	switch {
	case change.ProtocolVersion == 0:
		return nil
	case change.ProtocolVersion > s.Node.ProtocolVersion:
		return fmt.Errorf("the node implements protocol version %d and would halt at version %d: upgrade it first", s.Node.ProtocolVersion, change.ProtocolVersion)
	}
	return s.checkOwner(member)
}

// checkUpdate requires that each node of member has loaded the new keys that it needs, and that a node to be promoted can take the member's roles.
func (s *State) checkUpdate(member protocol.MemberIndex, update *governance.Update, states []*State) error {
	memberName := s.Current.Members[member].Name
	for number := range protocol.MaxSecondaryCount + 1 {
		nodeName := memberName
		if number > 0 {
			secondary, err := governance.FindSecondary(s.Current, memberName, number)
			if err != nil {
				continue // A node starts only after its registration.
			}
			nodeName = secondary.Name
		}
		keys := []protocol.PublicKey{update.MemoKey}
		stateIndex := slices.IndexFunc(states, func(state *State) bool { return state.getNodeName() == nodeName })
		// A new machine cannot run yet. Only 'keygen secondary' gives both keys with an address.
		isReplaced := number > 0 && update.IdentityKey != (protocol.PublicKey{}) && update.ConsensusKey != (protocol.PublicKey{}) && update.Address != ""
		if number == update.Secondary && !isReplaced {
			keys = append(keys, update.IdentityKey, update.ConsensusKey)
		}
		node := &states[max(0, stateIndex)].Node
		if stateIndex < 0 || node.HasPaymentKey {
			keys = append(keys, update.PaymentKey)
		}
		keys = slices.DeleteFunc(keys, func(key protocol.PublicKey) bool { return key == protocol.PublicKey{} })
		isPromoted := number > 0 && number == update.PromoteSecondary
		if stateIndex < 0 && isPromoted && s.getNodeName() == memberName {
			return fmt.Errorf("this node is the primary of %q, so an earlier promotion of it is complete, and another would demote it; to promote %q, connect to that node", memberName, nodeName)
		}
		if stateIndex < 0 && (len(keys) > 0 || isPromoted) {
			return fmt.Errorf("the node of %q cannot be checked through the node of %q: connect to it, or pass its 'list --json' to 'update' as --other-node-state", nodeName, s.getNodeName())
		}
		if isPromoted && s.Current.HasRole(member) && node.PromotionProblem != "" {
			return fmt.Errorf("the node of %q could not sign as the primary: %s", nodeName, node.PromotionProblem)
		}
		for _, key := range keys {
			if !slices.Contains(node.Keys, key.String()) {
				return fmt.Errorf("the node has not loaded the new key %s: put it in keys.rotated_directory of %q and restart that node first", key, nodeName)
			}
		}
	}
	return nil
}

func (s *State) getNodeName() string { return cmp.Or(s.Node.Secondary, s.Node.Member) }

// AwaitsReadiness reports whether change is an open proposal that still lacks member's declaration of
// readiness, and would count it. That of a departing signer counts too: it shows that the change needs slack.
func (s *State) AwaitsReadiness(member protocol.MemberIndex, change *governance.Change) bool {
	proposal := s.FindProposal(change.ComputeHash().String())
	next, err := change.ApplyUnchecked(s.Current)
	if proposal == nil || err != nil || slices.Contains(proposal.ReadyMembers, s.Current.Members[member].Name) {
		return false
	}
	isDeparting := s.Current.IsSigner(member) && !next.IsSigner(member)
	return isDeparting || (next.IsSigner(member) && proposal.ReadyCount < proposal.RequiredReadyCount) ||
		(next.IsSigner(member) && proposal.RequiredReadyCount > 0) || // The required count can still rise.
		(next.IsProducer(member) && proposal.ReadyProducerCount < proposal.RequiredReadyProducerCount)
}
