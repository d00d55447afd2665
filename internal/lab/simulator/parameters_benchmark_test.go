package simulator

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// parameterVariant is one row of journal/decisions/consensus/parameters.md. A k of 0 is the default, or the honest anticone size.
type parameterVariant struct{ slotMs, producersPerSlot, k int }

var parameterVariants = []parameterVariant{
	{200, 2, 0},
	{100, 2, 0}, {400, 2, 0},
	{200, 1, 0}, {200, 4, 0},
	{200, 2, 2}, {200, 2, 4}, {200, 2, 8}, {200, 2, 128},
	{100, 1, 0}, {400, 4, 0},
}

// BenchmarkParameters reports latency against skipped views, red blocks and anchor overrides, with 100
// signers and 50 producers, over one minute. Each iteration is another seed, and all are pooled.
func BenchmarkParameters(b *testing.B) {
	for _, scenario := range [][2]string{
		{"wan", "healthy"}, {"wan", "crash"}, {"wan", "mixed"}, {"wan", "equivocate"}, {"harsh", "healthy"}, {"harsh", "crash"}, {"harsh", "mixed"},
	} {
		for _, variant := range parameterVariants {
			name := fmt.Sprintf("%s/%s/slot%d-producers%d-k%d", scenario[0], scenario[1], variant.slotMs, variant.producersPerSlot, variant.k)
			b.Run(name, func(b *testing.B) { measureParameters(b, scenario[0], scenario[1], variant) })
		}
	}
}

func measureParameters(b *testing.B, network, fault string, variant parameterVariant) {
	slots := labnet.SlotParameters{SlotDuration: time.Duration(variant.slotMs) * time.Millisecond, ProducersPerSlot: variant.producersPerSlot, K: variant.k}
	var pooled Result
	var worstP99 time.Duration
	for seed := uint64(1); b.Loop(); seed++ {
		config := newAttackConfig(seed, network, fault, 50, 100, time.Minute)
		config.VoteDissemination = voterelay.ModeDirect
		config.AdjustGenesis = func(genesis *protocol.Genesis) {
			if err := slots.Apply(&genesis.Timing, &genesis.Configuration.Parameters); err != nil {
				b.Fatal(err)
			}
		}
		result, err := Run(config)
		if err != nil {
			b.Fatal(err)
		}
		worstP99 = max(worstP99, result.GetLatency(990, faultStart-onsetDuration, math.MaxInt64))
		pooled.AddResult(&result)
	}
	reportLatency(b, &pooled)
	b.ReportMetric(worstP99.Seconds(), "worst-p99-s")
	b.ReportMetric(100*float64(pooled.RedBlockCount)/float64(pooled.FinalBlockCount), "red-%")
	b.ReportMetric(100*float64(pooled.AnchorOverrideCount)/float64(pooled.FinalizationCount), "override-%")
	b.ReportMetric(100*float64(pooled.TieBreakViewCount)/float64(pooled.FinalizationCount), "tie-break-%")
	b.ReportMetric(float64(len(pooled.CommitTimes))/float64(b.N)/(faultStart+time.Minute).Seconds(), "checkpoints/s")
}

func reportLatency(b *testing.B, pooled *Result) {
	b.ReportMetric(pooled.GetLatency(500, faultStart-onsetDuration, math.MaxInt64).Seconds(), "p50-s")
	b.ReportMetric(pooled.GetLatency(990, faultStart-onsetDuration, math.MaxInt64).Seconds(), "p99-s")
	b.ReportMetric(100*float64(pooled.SkippedViewCount)/float64(pooled.FinalizationCount), "skipped-%")
}
