package outbox

import (
	"iter"
	"math"
	"math/bits"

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

// debitSums holds the pending debits of the node's member by account.
type debitSums map[string]*amountSum

// isDebit is false for a decision or a recall, which has its transfer's amount and a DebitAccount.
func isDebit(operation *protocol.Operation) bool {
	memberEffect, _ := operation.Kind.GetEffects()
	return memberEffect == protocol.EffectDebit
}

func (d debitSums) addDebit(operation *protocol.Operation) {
	if !isDebit(operation) {
		return
	}
	sum := d[string(operation.DebitAccount)]
	if sum == nil {
		sum = &amountSum{}
		d[string(operation.DebitAccount)] = sum
	}
	sum.addAmount(operation.Amount)
}

func (d debitSums) removeDebit(operation *protocol.Operation) {
	if sum := d[string(operation.DebitAccount)]; sum != nil && isDebit(operation) {
		sum.subtractAmount(operation.Amount)
		if *sum == (amountSum{}) {
			delete(d, string(operation.DebitAccount))
		}
	}
}

func (d debitSums) isCovered(account string, balance uint64) bool {
	sum := d[account]
	return sum == nil || (sum.high == 0 && sum.low <= balance)
}

// accountSet holds names of the member's accounts.
type accountSet map[string]bool

// isUsedBy reports whether operation debits or credits one of the accounts.
func (a accountSet) isUsedBy(operation *protocol.Operation) bool {
	return a[string(operation.DebitAccount)] || (operation.Creditor == operation.Member && a[string(operation.CreditAccount)])
}

// findContendedAccounts returns the accounts on which the order of rows can change an outcome. It cannot
// if the balance covers every pending debit, or if no row can be covered. debits includes those of rows.
func findContendedAccounts(rows iter.Seq[*protocol.Operation], debits debitSums, getBalance func(account string) uint64) accountSet {
	type accountUse struct {
		minDebit            uint64
		hasDebit, hasCredit bool
	}
	uses := map[string]*accountUse{}
	getUse := func(account []byte) *accountUse {
		if uses[string(account)] == nil {
			uses[string(account)] = &accountUse{minDebit: math.MaxUint64}
		}
		return uses[string(account)]
	}
	for row := range rows {
		use := getUse(row.DebitAccount)
		use.minDebit, use.hasDebit = min(use.minDebit, row.Amount), use.hasDebit || isDebit(row)
		if row.Creditor == row.Member {
			getUse(row.CreditAccount).hasCredit = true
		}
	}
	contended := accountSet{}
	for account, use := range uses {
		if !use.hasDebit {
			continue
		}
		balance := getBalance(account)
		if !debits.isCovered(account, balance) && (use.hasCredit || use.minDebit <= balance) {
			contended[account] = true
		}
	}
	return contended
}
