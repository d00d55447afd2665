package apitest

import "time"

// FinalizeBatchesUntil is FinalizeUntil with an empty block only when the ledger time is behind the clock.
// A slow request therefore does not expire sooner than at a real node.
func (l *Ledger) FinalizeBatchesUntil(description string, isDone func() bool) {
	l.t.Helper()
	l.waitUntil(description, func() bool {
		if batches := l.takeBatches(); len(batches) > 0 || l.lastSlot < l.network.GetSlotAt(time.Now().Add(l.timeOffset)) {
			l.finalizeBatches(batches)
		}
		return isDone()
	})
}
