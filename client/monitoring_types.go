package client

import "time"

// SignerHealth is a node's view of the signers that cannot contribute to the next checkpoint.
type SignerHealth struct {
	Failed                []FailedSigner `json:"failed" nullable:"false"`
	UnknownCount          int            `json:"unknown_count" doc:"Signers about which this node has neither a connection nor a report."`
	ToleratedFailureCount *int           `json:"tolerated_failure_count,omitzero" nullable:"false" doc:"How many more signers may fail before finality stops. Negative without a quorum, and absent while a signer is unknown."`
}

// FailedSigner is a signer that counts as failed.
type FailedSigner struct {
	Member string `json:"member"`
	Cause  string `json:"cause" enum:"unreachable,not_voting,lagging"`
}

// GovernanceHealth is a node's view of whether proposals can pass, and of those that lack its member's vote.
type GovernanceHealth struct {
	ActiveMemberCount  int               `json:"active_member_count"`
	RequiredVoteCount  int               `json:"required_vote_count"`
	UnreachableMembers []string          `json:"unreachable_members" nullable:"false" doc:"Active members none of whose nodes responded to this node's latest probe."`
	UnknownCount       int               `json:"unknown_count" doc:"Active members that this node has not probed since its start. They count as reachable."`
	ToleratedLossCount int               `json:"tolerated_loss_count" doc:"How many more active members may be lost before no proposal can pass. Negative if too few are reachable."`
	UnvotedProposals   []UnvotedProposal `json:"unvoted_proposals" nullable:"false" doc:"The open proposals that lack this member's vote, oldest first. Empty unless the member is active."`
}

// UnvotedProposal summarizes a Proposal. GetGovernance returns its change.
type UnvotedProposal struct {
	Hash      string    `json:"hash"`
	Proposer  string    `json:"proposer"`
	ExpiresAt time.Time `json:"expires_at"`
	VoteCount int       `json:"vote_count"`
}

// Timeline holds the times, by its clock, at which the node that accepted an operation observed each stage.
type Timeline struct {
	AcceptedAt time.Time `json:"accepted_at" proto:"1"`
	SentAt     time.Time `json:"sent_at,omitzero" proto:"2" doc:"When it first left for a producer."`
	IncludedAt time.Time `json:"included_at,omitzero" proto:"3" doc:"When the first block with it arrived."`
	FinalAt    time.Time `json:"final_at,omitzero" proto:"4" doc:"When its position became final."`
}
