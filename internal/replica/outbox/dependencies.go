package outbox

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// amountSum is a sum of amounts that cannot overflow.
type amountSum struct{ high, low uint64 }

func (s *amountSum) addAmount(amount uint64) {
	low, carry := bits.Add64(s.low, amount, 0)
	s.high, s.low = s.high+carry, low
}

func (s *amountSum) subtractAmount(amount uint64) {
	low, borrow := bits.Sub64(s.low, amount, 0)
	s.high, s.low = s.high-borrow, low
}

// debitClass sums the pending debits of one account from minAmount up to the minAmount of the next class.
type debitClass struct {
	minAmount uint64
	sum       amountSum
}

// getClassMinimum rounds amount down to a power of 16.
func getClassMinimum(amount uint64) uint64 { return 1 << ((bits.Len64(amount|1) - 1) &^ 3) }

func findClass(classes []debitClass, amount uint64) int {
	minAmount := getClassMinimum(amount)
	return slices.IndexFunc(classes, func(class debitClass) bool { return class.minAmount == minAmount })
}

// debitSums holds the pending debits of the node's member by account. It has no empty class.
type debitSums map[string][]debitClass

// isDebit is false for a decision or a recall, which has its transfer's amount and a DebitAccount.
func isDebit(operation *protocol.Operation) bool {
	memberEffect, _ := operation.Kind.GetEffects()
	return memberEffect == protocol.EffectDebit && operation.Amount > 0
}

func (d debitSums) addDebit(operation *protocol.Operation) {
	if !isDebit(operation) {
		return
	}
	classes := d[string(operation.DebitAccount)]
	if index := findClass(classes, operation.Amount); index >= 0 {
		classes[index].sum.addAmount(operation.Amount)
		return
	}
	d[string(operation.DebitAccount)] = append(classes, debitClass{getClassMinimum(operation.Amount), amountSum{low: operation.Amount}})
}

func (d debitSums) removeDebit(operation *protocol.Operation) {
	if !isDebit(operation) {
		return
	}
	classes := d[string(operation.DebitAccount)]
	index := findClass(classes, operation.Amount)
	classes[index].sum.subtractAmount(operation.Amount)
	switch {
	case classes[index].sum != amountSum{}:
	case len(classes) == 1:
		delete(d, string(operation.DebitAccount))
	default:
		d[string(operation.DebitAccount)] = slices.Delete(classes, index, index+1)
	}
}

// isCovered reports whether balance covers the sum of the account's debits. It may omit those above maxAmount.
func (d debitSums) isCovered(account string, balance, maxAmount uint64) bool {
	for _, class := range d[account] {
		if class.minAmount > maxAmount {
			continue
		}
		if class.sum.high > 0 || class.sum.low > balance {
			return false
		}
		balance -= class.sum.low
	}
	return true
}

// accountSet holds names of the member's accounts.
type accountSet map[string]bool

// isUsedBy reports whether operation debits or credits one of the accounts.
func (a accountSet) isUsedBy(operation *protocol.Operation) bool {
	return a[string(operation.DebitAccount)] || (operation.Creditor == operation.Member && a[string(operation.CreditAccount)])
}

// accountUse summarizes the rows of a request that post to one account.
type accountUse struct {
	maxDebit            uint64
	postingCount        int
	hasDebit, hasCredit bool
}

// findContendedAccounts returns the accounts on which the order of rows can change an outcome, as it can on an empty one that
// gets a credit. It cannot if only one row uses the account, or on covered, whose balances cover every pending debit. Another
// request's debit that alone exceeds the balance takes nothing from it. debits includes those of rows.
func findContendedAccounts(rows []*record, debits debitSums, getBalance func(account string) uint64) (contended, covered accountSet) {
	indexes, uses := make(map[string]int, len(rows)), make([]accountUse, 0, len(rows))
	getUse := func(account []byte) *accountUse {
		index, isKnown := indexes[string(account)]
		if !isKnown {
			index, uses = len(uses), append(uses, accountUse{})
			indexes[string(account)] = index
		}
		uses[index].postingCount++
		return &uses[index]
	}
	for row := range iterateOperations(rows) {
		use := getUse(row.DebitAccount)
		use.maxDebit = max(use.maxDebit, row.Amount)
		use.hasDebit = use.hasDebit || isDebit(row)
		if row.Creditor == row.Member {
			getUse(row.CreditAccount).hasCredit = true
		}
	}
	contended, covered = accountSet{}, accountSet{}
	for account, index := range indexes {
		use := uses[index]
		if !use.hasDebit || use.postingCount == 1 {
			continue
		}
		balance, maxAmount := getBalance(account), uint64(math.MaxUint64)
		if !use.hasCredit && use.maxDebit <= balance {
			maxAmount = balance
		}
		if debits.isCovered(account, balance, maxAmount) {
			covered[account] = true
		} else {
			contended[account] = true
		}
	}
	return contended, covered
}
