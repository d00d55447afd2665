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

// Timeline holds the times, by its clock, at which the node that accepted an operation observed each stage.
type Timeline struct {
	AcceptedAt time.Time `json:"accepted_at"`
	SentAt     time.Time `json:"sent_at,omitzero" doc:"When it first left for a producer."`
	IncludedAt time.Time `json:"included_at,omitzero" doc:"When the first block with it arrived."`
	FinalAt    time.Time `json:"final_at,omitzero" doc:"When its position became final."`
}
