package outbox

import (
	"errors"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The member offers 40,000 operations per second for 20 s, in requests of 400.
func TestPeakRateLimitsAdmissionWithoutQueueDelay(t *testing.T) {
	const requestOperationCount, requestCount, requestInterval = 400, 2000, 10 * time.Millisecond
	for name, test := range map[string]struct {
		quotaWeight              uint16
		sizeBytes, expectedCount int
	}{
		"small operations": {0, 100, 40_000 + 20*15_000},
		"2 KiB operations": {0, 2048, 10_000 + 20*3750 + requestOperationCount/2},
		"quota weight 1":   {1, 100, 40_000 + 20*1500},
		"quota weight 40":  {40, 100, 800_000},
	} {
		fixture := protocoltest.NewFixture(4, 4, 4)
		fixture.Genesis.Configuration.Members[0].QuotaWeight = test.quotaWeight
		now, actualCount := time.Unix(0, 0), 0
		m := newMachine(Config{}, chaintest.NewChain(t, fixture).CommitBlock(1).Summary, &Router{})
		m.config.GetTime = func() time.Time { return now }
		m.router.status.Store(&routerStatus{})
		for range requestCount {
			now = now.Add(requestInterval)
			if err := m.CheckFairShare(); err == nil {
				m.limiter.chargeAdmission(requestOperationCount, requestOperationCount*test.sizeBytes)
				actualCount += requestOperationCount
			} else if !errors.Is(err, ErrOverloaded) {
				t.Fatalf("%s: error is %v, expected %v", name, err, ErrOverloaded)
			}
		}
		if actualCount != test.expectedCount {
			t.Errorf("%s: expected %d admitted operations, actual %d", name, test.expectedCount, actualCount)
		}
	}
}
