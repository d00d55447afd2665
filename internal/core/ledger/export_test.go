package ledger

import "testing"

// CountCachedValues returns the layers and overlay entries that the executor holds.
func (e *Executor) CountCachedValues() int {
	return len(e.layers) + e.branch.accounts.count + e.branch.consumptions.count
}

// SetMaxReturnedTotalCount replaces the limit until the test ends.
func SetMaxReturnedTotalCount(t *testing.T, count int) {
	previous := maxReturnedTotalCount
	maxReturnedTotalCount = count
	t.Cleanup(func() { maxReturnedTotalCount = previous })
}
