package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (s *governanceService) listGovernanceRoutes() []route {
	return []route{
		{id: "getGovernance", method: http.MethodGet, path: "/v1/governance", summary: "Get the configuration and the open proposals",
			handle: s.getGovernance, response: client.Governance{}},
		{id: "getEpochs", method: http.MethodGet, path: "/v1/governance/epochs", summary: "Get the proof of the current configuration from genesis",
			handle: s.getEpochs, response: map[string]any{}},
	}
}

func (s *governanceService) getGovernance(writer http.ResponseWriter, _ *http.Request) error {
	isCurrent, err := s.checkSynced()
	if err != nil {
		return err
	}
	head := s.Store.GetHead()
	response := client.Governance{GenesisHash: s.Network.GenesisHash.String(), MaxLifetimeMs: s.Network.Timing.MaxLifetimeMs, Checkpoint: s.describeCheckpoint(head, isCurrent)}
	if response.Configuration, err = json.Marshal(head.Configuration); err != nil {
		return err
	}
	if s.DescribeGovernanceNode != nil {
		response.Node = s.DescribeGovernanceNode()
	}
	response.Node.Member, response.Node.ProtocolVersion = s.getMemberName(s.Self), protocol.LatestVersion
	for _, proposal := range head.Governance.GetOpenProposals(s.Network.GetSlotTimeMs(head.Checkpoint.Slot)) {
		response.Proposals = append(response.Proposals, s.describeProposal(&proposal, head.Summary))
	}
	return writeJSON(writer, http.StatusOK, &response)
}

func (s *governanceService) describeProposal(proposal *governance.Proposal, head *ledger.Summary) client.Proposal {
	current := head.Configuration
	votes := proposal.CountVotes(current)
	description := client.Proposal{
		Hash: proposal.Hash.String(), Proposer: s.getMemberName(proposal.Proposer), Position: proposal.Position,
		ExpiresAt: time.UnixMilli(proposal.ExpiresAtMs).UTC(), VoteCount: votes.Count, RequiredVoteCount: votes.RequiredCount,
		Voters: s.listMemberNames(proposal.Voters), ReadyMembers: s.listMemberNames(proposal.ReadyMembers),
	}
	change, err := s.Store.ReadProposedChange(proposal)
	if err != nil {
		s.Logger.Warn("failed to read a proposal's change", "position", proposal.Position, "error", err)
		return description
	}
	description.Change = change.Encode()
	next, err := change.ApplyUnchecked(current)
	if err = cmp.Or(err, head.Governance.CheckRevisions(proposal, change, current), s.guardOpenProposal(current, proposal, change)); err != nil {
		description.Problem = err.Error()
	} else {
		signers, producers := proposal.CountReadyMembers(current, next)
		description.ReadyCount, description.RequiredReadyCount = signers.Count, signers.RequiredCount
		description.ReadyProducerCount, description.RequiredReadyProducerCount = producers.Count, producers.RequiredCount
	}
	return description
}

func (s *governanceService) listMemberNames(members []protocol.MemberIndex) (names []string) {
	for _, member := range members {
		names = append(names, s.getMemberName(member))
	}
	return names
}

func (s *governanceService) getEpochs(writer http.ResponseWriter, _ *http.Request) error {
	if _, err := s.checkSynced(); err != nil {
		return err
	}
	var certificates []*protocol.Certificate
	for _, transition := range s.Store.GetTransitions() {
		certificates = append(certificates, transition.Certificate)
	}
	document, err := receiptbuilder.BuildEpochProof(s.Network, certificates)
	if err == nil {
		writeBody(writer, http.StatusOK, jsonContentType, document)
	}
	return err
}
