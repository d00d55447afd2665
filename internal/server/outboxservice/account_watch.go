package outboxservice

import (
	"slices"
	"time"
)

const (
	// maxWatchedAccountCount bounds an accountWatch. On overflow, the least debited accounts leave it.
	maxWatchedAccountCount = 256
	// minDebitCount keeps a customer who empties an account from raising an alert.
	minDebitCount = 10
	// balanceSampleInterval is the least time between two samples of an account's balance.
	balanceSampleInterval = 5 * time.Minute
)

type watchedAccount struct {
	debitCount int
	// recentAmounts are those of the latest debits.
	recentAmounts [minDebitCount]uint64
	sampledAt     time.Time
	balances      [2]uint64 // The latest two samples.
}

// accountWatch finds the most debited of millions of accounts with the Misra-Gries algorithm, and compares their
// balances with their own traffic, so that no threshold needs configuring.
type accountWatch struct {
	accounts   map[string]*watchedAccount
	getBalance func(name string) (_ uint64, exists bool)
}

func (w *accountWatch) recordDebit(now time.Time, name []byte, amount uint64) {
	account := w.accounts[string(name)]
	if account == nil && len(w.accounts) == maxWatchedAccountCount {
		w.decrementCounts()
		return
	}
	if account == nil {
		account = &watchedAccount{}
		w.accounts[string(name)] = account
	}
	account.debitCount++
	copy(account.recentAmounts[1:], account.recentAmounts[:])
	account.recentAmounts[0] = amount
	if account.debitCount >= minDebitCount && now.Sub(account.sampledAt) >= balanceSampleInterval {
		balance, _ := w.getBalance(string(name))
		account.sampledAt, account.balances = now, [2]uint64{balance, account.balances[0]}
	}
}

func (w *accountWatch) decrementCounts() {
	for name, account := range w.accounts {
		account.debitCount--
		if account.debitCount == 0 {
			delete(w.accounts, name)
		}
	}
}

// listLowAccounts returns the accounts that have lost more than half of a sampled balance, or cannot repeat any
// recent debit. It deletes those that are no longer debited.
func (w *accountWatch) listLowAccounts(now time.Time) (names []string) {
	for name, account := range w.accounts {
		if account.debitCount < minDebitCount {
			continue
		}
		balance, exists := w.getBalance(name)
		if !exists || now.Sub(account.sampledAt) > 2*balanceSampleInterval {
			delete(w.accounts, name)
		} else if balance < max(slices.Max(account.balances[:])/2, slices.Min(account.recentAmounts[:])) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
