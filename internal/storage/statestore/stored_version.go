package statestore

import "github.com/cockroachdb/pebble/v2/vfs"

// PeekProtocolVersion returns a protocol version that the store in directory has reached, without opening it. It returns 0
// if the savepoint is in the first epoch or unreadable; Open reports the latter.
func PeekProtocolVersion(fs vfs.FS, directory string) uint32 {
	savepoint, err := peekSavepoint(fs, directory)
	if err != nil || len(savepoint.transitions) == 0 {
		return 0
	}
	return savepoint.transitions[len(savepoint.transitions)-1].Configuration.ProtocolVersion
}
