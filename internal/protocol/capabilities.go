package protocol

// MessageTypeSet is a bit set of message types.
type MessageTypeSet [32]byte

// Contains reports whether messageType is in the set.
func (s MessageTypeSet) Contains(messageType MessageType) bool {
	return s[messageType/8]&(1<<(messageType%8)) != 0
}

// AddType adds messageType to the set.
func (s *MessageTypeSet) AddType(messageType MessageType) { s[messageType/8] |= 1 << (messageType % 8) }

// Capabilities is what a peer's build implements. It is the peer's own claim, so it may select a
// peer or a message, but never decide validity.
type Capabilities struct {
	// ProtocolVersion is the highest version that the build can run.
	ProtocolVersion uint32
	MessageTypes    MessageTypeSet
}

// requiredMessageTypeRanges holds the first and last types that every build handles: those of
// release 0.1.0. It never changes, because that release disconnects on any other type.
var requiredMessageTypeRanges = [][2]MessageType{{16, 21}, {31, 31}, {32, 32}, {48, 57}, {64, 67}, {80, 85}}

// NewCapabilities returns the capabilities of a build that handles optionalTypes besides the required types.
func NewCapabilities(protocolVersion uint32, optionalTypes ...MessageType) Capabilities {
	capabilities := Capabilities{ProtocolVersion: protocolVersion}
	for _, bounds := range requiredMessageTypeRanges {
		for messageType := bounds[0]; messageType <= bounds[1]; messageType++ {
			capabilities.MessageTypes.AddType(messageType)
		}
	}
	for _, messageType := range optionalTypes {
		capabilities.MessageTypes.AddType(messageType)
	}
	return capabilities
}
