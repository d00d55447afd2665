package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// countVoters returns the health without its proposals.
func (s *governanceService) countVoters(current *protocol.Configuration) (health client.GovernanceHealth) {
	for member := range protocol.MemberIndex(len(current.Members)) {
		if !current.IsActive(member) {
			continue
		}
		health.ActiveMemberCount++
		var isReachable, isKnown bool
		if s.GetReachability != nil {
			isReachable, isKnown = s.GetReachability(member)
		}
		if !isKnown {
			health.UnknownCount++
		} else if !isReachable {
			health.UnreachableMembers = append(health.UnreachableMembers, current.GetMemberName(member))
		}
	}
	health.RequiredVoteCount = new(governance.Proposal).CountVotes(current).RequiredCount
	health.ToleratedLossCount = health.ActiveMemberCount - len(health.UnreachableMembers) - health.RequiredVoteCount
	return health
}

// isOutdatedProposal reports whether the ledger has changed so that proposal can no longer be enacted.
func (s *governanceService) isOutdatedProposal(head statestore.Head, proposal *governance.Proposal) bool {
	change, err := s.Store.ReadProposedChange(proposal)
	if err != nil {
		return false
	}
	_, err = change.ApplyUnchecked(head.Configuration)
	return err != nil || head.Governance.CheckRevisions(proposal, change, head.Configuration) != nil
}

func (s *governanceService) describeGovernanceHealth() client.GovernanceHealth {
	head := s.Store.GetHead()
	health := s.countVoters(head.Configuration)
	for _, proposal := range head.Governance.GetOpenProposals(s.Network.GetSlotTimeMs(head.Checkpoint.Slot)) {
		if head.Configuration.IsActive(s.Self) && !slices.Contains(proposal.Voters, s.Self) && !s.isOutdatedProposal(head, &proposal) {
			health.UnvotedProposals = append(health.UnvotedProposals, client.UnvotedProposal{
				Hash: proposal.Hash.String(), Proposer: s.getMemberName(proposal.Proposer),
				ExpiresAt: time.UnixMilli(proposal.ExpiresAtMs).UTC(), VoteCount: proposal.CountVotes(head.Configuration).Count,
			})
		}
	}
	return health
}

// formatGovernanceWarning returns "" unless lost members leave a margin below a tenth of the required votes.
func formatGovernanceWarning(health client.GovernanceHealth) string {
	if len(health.UnreachableMembers) == 0 || 10*health.ToleratedLossCount >= health.RequiredVoteCount {
		return ""
	}
	consequence := fmt.Sprintf("losing %d more would end governance: suspend those that are lost", health.ToleratedLossCount+1)
	if health.ToleratedLossCount < 0 {
		consequence = fmt.Sprintf("no proposal can pass unless %d of them vote", -health.ToleratedLossCount)
	}
	return fmt.Sprintf("%d of %d active members are unreachable, so %s", len(health.UnreachableMembers), health.ActiveMemberCount, consequence)
}
