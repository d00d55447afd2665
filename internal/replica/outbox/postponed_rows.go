package outbox

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrPostponedRow marks the error of an Authorizer after which a repeat of the request is expected to send the row.
var ErrPostponedRow = errors.New("the payment is postponed")

// postponedRows keeps the later rows of a request from taking the funds of a postponed row, or from lacking those that it provides.
type postponedRows struct {
	// uncovered has the accounts whose balances do not cover the request from its first postponed row on.
	uncovered map[string]bool
	// causes has, for each of those that a postponed row uses, the error of the first such row.
	causes map[string]error
}

// listOwnAccounts returns the accounts of the member to which operation posts.
func listOwnAccounts(operation *protocol.Operation) []string {
	if operation.Creditor == operation.Member {
		return []string{string(operation.DebitAccount), string(operation.CreditAccount)}
	}
	return []string{string(operation.DebitAccount)}
}

// postponeRow records that the current row of s was refused with cause.
func (m *Machine) postponeRow(s *Submission, cause error) {
	if s.postponed.causes == nil {
		s.postponed = postponedRows{m.findUncoveredAccounts(s.operations[s.admittedCount:]), map[string]error{}}
	}
	for _, account := range listOwnAccounts(&s.operations[s.admittedCount]) {
		if s.postponed.uncovered[account] && s.postponed.causes[account] == nil {
			s.postponed.causes[account] = cause
		}
	}
}

// findUncoveredAccounts returns the debit accounts of operations whose balances do not cover them and the pending debits.
func (m *Machine) findUncoveredAccounts(operations []protocol.Operation) map[string]bool {
	balances, uncovered := map[string]uint64{}, map[string]bool{}
	subtractDebit := func(operation *protocol.Operation) {
		balance, isUsed := balances[string(operation.DebitAccount)]
		if effect, _ := operation.Kind.GetEffects(); !isUsed || effect != protocol.EffectDebit || operation.Member != m.config.Self {
			return
		}
		if operation.Amount > balance {
			uncovered[string(operation.DebitAccount)] = true
		} else {
			balances[string(operation.DebitAccount)] -= operation.Amount
		}
	}
	for index := range operations {
		name := operations[index].DebitAccount
		if _, isLoaded := balances[string(name)]; !isLoaded {
			account, _ := m.config.Store.GetAccount(m.config.Self, name)
			balances[string(name)] = account.Balance
		}
		subtractDebit(&operations[index])
	}
	for _, pending := range m.table.records {
		subtractDebit(pending.operation)
	}
	return uncovered
}

// authorizeRow is the Authorizer of s for its current row, unless the outcome of that depends on a postponed row.
func (m *Machine) authorizeRow(s *Submission) error {
	if len(s.postponed.causes) > 0 {
		for _, account := range listOwnAccounts(&s.operations[s.admittedCount]) {
			if cause := s.postponed.causes[account]; cause != nil {
				m.postponeRow(s, cause)
				return fmt.Errorf("it must follow an earlier payment, with which it competes for the account %s: %w", account, cause)
			}
		}
	}
	err := s.Authorize.authorizeAttempts(s.admittedCount)
	if !s.isUnordered && s.admittedCount+1 < len(s.operations) && errors.Is(err, ErrPostponedRow) {
		m.postponeRow(s, err)
	}
	return err
}
