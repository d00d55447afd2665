package consensus

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestStallOfADayStillSlowsBlockProduction(t *testing.T) {
	t.Parallel()
	timing := protocol.GetDefaultTiming()
	blockCount := int(timing.CountSlots((24 * time.Hour).Milliseconds())) / stalledSlotStride * protocol.GetDefaultParameters().ProducersPerSlot
	usedSlotInterval := time.Duration(stalledSlotStride*timing.SlotMs) * time.Millisecond
	testtier.RequireKnownIssue(t, "stall-cost-grows-with-backlog", getChoiceInterval(blockCount) > usedSlotInterval)
}
