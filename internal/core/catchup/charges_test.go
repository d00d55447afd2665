package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// deliverBlock delivers a block whose hash is that of number.
func (d *pullDriver) deliverBlock(producer protocol.MemberIndex, slot protocol.Slot, number int, parents ...protocol.Hash) protocol.Hash {
	header := &protocol.Header{Producer: producer, Slot: slot, Hash: newNumberedHash(number), Parents: parents}
	d.HandleMessage(d.now, producer, protocol.AssumeVerified(&BlockResponse{&protocol.Block{Header: header}}))
	return header.Hash
}

func listNumberedHashes(firstNumber, count int) (hashes []protocol.Hash) {
	for index := range count {
		hashes = append(hashes, newNumberedHash(firstNumber+index))
	}
	return hashes
}

func TestOnlyFinalImportsAreRefunded(t *testing.T) {
	const equivocator, chargedPeer, variantCount = 1, 2, 100
	for _, isFinal := range []bool{true, false} {
		d := newPullDriver()
		var citing protocol.Hash
		for round := range 2 {
			variants := listNumberedHashes(1000*(round+1), variantCount)
			citing = d.deliverBlock(chargedPeer, pullSlot-1+protocol.Slot(round), 1+round, variants...)
			for index, hash := range variants {
				d.deliverBlock(equivocator, pullSlot-2, 1000*(round+1)+index, d.Network.GenesisHash)
				if isFinal {
					d.RefundImport(hash)
				}
			}
		}
		if d.host[citing] != isFinal {
			t.Errorf("with final imports %t, the second block is accepted: %t", isFinal, d.host[citing])
		}
	}
}

func TestRequestsDoNotGrowWithTheNumberOfInventedParents(t *testing.T) {
	countRequests := func(parentCount int) (requestCount int) {
		d := newPullDriver()
		d.deliverBlock(1, pullSlot, 1, listNumberedHashes(1000, parentCount)...)
		for deadline := d.now.Add(rootLifetime); d.now.Before(deadline); d.now = d.now.Add(passInterval) {
			d.Advance(d.now)
			for _, envelope := range d.TakeMessages() {
				if request, isForBlocks := envelope.Message.(*BlockRequest); isForBlocks {
					requestCount += len(request.Hashes)
				}
			}
		}
		return requestCount
	}
	if single, actual := countRequests(1), countRequests(191); actual > 5*single {
		t.Errorf("191 invented parents caused %d requests, expected at most 5 times the %d of one", actual, single)
	}
}

// The Byzantine roots reach the block too, behind enough invented hashes to fill their windows.
func TestFullProbeWindowsDoNotDelayAnotherRoot(t *testing.T) {
	const honestProducer = 2
	d := newPullDriver()
	needed := &protocol.Header{Producer: 1, Slot: pullSlot - 1, Hash: newNumberedHash(1), Parents: []protocol.Hash{d.Network.GenesisHash}}
	d.headers[needed.Hash] = needed
	for member := 10; member < 26; member++ {
		parents := listNumberedHashes(1000*member, 100)
		parents[50] = needed.Hash
		d.deliverBlock(protocol.MemberIndex(member), pullSlot, member, parents...)
	}
	citing := d.deliverBlock(honestProducer, pullSlot, 2, needed.Hash)
	d.expectAccepted(t, []protocol.Hash{citing}, 2*broadcastGracePeriod, func(_ protocol.MemberIndex, hash protocol.Hash) bool { return hash == needed.Hash })
}

// Member 2 cites enough older blocks of member 1 to use its backfill budget for minutes.
func TestOnePeerCannotTakeAProducersWholeBackfillBudget(t *testing.T) {
	d := newPullDriver()
	for _, hash := range d.addWithheldBlocks(150, time.Minute, 2) {
		d.headers[hash].BodySizeBytes = 512 << 10
	}
	needed := &protocol.Header{Producer: 1, Slot: pullSlot - 100, Hash: newNumberedHash(1000), Parents: []protocol.Hash{d.Network.GenesisHash}}
	d.headers[needed.Hash] = needed
	citing := d.deliverBlock(3, pullSlot, 1001, needed.Hash)
	d.HandleMessage(d.now, 3, protocol.AssumeVerified(&HeaderResponse{Headers: []*protocol.Header{needed}}))
	d.expectAccepted(t, []protocol.Hash{citing}, 2*time.Second, func(protocol.MemberIndex, protocol.Hash) bool { return true })
}

func TestFloodingMemberDoesNotTakeAllOfAServersBulkRate(t *testing.T) {
	const floodingMember, lightUser, blockSizeBytes = 1, 2, 1 << 20
	server, now := NewServer(nil), time.Unix(0, 0)
	for range 100 {
		server.trySpendBytes(now, floodingMember, true, blockSizeBytes, 0)
	}
	if isServed := server.trySpendBytes(now, lightUser, true, blockSizeBytes, 0); !isServed {
		t.Error("the light user's only old block was refused")
	}
}

func TestCitingMemberPaysOnceTheProducersBackfillBudgetIsEmpty(t *testing.T) {
	const producer, citingMember = 1, 2
	d := newPullDriver()
	d.backfillBudget.forceSpend(d.now, producer, 1<<30)
	header := &protocol.Header{Producer: producer, BodySizeBytes: 1 << 20}
	if d.trySpendBackfill(d.now, &pendingBlock{header: header, chargedPeer: producer}) || !d.trySpendBackfill(d.now, &pendingBlock{header: header, chargedPeer: citingMember}) {
		t.Errorf("expected a download on the budget of member %d only", citingMember)
	}
}

func TestAbsentSignersGetNoFirstRequestForAnOldBlock(t *testing.T) {
	const citingMember = 2
	d := newPullDriver()
	signers := d.Network.GetCurrentEpoch().Signers
	absent := slices.DeleteFunc(slices.Clone(signers), func(signer protocol.MemberIndex) bool { return signer%3 != 1 })
	d.SetAbsentSigners(absent)
	citing := d.addWithheldBlocks(20, time.Minute, citingMember)
	d.expectAccepted(t, citing, 10*time.Second, func(peer protocol.MemberIndex, _ protocol.Hash) bool {
		if slices.Contains(absent, peer) {
			t.Errorf("absent signer %d got a request", peer)
		}
		return true
	})
}
