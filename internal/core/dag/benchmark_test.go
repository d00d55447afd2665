package dag

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// workload generates one block per slot, each visible to the others after about inFlightCount slots.
type workload struct {
	*DAG
	random         *rand.Rand
	inFlightCount  int
	isPruned       bool
	isLossy        bool // Every hundredth block is never referenced.
	inFlight, tips []*protocol.Header
	slot           protocol.Slot
	anchor         protocol.Anchor
}

func newWorkload(k, inFlightCount int, mergeDepthSlots protocol.Slot) *workload {
	config := makeConfig(makeParameters(k, 192, 10*k), mergeDepthSlots)
	config.GetPriority = func(slot protocol.Slot, _ protocol.MemberIndex) uint64 { return uint64(slot) }
	return &workload{
		DAG: New(config), random: rand.New(rand.NewPCG(1, 1)), inFlightCount: inFlightCount,
		tips: []*protocol.Header{{Hash: config.GenesisHash}}, anchor: protocol.Anchor{Block: config.GenesisHash},
	}
}

func (w *workload) insertNext(b *testing.B) *Block {
	w.slot++
	// A random delivery count makes the block times irregular, with a mean of inFlightCount blocks in flight.
	for len(w.inFlight) > w.inFlightCount*3/4+w.random.IntN(w.inFlightCount/2) {
		delivered := w.inFlight[0]
		w.inFlight = w.inFlight[1:]
		if block := w.GetBlock(delivered.Hash); !w.isLossy || block.Slot%100 != 0 {
			remaining := w.tips[:0]
			for _, tip := range w.tips {
				if !block.HasInPast(w.GetBlock(tip.Hash)) {
					remaining = append(remaining, tip)
				}
			}
			w.tips = append(remaining, delivered)
		}
	}
	header := &protocol.Header{Slot: w.slot, Anchor: w.anchor, Parents: append(make([]protocol.Hash, 0, 1+len(w.tips)), w.anchor.Block)}
	binary.BigEndian.PutUint64(header.Hash[:], uint64(w.slot))
	for _, tip := range w.tips {
		if tip.Hash != w.anchor.Block {
			header.Parents = append(header.Parents, tip.Hash)
		}
	}
	block, err := w.Insert(header)
	if err != nil {
		b.Fatal(err)
	}
	w.inFlight = append(w.inFlight, header)
	if w.slot%500 == 0 {
		if w.isPruned {
			w.SetFinal(w.GetBlock(w.anchor.Block))
		}
		parent := block.SelectedParent
		w.anchor = protocol.Anchor{View: protocol.View{Number: uint64(w.slot)}, Block: parent.Hash, Slot: parent.Slot}
	}
	return block
}

func getHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkInsert includes header generation and garbage collection.
func BenchmarkInsert(b *testing.B) {
	invariant.DisableDuring(b)
	for _, test := range []struct {
		k, inFlightCount, historyCount int
		isPruned, isLossy              bool
	}{
		{32, 10, 100_000, true, false},
		{124, 50, 1000, false, false},
		{124, 50, 100_000, false, false},
		{124, 50, 1_000_000, false, false},
		{124, 50, 1_000_000, true, false},
		{124, 50, 1_000_000, true, true},
	} {
		name := fmt.Sprintf("k=%d/in_flight=%d/history=%d/pruned=%t/lossy=%t", test.k, test.inFlightCount, test.historyCount, test.isPruned, test.isLossy)
		b.Run(name, func(b *testing.B) {
			initialBytes := getHeapBytes()
			w := newWorkload(test.k, test.inFlightCount, 12_000)
			w.isPruned, w.isLossy = test.isPruned, test.isLossy
			for range test.historyCount {
				w.insertNext(b)
			}
			memberCount, inFlightCount := 0, 0
			initialSeconds := getCPUSeconds(b)
			for b.Loop() {
				memberCount += len(w.insertNext(b).mergeset)
				inFlightCount += len(w.inFlight)
			}
			b.ReportMetric(float64(b.N)/(getCPUSeconds(b)-initialSeconds), "blocks/cpu-s")
			b.ReportMetric(float64(memberCount)/float64(b.N), "mergeset")
			b.ReportMetric(float64(inFlightCount)/float64(b.N), "in-flight")
			b.ReportMetric((getHeapBytes()-initialBytes)/float64(w.GetBlockCount()), "B/retained")
		})
	}
}

// BenchmarkHistoryRatio alternates between a short and a long history, so that a machine's varying
// speed affects both alike. They share one heap, so only BenchmarkInsert separates garbage collection.
func BenchmarkHistoryRatio(b *testing.B) {
	invariant.DisableDuring(b)
	measureInserts := func(w *workload, blockCount int) float64 {
		initialSeconds := getCPUSeconds(b)
		for range blockCount {
			w.insertNext(b)
		}
		return getCPUSeconds(b) - initialSeconds
	}
	const timedBlockCount = 1000
	long := newWorkload(124, 50, 12_000)
	measureInserts(long, 1_000_000)
	var shortSeconds, longSeconds float64
	for b.Loop() {
		short := newWorkload(124, 50, 12_000)
		measureInserts(short, 1000)
		shortSeconds += measureInserts(short, timedBlockCount)
		longSeconds += measureInserts(long, timedBlockCount)
	}
	b.ReportMetric(shortSeconds*1e6/float64(b.N*timedBlockCount), "short-µs/block")
	b.ReportMetric(longSeconds*1e6/float64(b.N*timedBlockCount), "long-µs/block")
}

func BenchmarkSelectParents(b *testing.B) {
	invariant.DisableDuring(b)
	for _, test := range []struct {
		name                      string
		branchLength, branchCount int
	}{{"siblings", 0, 5000}, {"branch", 6000, 1}, {"siblings_on_branch", 6000, 5000}} {
		b.Run(test.name, func(b *testing.B) {
			f := newFixture(b, makeConfig(makeParameters(32, 192, 320), 20_000))
			best := f.addChain("h", "A", 1, 6100)
			f.addSiblings("s", getName(f.addChain("f", "A", 1, test.branchLength)), 6001, test.branchCount)
			for b.Loop() {
				f.SelectParents(best, f.anchor, 7000, nil)
			}
		})
	}
}
