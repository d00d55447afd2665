package history

import (
	"maps"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// newReturnRun returns the history of one transfer of 100 that is reserved and accepted. Of two returns of 60, one applies.
func newReturnRun() *run {
	const number = uint32(workload.FollowUpReturn)
	load := &workload.Workload{Accounts: workload.Accounts{MemberCount: 2, AccountsPerMember: workload.MinAccountsPerMember}}
	transfer := workload.Content{Debtor: 0, DebitAccount: 2, Creditor: 1, CreditAccount: 4, Amount: 100}
	for index := range number + 1 {
		load.Requests = append(load.Requests, workload.Request{Content: transfer, Number: index})
	}
	r := &run{Record: NewRecord(load)}
	r.HasPolicies, r.Responses[number] = true, Response{Status: StatusCommitted, Outcome: OutcomeReserved, Link: LinkAcceptance}
	returned := workload.Content{Debtor: 1, DebitAccount: 4, Creditor: 0, CreditAccount: 2, Amount: 60}
	r.order = []Entry{
		{Position: 0, Number: number, Outcome: OutcomeReserved, Content: transfer},
		{Position: 1, Number: number, Outcome: OutcomeApplied, Link: LinkAcceptance, Content: workload.Content{Debtor: 1, Creditor: 1, CreditAccount: 4, Amount: 100}},
		{Position: 2, Number: number, Outcome: OutcomeApplied, Link: LinkReturn, Content: returned},
		{Position: 3, Number: number, Outcome: OutcomeReturnExceedsOriginal, Link: LinkReturn, Content: returned},
	}
	for index, credit := range []uint64{0, 100, 40, 40} {
		r.AddBalance(BalanceSample{LedgerSize: uint64(index + 1), Member: 1, Account: 4, Balance: load.GetOpeningBalance(1, 4) + credit})
	}
	return r
}

func TestCheckReportsThePlantedDefectOfALinkedOperation(t *testing.T) {
	for name, defect := range map[string]struct {
		plantDefect func(r *run)
		expected    []Rule
	}{
		"none":                      {func(*run) {}, nil},
		"return above the original": {func(r *run) { r.order[3].Outcome = OutcomeApplied }, []Rule{RuleWrongReturn}},
		"return to another account": {func(r *run) { r.order[3].CreditAccount = 0 }, []Rule{RuleUnsentTransfer}},
		"rejected first decision":   {func(r *run) { r.order[1].Outcome = OutcomeNotReserved }, []Rule{RuleWrongDecision}},
		"other decision reported":   {func(r *run) { r.Responses[r.order[0].Number].Link = LinkTimeout }, []Rule{RuleWrongResponse}},
		"credited while reserved":   {func(r *run) { r.balances[0].Balance += 100 }, []Rule{RuleWrongBalance}},
		"timeout after the acceptance": {func(r *run) {
			r.order[3].Link, r.order[3].Outcome, r.order[3].DebitAccount, r.order[3].Amount = LinkTimeout, OutcomeApplied, 0, 100
		}, []Rule{RuleWrongDecision}},
	} {
		r := newReturnRun()
		defect.plantDefect(r)
		violations := r.check(t).Violations
		if !slices.Equal(slices.Sorted(maps.Keys(violations)), defect.expected) {
			t.Errorf("%s: expected %v, actual %v", name, defect.expected, violations)
		}
	}
}
