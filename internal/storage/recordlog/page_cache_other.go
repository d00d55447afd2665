//go:build !linux

package recordlog

import "github.com/cockroachdb/pebble/v2/vfs"

// evictPages leaves the page cache to the system.
func evictPages(vfs.File, int64) {}
