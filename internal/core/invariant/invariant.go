// Package invariant switches the core's assertions. They are on in test binaries and in the simulator.
// In a node, each group of assertions costs one load and one branch.
package invariant

import (
	"fmt"
	"sync/atomic"
	"testing"
)

var isEnabled atomic.Bool

func init() { isEnabled.Store(testing.Testing()) }

// Enable turns the assertions on for the whole process.
func Enable() { isEnabled.Store(true) }

// DisableDuring turns the assertions off until b ends, so that it measures the code that a node runs.
func DisableDuring(b *testing.B) {
	isEnabled.Store(false)
	b.Cleanup(Enable)
}

// IsEnabled reports whether the caller must run its assertions.
func IsEnabled() bool { return isEnabled.Load() }

// ReportViolation panics with the description of a violated invariant. No peer's input may reach it.
func ReportViolation(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
