package consensus

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Repair names the blocks to request from the signers as shards: those of Turns, other than Held.
type Repair struct {
	Turns []protocol.Turn
	Held  []protocol.Hash
}

func (c *Core) requestRepair(_ time.Time, turns []protocol.Turn, held []protocol.Hash) { //nolint:unused // Acknowledged citations will call it.
	c.output.Repair = Repair{append(c.output.Repair.Turns, turns...), append(c.output.Repair.Held, held...)}
}
