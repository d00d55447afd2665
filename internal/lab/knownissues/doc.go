// Package knownissues holds an expected-failure test for each bug under "Known issues" in README.md.
//
// Each runs in the simulator, on a ledger whose blocks the test builds, or as a script of package reproducers on real processes.
// It passes while its bug shows, and fails once the bug is gone.
package knownissues
