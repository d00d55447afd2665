//go:build !linux

package offheap

// PreferHugePages has an effect only on Linux.
func PreferHugePages([]byte) {}
