package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// newDisseminationConfig adds a fault to those of newAttackConfig. With "silent-relays", a third of the
// signers stay connected, and so are chosen as relays, but send no finality message from faultStart on.
func newDisseminationConfig(seed uint64, network, fault string, producerCount, signerCount int, duration time.Duration) Config {
	if fault != "silent-relays" {
		return newAttackConfig(seed, network, fault, producerCount, signerCount, duration)
	}
	config := newAttackConfig(seed, network, "healthy", producerCount, signerCount, duration)
	config.ByzantineMembers = listFaultyThird(producerCount, signerCount)
	config.NewHooks = func(member protocol.MemberIndex, startTime time.Time) Hooks {
		return Hooks{WrapMachine: func(core *consensus.Core, _ consensus.Config) consensus.Machine {
			return silentRelay{core, member, startTime.Add(faultStart)}
		}}
	}
	return config
}

type silentRelay struct {
	*consensus.Core
	self       protocol.MemberIndex
	silentFrom time.Time
}

func (r silentRelay) Advance(now time.Time) (consensus.Output, error) {
	output, err := r.Core.Advance(now)
	for _, envelopes := range [][]protocol.Envelope{output.Messages, output.SyncedMessages} {
		for index, envelope := range envelopes {
			messageType := envelope.Message.GetType()
			if now.After(r.silentFrom) && messageType.GetRange() == protocol.FirstFinalityMessageType && messageType != finality.TypeCertificateRequest {
				envelopes[index].Recipients = nil
			}
		}
	}
	return output, err
}

// BenchmarkDissemination reports latency, and the finality messages and signature checks per honest signer
// and view, over a minute with 100 signers and 15 s with 400. Each iteration is another seed, and all are pooled.
func BenchmarkDissemination(b *testing.B) {
	for _, signerCount := range []int{100, 400} {
		for _, network := range []string{"wan", "harsh"} {
			for _, fault := range []string{"healthy", "crash", "silent-relays", "mixed"} {
				for _, mode := range []voterelay.Mode{voterelay.ModeDirect, voterelay.ModeRegional} {
					b.Run(fmt.Sprintf("%d/%s/%s/%s", signerCount, network, fault, mode), func(b *testing.B) {
						measureDissemination(b, func(seed uint64) Config {
							config := newDisseminationConfig(seed, network, fault, 50, signerCount, time.Minute*100/time.Duration(signerCount))
							config.VoteDissemination = mode
							return config
						})
					})
				}
			}
		}
	}
}

func measureDissemination(b *testing.B, newConfig func(seed uint64) Config) {
	var pooled Result
	totals := map[string]uint64{}
	for seed := uint64(1); b.Loop(); seed++ {
		result, err := Run(newConfig(seed))
		if err != nil {
			b.Fatal(err)
		}
		pooled.AddResult(&result)
		totals["messages/view"] += result.Costs.FinalityMessageCount
		totals["bytes/view"] += result.Costs.FinalitySizeBytes
		totals["single-checks/view"] += result.Costs.SingleSignatureCount
		totals["batched-checks/view"] += result.Costs.BatchedSignatureCount
		totals["fallbacks/view"] += result.VoteFallbackCount
	}
	reportLatency(b, &pooled)
	for unit, total := range totals {
		b.ReportMetric(float64(total)/float64(pooled.FinalizationCount), unit)
	}
}
