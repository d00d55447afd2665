package transport

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IsLaneWarm reports whether lane stays connected between self and other without traffic. The simulator follows it.
func IsLaneWarm(epoch *protocol.Epoch, self, other protocol.MemberIndex, lane Lane) bool {
	return selectWarmLanes(epoch, self, other)[lane]
}

// GetIdleTimeout returns how long any other lane stays connected after its last message.
func GetIdleTimeout() time.Duration { return defaultTiming.idleTimeout }
