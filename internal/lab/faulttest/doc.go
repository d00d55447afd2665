// Package faulttest holds the tests that inject faults into real node processes and check what
// clients see. docs/guarantees.md maps each promise to its tests.
package faulttest
