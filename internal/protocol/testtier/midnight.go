package testtier

import "time"

// midnightMargin exceeds the ledger time that passes in a test of a daily sum.
const midnightMargin = 2 * time.Minute

// AvoidMidnight sleeps until the next UTC day if that begins within midnightMargin. A test that needs a single day of
// ledger time calls it before it starts its ledger.
func AvoidMidnight() {
	const day = 24 * time.Hour
	if remaining := time.Until(time.Now().Truncate(day).Add(day)); remaining < midnightMargin {
		time.Sleep(remaining + time.Second)
	}
}
