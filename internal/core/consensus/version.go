package consensus

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// isLastExecutable reports whether summary activates a protocol version that this build lacks.
// Execution stops there, but the node keeps voting: a reorganization can still undo the activation,
// and its finalization needs this node's votes. handleCommit stops the node once it is final.
func isLastExecutable(summary *ledger.Summary) bool {
	return summary.Configuration.ProtocolVersion > protocol.LatestVersion
}

// GetEpochNumber returns the epoch whose messages the Core processes.
func (c *Core) GetEpochNumber() uint32 { return c.progress.committed.Configuration.Number }
