package catchup

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const generatedBodySizeBytes = 1 << 20

// generatedChain is a Source with one finalized block in each slot.
type generatedChain struct {
	Source
	headers map[protocol.Hash]*protocol.Header
}

func newGeneratedChain(blockCount int) generatedChain {
	chain := generatedChain{headers: map[protocol.Hash]*protocol.Header{}}
	for number := 1; number <= blockCount; number++ {
		hash := newNumberedHash(number)
		chain.headers[hash] = &protocol.Header{Slot: protocol.Slot(number), Hash: hash, Parents: []protocol.Hash{newNumberedHash(number - 1)}, BodySizeBytes: generatedBodySizeBytes}
	}
	return chain
}

func (c generatedChain) GetChainRange() (firstHeight, lastHeight uint64) {
	return 1, uint64(len(c.headers))
}

func (c generatedChain) ReadHeader(hash protocol.Hash) (*protocol.Header, error) {
	return c.headers[hash], nil
}

func (generatedChain) ReadChainLink(height uint64) (ChainLink, error) {
	checkpoint := protocol.Checkpoint{Block: newNumberedHash(int(height)), Slot: protocol.Slot(height)}
	certificate := &protocol.Certificate{Statement: protocol.Statement{Kind: protocol.VoteFinalize, Checkpoint: checkpoint}}
	return ChainLink{Slot: checkpoint.Slot, Blocks: []protocol.Hash{checkpoint.Block}, Certificate: certificate}, nil
}

// serveRequests responds to the history requests of fetcher, and returns the blocks that it requests, each with its sender.
func (c generatedChain) serveRequests(t *testing.T, now time.Time, fetcher *Fetcher) (blocks []protocol.Envelope) {
	for _, envelope := range fetcher.TakeMessages() {
		switch request := envelope.Message.(type) {
		case *HistoryRequest:
			response, _, err := NewServer(c).serveHistory(request.AfterSlot)
			if err != nil {
				t.Fatal(err)
			}
			fetcher.HandleMessage(now, envelope.Recipients[0], protocol.AssumeVerified(response))
		case *BlockRequest:
			for _, hash := range request.Hashes {
				blocks = append(blocks, protocol.NewEnvelope(envelope.Recipients[0], &CertifiedBlockResponse{Block: &protocol.Block{Header: c.headers[hash]}}))
			}
		}
	}
	return blocks
}

// measureCatchUp fetches a chain from peers that respond at once, and executes it more slowly. It returns
// the peak counts of the headers and of the bodies that waited for execution.
func measureCatchUp(t *testing.T, blockCount int) (peakHeaderCount, peakBodyCount int) {
	const stepsPerSegment = 10
	network, chain := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), newGeneratedChain(blockCount)
	host, now := setHost{newNumberedHash(0): true}, network.GetSlotTime(1_000_000)
	fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
	fetcher.SetHistoryOnly(true)
	for step, finalSlot := 0, protocol.Slot(0); int(finalSlot) < blockCount; step++ {
		if now = now.Add(2 * passInterval); step > stepsPerSegment*blockCount {
			t.Fatalf("the catch-up stopped at slot %d of %d", finalSlot, blockCount)
		}
		fetcher.PollHistory(now)
		fetcher.Advance(now)
		for _, response := range chain.serveRequests(t, now, fetcher) {
			fetcher.HandleMessage(now, response.Recipients[0], protocol.AssumeVerified(response.Message))
		}
		peakHeaderCount = max(peakHeaderCount, len(fetcher.history.isQueued))
		peakBodyCount = max(peakBodyCount, len(host)-1-int(finalSlot)+len(fetcher.pending))
		if first, _ := fetcher.GetHistoryRange(); step%stepsPerSegment == 0 && first != nil && host[first.Checkpoint.Block] {
			finalSlot = first.Checkpoint.Slot
			fetcher.SetFinalSlot(now, finalSlot)
		}
	}
	return peakHeaderCount, peakBodyCount
}

func TestCatchUpHoldsNoMoreForATenTimesLongerHistory(t *testing.T) {
	shortHeaderCount, shortBodyCount := measureCatchUp(t, 1000)
	longHeaderCount, longBodyCount := measureCatchUp(t, 10_000)
	t.Logf("peak of %d headers and %d bodies", longHeaderCount, longBodyCount)
	if longHeaderCount > shortHeaderCount || longBodyCount > shortBodyCount {
		t.Errorf("peak of %d headers and %d bodies, expected at most the short history's %d and %d", longHeaderCount, longBodyCount, shortHeaderCount, shortBodyCount)
	}
	if maxCount := (maxAdmittedBytes + targetSegmentSizeBytes) / generatedBodySizeBytes; longBodyCount > maxCount {
		t.Errorf("peak of %d bodies, expected at most %d", longBodyCount, maxCount)
	}
}
