package submission

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestBacklogOverTheQuotaStillDrainsSlowerThanItsRefill(t *testing.T) {
	const transferCount, memoSizeBytes = 15_000, 2000
	genesis := protocoltest.NewFixture(60, 50, 50).Genesis
	genesis.Configuration.Members[routingMember].QuotaWeight, genesis.Configuration.Parameters.CapacityPerSecond = 1, protocol.MinCapacityPerSecond
	h := newHarnessFrom(genesis)
	for _, queue := range h.queues {
		queue.quotas.chargeBytes(h.now, routingMember, quotaBurstBytes)
	}
	h.submitTransfers(transferCount, memoSizeBytes)
	refillTime := time.Duration(h.router.newUsage.SizeBytes/quotaBytesPerSecond) * time.Second
	h.runFor(5 * time.Minute)
	requireDrained(t, h)
	t.Logf("the refill takes %s, and the last transfer %s", refillTime, h.getLatency(100))
	testtier.RequireKnownIssue(t, "over-quota-backlog-drains-slowly", h.getLatency(100) > refillTime*5/4)
}

func TestProducerStillAdmitsAMemberAfterABurstOfManySecondsOfItsPeakRate(t *testing.T) {
	const operationCount, copyCount = 1000, 300
	f := newQuotaQueueFixture(t)
	f.commitBatch(1, f.newBatch(6, 6, operationCount), copyCount, protocol.OutcomeApplied)
	exceedsPromisedLatency := operationCount*copyCount > f.network.GetCurrentEpoch().GetPeakRate(6)*int(protocol.MaxFinalityLag.Seconds())
	testtier.RequireKnownIssue(t, "modified-node-exceeds-peak-rate", exceedsPromisedLatency && f.offerBatch(6, f.newBatch(6, 6, 1)) == nil)
}
