package client

import (
	"context"
	"encoding/json"
	"time"
)

// Governance is the final configuration with the open proposals. It holds all that an administrator
// needs to sign an action, which SubmitBatch then sends.
type Governance struct {
	GenesisHash   string          `json:"genesis_hash"`
	MaxLifetimeMs int64           `json:"max_lifetime_ms"`
	Configuration json.RawMessage `json:"configuration" doc:"The current epoch, in the format of the genesis file's configuration."`
	Proposals     []Proposal      `json:"proposals" nullable:"false"`
	Node          GovernanceNode  `json:"node"`
	Checkpoint    Checkpoint      `json:"checkpoint"`
}

// Proposal is an open proposal. It is enacted once all counts reach what is required.
type Proposal struct {
	Hash                       string          `json:"hash" doc:"The SHA-256 of the change's compact JSON."`
	Proposer                   string          `json:"proposer"`
	Position                   uint64          `json:"position" doc:"The ledger entry that opened it."`
	ExpiresAt                  time.Time       `json:"expires_at"`
	Change                     json.RawMessage `json:"change,omitzero" doc:"Absent if this node does not hold that entry."`
	Voters                     []string        `json:"voters" nullable:"false"`
	VoteCount                  int             `json:"vote_count" doc:"The voters that are active members."`
	RequiredVoteCount          int             `json:"required_vote_count"`
	ReadyMembers               []string        `json:"ready_members" nullable:"false"`
	ReadyCount                 int             `json:"ready_count" doc:"The ready members that are signers after the change."`
	RequiredReadyCount         int             `json:"required_ready_count" doc:"0 if the change needs none."`
	ReadyProducerCount         int             `json:"ready_producer_count,omitzero" doc:"The ready members that are producers after the change."`
	RequiredReadyProducerCount int             `json:"required_ready_producer_count,omitzero" doc:"Absent if the change needs none."`
	Problem                    string          `json:"problem,omitzero" doc:"Why the change does not apply to the current configuration."`
}

// GovernanceNode says which changes the responding node can follow.
type GovernanceNode struct {
	Member           string   `json:"member"`
	Secondary        string   `json:"secondary,omitzero" doc:"The name of this node, such as bank/1, if it is a secondary."`
	ProtocolVersion  uint32   `json:"protocol_version" doc:"The highest version that this build implements."`
	Keys             []string `json:"keys" nullable:"false" doc:"The public halves of the keys that the node has loaded, in hexadecimal."`
	HasPaymentKey    bool     `json:"has_payment_key"`
	SigningProblem   string   `json:"signing_problem,omitzero" doc:"Why the node could not vote if it were a signer now."`
	PromotionProblem string   `json:"promotion_problem,omitzero" doc:"Why a secondary node could not vote if it were promoted now."`
}

// GetGovernance returns the configuration and the open proposals.
func (c *Client) GetGovernance(ctx context.Context) (Governance, error) {
	return fetchJSON[Governance](ctx, c, request{path: "/v1/governance"})
}

// GetEpochs returns the certificates that lead from genesis to the current configuration, as the
// content of a node's epochs_file.
func (c *Client) GetEpochs(ctx context.Context) ([]byte, error) {
	return c.fetchBody(ctx, request{path: "/v1/governance/epochs"})
}
