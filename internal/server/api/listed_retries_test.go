package api_test

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// Allocated bytes stand in for time, since they do not depend on the machine's load. So the test is not parallel.
func TestListingOfAnIDIsLinearInItsRetries(t *testing.T) {
	s, transfer := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4))), newScenarioTransfer(1, uncoveredAmount)
	rejection := s.commitOperation(transfer)
	measureAfterRetries := func(addedCount int) (minBytes uint64) {
		for range addedCount {
			rejection = s.commitOperation(newFollowingAttempt(transfer, rejection))
		}
		minBytes = math.MaxUint64
		for range 5 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			require.Equal(t, []string{"rejected"}, listStatuses(s.debtor, "/v1/transfers?limit=1000"))
			runtime.ReadMemStats(&after)
			minBytes = min(minBytes, after.TotalAlloc-before.TotalAlloc)
		}
		return minBytes
	}
	bytesAt50 := measureAfterRetries(50)
	bytesAt400 := measureAfterRetries(350)
	t.Logf("a page allocates %d bytes with 50 retries, and %d with 400", bytesAt50, bytesAt400)
	require.Less(t, bytesAt400, 16*bytesAt50)
}
