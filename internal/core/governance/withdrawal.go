package governance

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckWithdrawal keeps member, whose key may be stolen, from voiding the others' votes for a change against it.
// It is a rule of the ledger from protocol version 3 on. In any version, nodes apply it before they accept an action.
func (p *Proposal) CheckWithdrawal(current *protocol.Configuration, member protocol.MemberIndex, change *Change) error {
	name := current.Members[member].Name
	if change.TakesAuthorityFrom(name) && slices.ContainsFunc(p.Voters, func(voter protocol.MemberIndex) bool { return voter != member }) {
		return fmt.Errorf("proposal %s suspends, removes or rekeys %q, which cannot withdraw it once another member has voted", p.Hash, name)
	}
	return nil
}

// withdrawProposal closes the proposal at index, unless another member has also proposed it. Otherwise whoever
// opens a proposal first could void all votes for it. It then removes only the support of member.
func (s *Session) withdrawProposal(member protocol.MemberIndex, index int, change *Change) error {
	proposal := s.state.Proposals[index]
	if proposal.Proposer != member && !slices.Contains(proposal.coproposers, member) {
		return fmt.Errorf("proposal %s belongs to member %d, not to member %d", proposal.Hash, proposal.Proposer, member)
	}
	if s.initial.IsVersion3() {
		if err := proposal.CheckWithdrawal(s.current, member, change); err != nil {
			return err
		}
	}
	proposal.removeSupport([]protocol.MemberIndex{member})
	if proposal.Proposer == member {
		successorIndex := slices.IndexFunc(proposal.coproposers, s.canOpenProposal)
		if successorIndex < 0 {
			s.state.Proposals = slices.Delete(s.state.Proposals, index, index+1)
			return nil
		}
		proposal.Proposer = proposal.coproposers[successorIndex]
		proposal.coproposers = removeMembers(proposal.coproposers, []protocol.MemberIndex{proposal.Proposer})
	}
	s.state.Proposals[index] = proposal
	return nil
}

// removeSupport removes the sorted set members from every list of p.
func (p *Proposal) removeSupport(members []protocol.MemberIndex) {
	p.Voters, p.ReadyMembers, p.coproposers = removeMembers(p.Voters, members), removeMembers(p.ReadyMembers, members), removeMembers(p.coproposers, members)
}
