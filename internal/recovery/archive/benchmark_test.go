package archive

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// BenchmarkAge measures the work that grows with the number of segments, for 400 members on "share". A year has up to 100,000 segments.
func BenchmarkAge(b *testing.B) {
	genesis := protocoltest.NewFixture(400, 4, 4).Genesis
	timing, epoch := genesis.Timing, protocol.NewNetwork(genesis).GetCurrentEpoch()
	for _, segmentCount := range []uint64{10_000, 100_000} {
		all, assigned, inventories := Ranges{{0, segmentCount << 20}}, newAssignment(timing, epoch.Configuration), map[protocol.MemberIndex]inventory{}
		for segment := range segmentCount {
			for _, keeper := range assigned.getKeepers(segment) {
				inventories[keeper] = inventory{assignmentHash: assigned.hash, held: append(inventories[keeper].held, Range{segment << 20, (segment + 1) << 20})}
			}
		}
		for member, claimed := range inventories {
			inventories[member] = inventory{assignmentHash: assigned.hash, held: newRanges(claimed.held...)}
		}
		for name, run := range map[string]func(){
			"assign": func() { newAssignment(timing, epoch.Configuration).getKeepers(segmentCount - 1) },
			"count":  func() { countCopies(timing, assigned, inventories, all[0].End) },
			"select": func() { assigned.selectShare(timing, 0, all.subtractRanges(inventories[0].held...)) },
		} {
			b.Run(fmt.Sprint(name, "/", segmentCount), func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(len(inventories[0].appendTo(nil))), "inventory-bytes")
			})
		}
	}
}
