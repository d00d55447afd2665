// Package knownissues holds an expected-failure test for each bug under "Known issues" in README.md.
//
// Each runs in the simulator or on a ledger whose blocks the test builds, so it is deterministic. It passes while its bug shows, and fails once the bug is gone.
package knownissues
