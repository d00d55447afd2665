package api_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestEventsOfVaryingSizeArriveOnceAndInOrder(t *testing.T) {
	for _, coreCount := range []int{1, 64} { // Only the second node has idle cores for parallel encoding.
		previousCount := runtime.GOMAXPROCS(coreCount)
		ledger := apitest.NewLedger(t, 1)
		runtime.GOMAXPROCS(previousCount)
		ledger.StartFinalizing()
		memos := map[string]string{}
		for _, memoSizeBytes := range []int{2048, 0, 0, 2048} {
			transfers := newTransfers(500, strings.Repeat("m", memoSizeBytes))
			for _, result := range must(ledger.Nodes[0].Client.SubmitTransfers(t.Context(), transfers, wait)) {
				memos[result.ID] = result.Memo
			}
		}
		var position uint64
		for event, err := range ledger.Nodes[0].Client.StreamEvents(t.Context(), client.EventQuery{}) {
			if err != nil || *event.Position != position || event.Memo != memos[event.ID] {
				t.Fatalf("%d cores: expected position %d, actual cursor %s with error %v", coreCount, position, event.Cursor, err)
			}
			position++
			if position == uint64(len(memos)) {
				break
			}
		}
	}
}
