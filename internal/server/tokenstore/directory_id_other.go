//go:build !linux

package tokenstore

func getDirectoryID(string) string { return "" }
