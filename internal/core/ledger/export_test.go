package ledger

import "testing"

// CountCachedValues returns the layers and overlay entries that the executor holds.
func (e *Executor) CountCachedValues() int {
	return len(e.layers) + e.branch.accounts.count + e.branch.consumptions.count
}

// SetMaxReturnedTotalCount replaces the limit until the test ends.
func SetMaxReturnedTotalCount(t *testing.T, count int) {
	previous := MaxReturnedTotalCount
	MaxReturnedTotalCount = count
	t.Cleanup(func() { MaxReturnedTotalCount = previous })
}

// SetMaxFingerprintCount replaces the limit until the test ends.
func SetMaxFingerprintCount(t testing.TB, count uint64) {
	previous := maxFingerprintCount
	maxFingerprintCount = count
	t.Cleanup(func() { maxFingerprintCount = previous })
}

// CountFingerprintRecords returns the size of the two tables of fingerprints.
func (r *Records) CountFingerprintRecords() int {
	return r.countKeys(tableFingerprints) + r.countKeys(tableFingerprintSlots)
}
