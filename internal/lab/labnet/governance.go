package labnet

// The values of Fault.Action that the members decide by a vote. The benchmark's driver casts the
// votes; a Cluster ignores these actions.
const (
	// ActionCommittee makes Members the only signers and producers.
	ActionCommittee = "committee"
	// ActionRemove removes Members from the ledger. Their nodes keep running.
	ActionRemove = "remove"
)

// IsGovernance reports whether the fault is a vote of the members.
func (f Fault) IsGovernance() bool { return f.Action == ActionCommittee || f.Action == ActionRemove }
