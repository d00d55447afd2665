package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// collectExpiredIDs adds the expiry markers that the router sends within duration to ids.
func (f *fixture) collectExpiredIDs(ids map[protocol.OperationID]bool, duration time.Duration) {
	for timeout := time.After(duration); ; {
		select {
		case <-timeout:
			return
		case batch := <-f.sent:
			for _, operation := range batch.Operations {
				if f.isLate(&operation, batch) {
					ids[operation.ID] = true
				}
			}
		}
	}
}

func TestExpiriesOfALongStallAreSpreadOverTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallSeconds, slotsPerSecond, speed = 20, 50, 4
		f := newFixture(t)
		var transfers []protocol.Operation
		for index := range uint64(stallSeconds * slotsPerSecond) {
			transfers = append(transfers, newTransfer(1+index, 1, f.getExpiryMs(protocol.Slot(1+index))))
		}
		f.submitOperations(transfers...)
		ids := map[protocol.OperationID]bool{}
		f.collectExpiredIDs(ids, (stallSeconds+1)*time.Second)
		f.commitBatches((stallSeconds + 1) * slotsPerSecond)
		for second := 1; second <= stallSeconds/speed; second++ {
			f.collectExpiredIDs(ids, time.Second)
			if expected := second * speed * slotsPerSecond; len(ids) != expected {
				t.Fatalf("after %d s: expected %d expiries, actual %d", second, expected, len(ids))
			}
			f.commitBatches(slotsPerSecond)
		}
	})
}
