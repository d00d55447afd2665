package history

// Rule names a class of violation.
type Rule string

// The classes of violation.
const (
	// RuleDoubleSpend is an applied transfer that the debit account could not cover.
	RuleDoubleSpend Rule = "double-spend"
	// RuleWrongRejection is a rejected transfer that the debit account covered.
	RuleWrongRejection Rule = "wrong-rejection"
	// RuleWrongDecision is a transfer that ignores its account's policy, or a decision other than the first that applies.
	RuleWrongDecision Rule = "wrong-decision"
	// RuleWrongReturn is a return or recall whose outcome does not follow from what remains paid of its transfer.
	RuleWrongReturn Rule = "wrong-return"
	// RuleDuplicateID is an ID with two positions.
	RuleDuplicateID Rule = "duplicate-id"
	// RuleUnsentTransfer is an entry that nobody sent, or that was only ever refused.
	RuleUnsentTransfer Rule = "unsent-transfer"
	// RuleWrongResponse is a response whose position, outcome or content is not the ledger's.
	RuleWrongResponse Rule = "wrong-answer"
	// RuleLostTransfer is an acknowledged or final transfer that has neither an entry nor expired.
	RuleLostTransfer Rule = "lost-transfer"
	// RuleExpiredButPresent is an entry for a transfer that a node reported as expired.
	RuleExpiredButPresent Rule = "expired-but-present"
	// RuleDivergence is a checkpoint or entry of an honest node that is not a prefix of the order.
	RuleDivergence Rule = "divergence"
	// RuleRollback is a ready node whose ledger is shorter than it was before.
	RuleRollback Rule = "rollback"
	// RuleWrongBalance is a final balance that differs from the replay: money created or destroyed.
	RuleWrongBalance Rule = "wrong-balance"
	// RuleWrongEvent is an event stream that omits, repeats, reorders or changes an entry.
	RuleWrongEvent Rule = "wrong-event"
	// RuleLostHistory is a 410 response that no start from a snapshot explains.
	RuleLostHistory Rule = "lost-history"
)

// maxExampleCount bounds the descriptions kept per rule. Further violations are only counted.
const maxExampleCount = 3

// ViolationGroup summarizes the violations of one rule.
type ViolationGroup struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations holds a group for each violated rule.
type Violations map[Rule]ViolationGroup
