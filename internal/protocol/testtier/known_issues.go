package testtier

import "testing"

// RequireKnownIssue is the assertion of an expected-failure test outside internal/lab/knownissues. name must be a literal
// that the README's known issues list, and isShown reports whether the bug has shown.
func RequireKnownIssue(t testing.TB, name string, isShown bool) {
	t.Helper()
	if !isShown {
		t.Fatalf("%s no longer shows; if it is fixed, assert the correct behavior and remove its name from README.md", name)
	}
}
