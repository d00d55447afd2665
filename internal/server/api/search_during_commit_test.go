package api_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// A search reads the outbox before the index, so both have a transfer that becomes final in between.
// It calls GetStatus at its start and before it reads each transfer from the outbox, and each subtest commits at one of these calls.
func TestSearchListsEachTransferOnceIfItBecomesFinalDuringTheRequest(t *testing.T) {
	t.Parallel()
	const transferCount, maxCallCount = 2, 5
	for commitCallIndex := range maxCallCount {
		t.Run(fmt.Sprint("commit at call ", commitCallIndex), func(t *testing.T) {
			t.Parallel()
			ledger := apitest.NewLedger(t, 1)
			debtor := ledger.Nodes[0]
			var expected, actual []string
			for range transferCount {
				transfer := submitStandingOrder(t, ledger, debtor, 30*time.Minute)
				ledger.ExecuteBlock(1)
				ledger.WaitUntilStatus(debtor, transfer.ID, client.StatusTentative)
				expected = append(expected, transfer.ID)
			}
			setStatusHookAtCall(t, debtor, commitCallIndex, ledger.Commit)
			for _, transfer := range must(debtor.Client.SearchTransfers(t.Context(), client.SearchQuery{Reference: "e2e-1"})).Transfers {
				actual = append(actual, transfer.ID)
			}
			require.ElementsMatch(t, expected, actual)
		})
	}
}

// setStatusHookAtCall calls hook in the call of node.GetStatus with callIndex, unless the test has ended before.
func setStatusHookAtCall(t *testing.T, node *apitest.Node, callIndex int, hook func()) {
	var mutex sync.Mutex // The node's background tasks call GetStatus too.
	var countCall func()
	countCall = func() {
		mutex.Lock()
		defer mutex.Unlock()
		if callIndex--; callIndex >= 0 {
			node.SetStatusHook(countCall)
		} else if hook != nil {
			hook()
		}
	}
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		hook = nil
	})
	node.SetStatusHook(countCall)
}
