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

// Enable turns the assertions on for the rest of the process.
func Enable() { isEnabled.Store(true) }

// IsEnabled reports whether the caller must run its assertions.
func IsEnabled() bool { return isEnabled.Load() }

// ReportViolation panics with the description of a violated invariant. No peer's input may reach it.
func ReportViolation(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
