package protocol

import "fmt"

// OldestLiveVersion is the lowest protocol version on which this build votes, produces blocks and accepts operations.
// It only replays and reads the epochs of lower versions.
const OldestLiveVersion = Version3

// IsReadOnly reports whether this build can only replay and read the epoch.
func (c *Configuration) IsReadOnly() bool { return c.ProtocolVersion < OldestLiveVersion }

// CheckLiveVersion returns an error unless this build can run a new ledger on version.
func CheckLiveVersion(version uint32) error {
	if version < OldestLiveVersion || version > LatestVersion {
		return fmt.Errorf("the protocol version is %d, but this build runs only versions %d to %d", version, OldestLiveVersion, LatestVersion)
	}
	return nil
}
