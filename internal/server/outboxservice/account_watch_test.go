package outboxservice

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestOnlyFrequentlyDebitedAccountsAreLow(t *testing.T) {
	now, balances := time.Now(), map[string]uint64{"funded": 1e6, "decreasing": 1500}
	watch := accountWatch{accounts: map[string]*watchedAccount{}, getBalance: func(name string) (uint64, bool) { return balances[name], true }}
	for index := range 1000 {
		for _, name := range []string{fmt.Sprint("customer-", index), "funded", "decreasing", "empty"} {
			watch.recordDebit(now, []byte(name), 1)
			balances[name] -= min(1, balances[name])
		}
	}
	assertLowAccounts := func(now time.Time, expected ...string) {
		t.Helper()
		if actual := watch.listLowAccounts(now); !slices.Equal(expected, actual) || len(watch.accounts) > maxWatchedAccountCount {
			t.Errorf("expected %v, actual %v of %d watched accounts", expected, actual, len(watch.accounts))
		}
	}
	assertLowAccounts(now, "decreasing", "empty")
	balances["empty"] = 1e6
	assertLowAccounts(now, "decreasing")
	assertLowAccounts(now.Add(time.Hour))
}
