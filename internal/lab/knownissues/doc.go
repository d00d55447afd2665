// Package knownissues holds an expected-failure test for each bug under "Known issues" in README.md that can be shown.
//
// A test is a Python script, testdata/AREA/NAME.py, that runs real nodes, or a Go test where they cannot reach the state. It exits with 1 if the bug shows, with 0 if the
// promise holds, and with 2 if its set-up failed. With --control it omits the trigger. A file name with an underscore is a library.
package knownissues
