package outbox

import (
	"iter"
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The covered rows of a request leave in any order, so a debit through another node of the member must not take their funds.
// A node announces what each of their accounts can spare, and the others hold the debits that exceed it.

const (
	// surplusLifetime is how long a Surplus applies unless it is announced again.
	surplusLifetime = time.Second
	// maxSurplusCount bounds the accounts that the member's other nodes have announced. Further ones are ignored.
	maxSurplusCount = 1 << 14
	// minAnnouncedRowCount is the number of ordered rows from which a write waits for its announcement. Fewer usually share a batch.
	minAnnouncedRowCount = 100
)

// Surplus is the balance of an account minus the pending debits of one node. The execution of those does not change it.
type Surplus struct {
	Account string
	Amount  uint64
}

type announcedSurplus struct {
	amount    uint64
	expiresAt time.Time
}

// ListOrderedAccounts returns the debit accounts of the ordered rows of w, or nil if it has few. It may run concurrently with the machine.
func (w *Write) ListOrderedAccounts() iter.Seq[string] {
	var rowCount int
	for _, item := range w.items {
		if item.isHeld {
			rowCount++
		}
	}
	if rowCount < minAnnouncedRowCount {
		return nil
	}
	accounts := accountSet{}
	for _, item := range w.items {
		if item.isHeld && isDebit(item.operation) {
			accounts[string(item.operation.DebitAccount)] = true
		}
	}
	return maps.Keys(accounts)
}

// ListCoveredSurpluses is ListSurpluses for the accounts with covered rows in transit.
func (m *Machine) ListCoveredSurpluses(limit int) []Surplus {
	return m.ListSurpluses(maps.Keys(m.coveredRowCounts), limit)
}

// ListSurpluses returns those of up to limit of accounts. A debit that alone exceeds the balance takes nothing.
func (m *Machine) ListSurpluses(accounts iter.Seq[string], limit int) (list []Surplus) {
	for account := range accounts {
		if len(list) == limit {
			break
		}
		balance := m.getBalance(account)
		amount := balance
		for _, class := range m.debits[account] {
			switch {
			case class.minAmount > balance:
			case class.sum.high > 0:
				amount = 0
			default:
				amount -= min(amount, class.sum.low)
			}
		}
		list = append(list, Surplus{account, amount})
	}
	return list
}

// AddSurpluses reports what another node of the member has announced.
func (m *Machine) AddSurpluses(list []Surplus) {
	now := m.config.GetTime()
	if m.announced.surpluses == nil {
		m.announced.surpluses = map[string]announcedSurplus{}
	}
	maps.DeleteFunc(m.announced.surpluses, func(_ string, known announcedSurplus) bool { return now.After(known.expiresAt) })
	for _, added := range list {
		if _, isKnown := m.announced.surpluses[added.Account]; isKnown || len(m.announced.surpluses) < maxSurplusCount {
			m.announced.surpluses[added.Account] = announcedSurplus{added.Amount, now.Add(surplusLifetime)}
		}
	}
}

// exceedsSurplus is overtakesCoveredRows for the rows of the member's other nodes.
func (m *Machine) exceedsSurplus(operation *protocol.Operation) bool {
	surplus, isKnown := m.announced.surpluses[string(operation.DebitAccount)]
	if !isKnown || !isDebit(operation) || m.config.GetTime().After(surplus.expiresAt) {
		return false
	}
	account := string(operation.DebitAccount)
	balance := m.getBalance(account)
	return operation.Amount <= balance && !m.debits.isCovered(account, surplus.amount, balance)
}
