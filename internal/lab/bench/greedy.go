package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// greedyRateFactor is the rate that the greedy member offers, relative to that of all others.
	greedyRateFactor = 5
	// maxGreedyTransferCount bounds its transfers in flight. Further ones are not sent, so its node sets its rate.
	maxGreedyTransferCount = 20_000
	// greedyBulkCount is the number of transfers in one of its requests.
	greedyBulkCount = 1000
	// accountOpenerCount is the number of its concurrent requests for new accounts.
	accountOpenerCount = 256
)

// greedyPhaseNames are the equal parts of the main phase.
var greedyPhaseNames = []string{"greedy: tiny", "greedy: 2 KB", "greedy: rejected", "greedy: new accounts"}

func (p *Plan) getGreedyPhaseStart(index int) time.Duration {
	return p.scenario.leadIn + p.scenario.duration*time.Duration(index)/time.Duration(len(greedyPhaseNames))
}

// addGreedyTraffic makes the last member greedy.
func (p *Plan) addGreedyTraffic() {
	member := p.Spec.NodeCount - 1
	p.excludedMembers, p.traffic.GreedyMember = []int{member}, uint16(member)
	p.traffic.Senders = slices.DeleteFunc(slices.Clone(p.senders), func(sender int) bool { return sender == member })
	for index, segment := range []workload.GreedySegment{{}, {MemoSizeBytes: workload.MaxMemoSizeBytes}, {MemoSizeBytes: workload.MaxMemoSizeBytes, IsOverdraft: true}} {
		segment.Start, segment.End, segment.RatePerSecond = p.getGreedyPhaseStart(index), p.getGreedyPhaseStart(index+1), greedyRateFactor*p.scenario.ratePerSecond
		p.traffic.GreedySegments = append(p.traffic.GreedySegments, segment)
	}
}

// startGreedyRequest does not wait for finality.
func (d *driver) startGreedyRequest(ctx context.Context, indexes []uint32) {
	count := int64(len(indexes))
	if d.greedyTransferCount.Load()+count > maxGreedyTransferCount {
		return
	}
	d.greedyTransferCount.Add(count)
	d.inFlightCount.Add(1)
	d.requests.Go(func() {
		defer d.inFlightCount.Add(-1)
		defer d.greedyTransferCount.Add(-count)
		d.submitTransfers(ctx, indexes, false)
	})
}

// startAccountOpeners opens accounts with the longest names during the last greedy phase.
func (d *driver) startAccountOpeners(ctx context.Context) {
	target, lastIndex := d.nodes[d.traffic.GreedyMember], len(greedyPhaseNames)-1
	for opener := range accountOpenerCount {
		d.requests.Go(func() {
			sleepFor(ctx, d.getGreedyPhaseStart(lastIndex)-d.getElapsed())
			for number := opener; ctx.Err() == nil && d.getElapsed() < d.getGreedyPhaseStart(lastIndex+1); number += accountOpenerCount {
				request := client.OpenAccountRequest{ID: uuid.NewString(), Account: fmt.Sprintf("%0*d", protocol.MaxAccountNameBytes, number), Currency: workload.GetCurrency(0)}
				if _, err := target.OpenAccount(ctx, request, client.Options{}); err != nil {
					d.countFailures(causeAccountRefused, 1)
					sleepFor(ctx, pollInterval)
				}
			}
		})
	}
}
