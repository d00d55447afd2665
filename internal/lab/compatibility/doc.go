// Package compatibility tests that this version reads the files that earlier versions wrote.
// Each directory in testdata holds the files of one version, and is never regenerated.
package compatibility
