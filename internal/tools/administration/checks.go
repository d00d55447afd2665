package administration

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckNode returns why action would stop member's node or misstate its readiness, if it would.
func (s *State) CheckNode(member protocol.MemberIndex, action governance.Action) error {
	switch action.Type {
	case governance.ActionUpdate:
		return s.checkKeys(member, action.Update)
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
	next, err := change.ApplyUnchecked(s.Current)
	if err != nil {
		return err
	}
	return governance.CheckConfiguration(s.Current, next)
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

func (s *State) checkKeys(member protocol.MemberIndex, update *governance.Update) error {
	keys := []protocol.PublicKey{update.IdentityKey, update.ConsensusKey, update.MemoKey}
	if s.Node.HasPaymentKey {
		keys = append(keys, update.PaymentKey)
	}
	for _, key := range keys {
		if key == (protocol.PublicKey{}) {
			continue
		}
		if err := s.checkOwner(member); err != nil {
			return err
		}
		if !slices.Contains(s.Node.Keys, key.String()) {
			return fmt.Errorf("the node has not loaded the new key %s: put it in keys.rotated_directory and restart the node first", key)
		}
	}
	return nil
}

// AwaitsReadiness reports whether change is an open proposal that still lacks member's declaration of
// readiness, and would count it.
func (s *State) AwaitsReadiness(member protocol.MemberIndex, change *governance.Change) bool {
	proposal := s.FindProposal(change.ComputeHash().String())
	if proposal == nil || proposal.ReadyCount >= proposal.RequiredReadyCount || slices.Contains(proposal.ReadyMembers, s.Current.Members[member].Name) {
		return false
	}
	next, err := change.ApplyUnchecked(s.Current)
	return err == nil && next.IsSigner(member)
}
