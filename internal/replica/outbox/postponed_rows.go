package outbox

import (
	"errors"
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrPostponedRow marks the error of an Authorizer after which a repeat of the request is expected to send the row.
var ErrPostponedRow = errors.New("the payment is postponed")

// postponedRows keeps the later rows of a request from taking the funds of a postponed row, or from lacking those that it provides.
type postponedRows struct {
	// uncovered has the accounts whose balances do not cover the request from its first postponed row on.
	uncovered accountSet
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

// findUncoveredAccounts returns the accounts whose balances do not cover operations and the pending debits.
func (m *Machine) findUncoveredAccounts(operations []protocol.Operation) accountSet {
	sums, uncovered := map[string]amountSum{}, accountSet{}
	for index := range operations {
		if operation := &operations[index]; isDebit(operation) {
			sum := sums[string(operation.DebitAccount)]
			sum.addAmount(operation.Amount)
			sums[string(operation.DebitAccount)] = sum
		}
	}
	for account, sum := range sums {
		balance := m.getBalance(account)
		uncovered[account] = sum.high > 0 || sum.low > balance || !m.debits.isCovered(account, balance-sum.low, math.MaxUint64)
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
	if !s.isUnordered && errors.Is(err, ErrPostponedRow) {
		m.postponeRow(s, err)
	}
	return err
}
