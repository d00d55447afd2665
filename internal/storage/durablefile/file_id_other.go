//go:build !linux

package durablefile

// GetFileID tells no copy from its original on this system.
func GetFileID(string) string { return "" }
