package byzantine

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
)

// evasionState repeats the count that honest nodes keep of this producer's late blocks. The own core does not show it.
type evasionState struct {
	// hasBeenOverdue means that the attack has delayed finality, so that honest nodes count late blocks.
	hasBeenOverdue bool
	lateBlockCount int
	lastLateAt     time.Time
}

// evadeDemotion reports whether the current block must be timely for a demotion to lapse. Otherwise it counts the block as late.
func (m *machine) evadeDemotion() bool {
	state := &m.evasion
	if state.lateBlockCount >= forkchoice.MinLateBlockCount {
		if m.now.Sub(state.lastLateAt) <= forkchoice.GetLapseTime(m.node.Network, m.getEpoch(), state.lateBlockCount) {
			return true
		}
		state.lateBlockCount = 0
	}
	if state.hasBeenOverdue {
		state.lateBlockCount, state.lastLateAt = state.lateBlockCount+1, m.now
	}
	return false
}
