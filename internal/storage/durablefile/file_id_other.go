//go:build !linux && !darwin

package durablefile

// GetFileID identifies no file on this system, so HasFileID takes every file for a copy.
func GetFileID(string) string { return unknownFileID }
