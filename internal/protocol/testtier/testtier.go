// Package testtier separates the quick tests of `go test ./...` from the full set that CI runs.
package testtier

import (
	"os"
	"testing"
)

// IsFull reports whether LINDQVIST_TESTS=full selects the full set.
func IsFull() bool { return os.Getenv("LINDQVIST_TESTS") == "full" }

// RequireFull skips a slow test unless the full set is selected.
func RequireFull(t testing.TB) {
	t.Helper()
	if !IsFull() {
		t.Skip("set LINDQVIST_TESTS=full to run this slow test")
	}
}

// SelectSeedCount returns the count of the selected set.
func SelectSeedCount(quickCount, fullCount uint64) uint64 {
	if IsFull() {
		return fullCount
	}
	return quickCount
}
