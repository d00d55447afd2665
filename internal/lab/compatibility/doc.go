// Package compatibility tests that this version reads the files that earlier versions wrote.
// Each directory in testdata holds one disk format version, and is never regenerated.
package compatibility
