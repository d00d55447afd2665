package protocol

import "sync/atomic"

// The protocol versions. An epoch's version selects its encodings and its rules of validity, voting and execution.
const (
	Version1 = 1
	Version2 = 2

	// Version is the highest version whose rules are frozen. New ledgers start on it.
	Version = Version1
	// LatestVersion is the highest version that this build has rules for.
	LatestVersion = Version2
)

var isLatestVersionEnabled atomic.Bool

// EnableLatestVersion lets the nodes of this process start and activate LatestVersion, which has the lower
// latency (journal/slot-votes.md). It is off because the formats of that version may still change without a
// migration. Only the lab and tests call it.
func EnableLatestVersion() { isLatestVersionEnabled.Store(true) }

// GetMaxVersion returns the highest version that the nodes of this process run and advertise.
func GetMaxVersion() uint32 {
	if isLatestVersionEnabled.Load() {
		return LatestVersion
	}
	return Version
}

// IsVersion2 reports whether the rules of version 2 apply to the epoch.
func (c *Configuration) IsVersion2() bool { return c.ProtocolVersion >= Version2 }
