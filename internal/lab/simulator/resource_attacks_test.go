package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// maxAttackLatency is the promised time to finality.
const maxAttackLatency = 12 * time.Second

// resourceAttacker is an honest core that also sends the messages of an attack, from faultStart on.
type resourceAttacker struct {
	*consensus.Core
	config   consensus.Config
	outgoing []protocol.Envelope
	lastSlot protocol.Slot
	// startSlot, if set, runs once in each slot of the attack.
	startSlot func(slot protocol.Slot)
}

func (a *resourceAttacker) isAttackSlot(slot protocol.Slot) bool {
	return slot >= a.config.Network.Timing.CountSlots(faultStart.Milliseconds())
}

func (a *resourceAttacker) Advance(now time.Time) (consensus.Output, error) {
	output, err := a.Core.Advance(now)
	if slot := a.config.Network.GetSlotAt(now); slot > a.lastSlot {
		if a.lastSlot = slot; a.startSlot != nil && a.isAttackSlot(slot) {
			a.startSlot(slot)
		}
	}
	output.Messages, a.outgoing = append(output.Messages, a.outgoing...), nil
	return output, err
}

func (a *resourceAttacker) GetDeadline() time.Time {
	return slices.MinFunc([]time.Time{a.Core.GetDeadline(), a.config.Network.GetSlotTime(a.lastSlot + 1)}, time.Time.Compare)
}

func getPaymentSigner(member protocol.MemberIndex) hashSigner {
	return hashSigner{protocoltest.NewMember(member).Keys.Payment}
}

func signAttackBatch(t *testing.T, network *protocol.Network, referenceSlot protocol.Slot, operations ...protocol.Operation) *protocol.Batch {
	batch, err := protocol.SignBatch(network.GenesisHash, getPaymentSigner(operations[0].Member), protocol.Reference{Slot: referenceSlot}, operations)
	require.NoError(t, err)
	return batch
}

// newResourceAttackConfig returns 8,000 transfers per second among 15 signers and producers, and 15 plain members.
func newResourceAttackConfig(t *testing.T) Config {
	scenario := Scenario{Name: "steady", MemberCount: 30, ProducerCount: 15, SignerCount: 15, TransfersPerSecond: 8000, Duration: 30 * time.Second}
	config, err := scenario.NewConfig(1)
	require.NoError(t, err)
	config.MeasuresOrdering = false
	return config
}

func runResourceAttack(t *testing.T, config Config) Result {
	result := runOrFail(t, config)
	t.Logf("p50 %s, p99 %s, maximum %s, %d refusals, %d omissions, %d invalid blocks, %d requested blocks, %.1f MB/s per node",
		result.GetScenarioLatency(500), result.GetScenarioLatency(990), result.GetScenarioLatency(1000), result.CountScenarioRefusals(),
		result.OmissionCount, result.InvalidBlockCount, result.RequestedBlockCount, float64(result.Costs.SizeBytes)/1e6/result.RunningTime.Seconds())
	checkLatencyLimit(t, result, 1000, faultStart-onsetDuration, maxAttackLatency)
	require.Zero(t, result.CountScenarioRefusals(), "refusals")
	return result
}
