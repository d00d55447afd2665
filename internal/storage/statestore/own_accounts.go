package statestore

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ListAccounts returns up to limit of the member's own accounts at one head, by name from firstName on.
func (s *memberReader) ListAccounts(firstName string, limit int) (accounts []ledger.AccountChange, _ Head, _ error) {
	s.accounts.ListNames(s.config.Self, firstName, 1) // Its first scan must not delay a commit.
	s.applyMutex.RLock()
	defer s.applyMutex.RUnlock()
	for _, name := range s.accounts.ListNames(s.config.Self, firstName, limit) {
		account, _, err := s.accounts.GetVerified(s.config.Self, []byte(name))
		if err != nil {
			return nil, Head{}, s.stopOnError(err)
		}
		accounts = append(accounts, ledger.AccountChange{Member: s.config.Self, Name: []byte(name), Account: account})
	}
	return accounts, s.GetHead(), nil
}

// ReadOpeningBalances returns the balance before fromSlot of each account that ListAccounts returned with head,
// or a PrunedError if the history has a gap since then, or disputed times around it. It reads one record per account.
func (s *memberReader) ReadOpeningBalances(accounts []ledger.AccountChange, head Head, fromSlot protocol.Slot) ([]uint64, error) {
	gaps := s.GetCoverage().Gaps
	if _, err := findGapAfter(gaps, StatementQuery{FromSlot: fromSlot}); err != nil {
		return nil, err
	}
	if disputed := s.findDisputedRange(StatementQuery{FromSlot: fromSlot, ToSlot: fromSlot}); disputed != nil && fromSlot > 0 {
		return nil, disputed.newError()
	}
	from, err := s.findFirstPosition(head, fromSlot)
	if err != nil {
		return nil, err
	}
	balances := make([]uint64, len(accounts))
	for index, account := range accounts {
		_, first, err := s.history.ReadLines(account.Name, from, from, 0)
		if balances[index] = account.Balance; first != nil {
			balances[index], err = balanceReader{s, account.Name, gaps}.resolveBalanceBefore(*first)
		}
		if err != nil {
			return nil, err
		}
	}
	return balances, nil
}
