package catchup

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSlowLinkCarriesFewCopiesOfHistory(t *testing.T) {
	const blockCount = 500
	for _, timePerBlock := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		network, chain := protocol.NewNetwork(protocoltest.NewFixture(40, 40, 40).Genesis), newGeneratedChain(blockCount)
		host, start := setHost{newNumberedHash(0): true}, network.GetSlotTime(1_000_000)
		fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
		fetcher.SetHistoryOnly(true)
		var link []protocol.Envelope // The responses in transit, each with its sender.
		for now := start; len(host) <= blockCount; now = now.Add(2 * passInterval) {
			if limit := blockCount * timePerBlock * 5 / 4; now.Sub(start) > limit {
				t.Errorf("%s per block: expected %d blocks after %s, actual %d", timePerBlock, blockCount, limit, len(host)-1)
				break
			}
			fetcher.PollHistory(now)
			fetcher.Advance(now)
			link = append(link, chain.serveRequests(t, now, fetcher)...)
			if len(link) > 0 && now.Sub(start)%timePerBlock == 0 {
				fetcher.HandleMessage(now, link[0].Recipients[0], protocol.AssumeVerified(link[0].Message))
				link = link[1:]
			}
			if first, _ := fetcher.GetHistoryRange(); first != nil && host[first.Checkpoint.Block] {
				fetcher.SetFinalSlot(now, first.Checkpoint.Slot)
			}
		}
	}
}

func TestLateBlocksDoNotPostponeRequestsWhileTimelyOnesArrive(t *testing.T) {
	var fetcher Fetcher
	for step := range int64(100) {
		now, delay := time.UnixMilli(50*step), 5*time.Second
		if step%10 == 0 {
			delay = regularLinkDelay
		}
		fetcher.link.recordDelay(now, delay)
		if actual := fetcher.getRequestDelay(now); actual != 0 {
			t.Fatalf("step %d: expected no request delay, actual %s", step, actual)
		}
	}
}

func TestPullModeLastsLongerAfterARelapse(t *testing.T) {
	network, chain := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), newGeneratedChain(1000)
	host := setHost{newNumberedHash(0): true}
	fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
	height, now := 0, network.StartTime
	// expectMode certifies a block in each of slotCount slots, and delivers all but the last missingCount.
	expectMode := func(slotCount, missingCount int, expected bool) {
		t.Helper()
		for range slotCount {
			height, now = height+1, now.Add(network.GetSlotDuration())
			link, _ := chain.ReadChainLink(uint64(height))
			fetcher.RequireCertified(now, link.Certificate)
			for number := len(host); number <= height-missingCount; number++ {
				block := &protocol.Block{Header: chain.headers[newNumberedHash(number)]}
				fetcher.HandleMessage(now, 1, protocol.AssumeVerified(&CertifiedBlockResponse{Block: block}))
			}
			fetcher.Advance(now)
		}
		fetcher.Advance(now)
		if actual := !fetcher.NeedsBroadcast(); actual != expected {
			t.Fatalf("expected pull mode %t, actual %t", expected, actual)
		}
	}
	holdSlotCount := int(pullModeHoldTime / network.GetSlotDuration())
	expectMode(20, pullModeRootCount-1, false)
	expectMode(1, pullModeRootCount, true)
	expectMode(1, 1, false)
	expectMode(pullModeRootCount-1, pullModeRootCount, true)
	expectMode(holdSlotCount-1, 1, true)
	expectMode(1, 1, false)

	expectMode(pullModeRootCount, pullModeRootCount, true)
	now = now.Add(pullModeStallTime)
	expectMode(0, pullModeRootCount, false)
}

func TestSaturatedNodeDownloadsLittleOfAnOldBranchAtOnce(t *testing.T) {
	d := newPullDriver()
	entry := &pendingBlock{header: &protocol.Header{Slot: 1}, referenceSlot: 1}
	d.requestDelay, d.bulkInFlightBytes = time.Second, minBulkWindowBytes
	if isAllowed := d.trySpendBackfill(d.now, entry); isAllowed {
		t.Error("expected no download while minBulkWindowBytes are in flight")
	}
	d.bulkInFlightBytes = 0
	if isAllowed := d.trySpendBackfill(d.now, entry); !isAllowed {
		t.Error("expected a download while nothing is in flight")
	}
}

func TestRequestsStayUnhedgedAfterASlowLinksQueueHasDrained(t *testing.T) {
	for excessDelay, expected := range map[time.Duration]bool{slowLinkExcessDelay: false, 2 * slowLinkExcessDelay: true} {
		d := newPullDriver()
		d.link = linkMeter{sampledAt: d.now, estimate: regularLinkDelay + excessDelay}
		d.updatePullMode(d.now)
		d.updatePullMode(d.now.Add(pullModeHoldTime))
		d.pullMode.isActive = true
		if actual := d.isUnhedged(&pendingBlock{isCertifiedAncestor: true}); actual != expected {
			t.Errorf("excess delay %s: expected unhedged %t, actual %t", excessDelay, expected, actual)
		}
	}
}

func TestOnlyAShortageOfCPUTimeKeepsANodeWithoutALinkQueueInPullMode(t *testing.T) {
	for _, lacksCPU := range []bool{false, true} {
		network, chain := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), newGeneratedChain(1000)
		host := setHost{newNumberedHash(0): true}
		fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
		fetcher.SetExcessQueueDelay(300 * time.Millisecond) // Pulled blocks are late, which causes this.
		fetcher.SetCPUShortage(lacksCPU)
		for slot := range protocol.Slot(pullModeRootCount + 2 + pullModeTrialTime/network.GetSlotDuration()) {
			link, _ := chain.ReadChainLink(uint64(1 + slot))
			fetcher.RequireCertified(network.GetSlotTime(slot), link.Certificate)
			fetcher.Advance(network.GetSlotTime(slot))
		}
		if actual := !fetcher.NeedsBroadcast(); actual != lacksCPU {
			t.Errorf("lacksCPU = %t: expected pull mode %[1]t, actual %t", lacksCPU, actual)
		}
	}
}
