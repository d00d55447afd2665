package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// activeSlot is the slot of the first block.
const activeSlot protocol.Slot = 2

// newActiveSigner returns a scriptedCore that is a signer, and its first block, which has a transfer.
func newActiveSigner(t *testing.T) (*scriptedCore, *protocol.Block) {
	c := newScriptedCoreAt(t, protocoltest.NewFixture(5, 5, 5), activeSlot)
	genesis := protocol.Anchor{Block: c.network.GenesisHash}
	block := c.signVariant(protocol.Header{Producer: c.listOtherProducers(activeSlot)[0], Slot: activeSlot, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}, 0)
	c.deliverMessages(&catchup.BlockResponse{Block: block})
	return c, block
}

func (c *scriptedCore) listOtherProducers(slot protocol.Slot) []protocol.MemberIndex {
	return slices.DeleteFunc(c.network.GetCurrentEpoch().GetSlotProducers(slot), func(producer protocol.MemberIndex) bool { return producer == scriptedMember })
}

// runUntil advances the Core only at its own deadlines, and passes each output to visit.
func (c *scriptedCore) runUntil(endTime time.Time, visit func(consensus.Output)) {
	for deadline := c.GetDeadline(); !deadline.After(endTime); deadline = c.GetDeadline() {
		c.now = slices.MaxFunc([]time.Time{deadline, c.now.Add(time.Microsecond)}, time.Time.Compare)
		output, err := c.Advance(c.now)
		c.requireNoError(err)
		visit(output)
	}
}

// collectInventoryTimes returns when each member is sent an inventory until endTime, with or without a preference.
func (c *scriptedCore) collectInventoryTimes(endTime time.Time, hasPreference bool) map[protocol.MemberIndex][]time.Time {
	sendTimes := map[protocol.MemberIndex][]time.Time{}
	c.runUntil(endTime, func(output consensus.Output) {
		for _, envelope := range output.Messages {
			inventory, isInventory := envelope.Message.(*forkchoice.Inventory)
			if !isInventory {
				continue
			}
			if _, isStated := inventory.GetPreference(); isStated == hasPreference {
				for _, recipient := range envelope.Recipients {
					sendTimes[recipient] = append(sendTimes[recipient], c.now)
				}
			}
		}
	})
	return sendTimes
}

func TestSignerAcknowledgesTwiceBeforeEachTurn(t *testing.T) {
	const oneWayDelay = 500 * time.Microsecond
	c, _ := newActiveSigner(t)
	sendTimes := c.collectInventoryTimes(c.network.GetSlotTime(activeSlot+6), false)
	for slot := activeSlot + 2; slot <= activeSlot+6; slot++ {
		for _, producer := range c.listOtherProducers(slot) {
			for _, leadTime := range []time.Duration{220 * time.Millisecond, 20 * time.Millisecond} {
				require.Contains(t, sendTimes[producer], c.network.GetSlotTime(slot).Add(-leadTime-oneWayDelay), "slot %d", slot)
			}
		}
	}
}

func TestSignerStatesItsPreferenceRegularlyOnceFinalityIsOverdue(t *testing.T) {
	const overdueTimeout, maxInterval = 1600 * time.Millisecond, 180 * time.Millisecond // Two rounds and 6Δ.
	c, _ := newActiveSigner(t)
	overdueTime := c.network.GetSlotTime(activeSlot).Add(overdueTimeout)
	require.Empty(t, c.collectInventoryTimes(overdueTime.Add(-time.Millisecond), true))
	sendTimes := c.collectInventoryTimes(overdueTime.Add(time.Second), true)
	for _, signer := range c.network.GetCurrentEpoch().Signers {
		require.GreaterOrEqual(t, len(sendTimes[signer]), int(time.Second/maxInterval), "signer %d", signer)
		for index, sendTime := range sendTimes[signer][1:] {
			require.LessOrEqual(t, sendTime.Sub(sendTimes[signer][index]), maxInterval)
		}
	}
}

func TestMissingBlocksAreRequestedOnceAfterTheRepairDelay(t *testing.T) {
	const repairDelay = 350 * time.Millisecond // Δ and the margin for a large block.
	c, held := newActiveSigner(t)
	expected, actual := map[protocol.Turn][]time.Time{}, map[protocol.Turn][]time.Time{}
	for slot := activeSlot; slot <= activeSlot+3; slot++ {
		for _, producer := range c.listOtherProducers(slot) {
			expected[protocol.Turn{Slot: slot, Producer: producer}] = []time.Time{c.network.GetSlotTime(slot).Add(repairDelay)}
		}
	}
	delete(expected, protocol.Turn{Slot: held.Slot, Producer: held.Producer})
	c.runUntil(c.network.GetSlotTime(activeSlot+3).Add(repairDelay), func(output consensus.Output) {
		for _, turn := range output.MissingTurns {
			actual[turn] = append(actual[turn], c.now)
		}
	})
	require.Equal(t, expected, actual)
}

func TestNoRepairIsRequestedWhileFinalityIsOverdue(t *testing.T) {
	c, _ := newActiveSigner(t)
	overdueCount := 0
	c.runUntil(c.network.GetSlotTime(activeSlot+20), func(output consensus.Output) {
		if c.GetSchedule().IsOverdue {
			overdueCount++
			require.Empty(t, output.MissingTurns)
		}
	})
	require.Positive(t, overdueCount)
}
