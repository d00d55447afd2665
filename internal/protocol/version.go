package protocol

// The protocol versions. An epoch's version selects its encodings and its rules of validity, voting and execution.
// A released version is frozen: changing an encoding or a rule needs a new version.
const (
	Version1 = 1
	Version2 = 2
	Version3 = 3
	Version4 = 4
	Version5 = 5

	// LatestVersion is the highest version that this build runs and advertises. New ledgers start on it.
	LatestVersion = Version5
)

// IsVersion2 reports whether the rules of version 2 apply to the epoch.
func (c *Configuration) IsVersion2() bool { return c.ProtocolVersion >= Version2 }

// IsVersion3 reports whether the rules of version 3 apply to the epoch. They include those of version 2.
func (c *Configuration) IsVersion3() bool { return c.ProtocolVersion >= Version3 }

// IsVersion4 reports whether the rules of version 4 apply to the epoch. IsVersion3 then holds too.
func (c *Configuration) IsVersion4() bool { return c.ProtocolVersion >= Version4 }

// IsVersion5 reports whether the rules of version 5 apply to the epoch. IsVersion4 then holds too.
func (c *Configuration) IsVersion5() bool { return c.ProtocolVersion >= Version5 }
