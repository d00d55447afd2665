// Package faulttest holds the tests that inject faults into real node processes and check what
// clients see. docs/reference/tested-promises.md maps each promise to its tests.
package faulttest
