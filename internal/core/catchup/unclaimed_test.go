package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const liveSlot = 10_000

type unclaimedFixture struct {
	*Fetcher
	now        time.Time
	blockCount int
}

func newUnclaimedFixture() *unclaimedFixture {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	host := setHost{network.GenesisHash: true}
	f := &unclaimedFixture{Fetcher: NewFetcher(Config{Network: network, Peers: host, Host: host}), now: network.GetSlotTime(liveSlot)}
	f.RegisterBlock(&protocol.Header{Slot: liveSlot})
	return f
}

func (f *unclaimedFixture) deliverBlock(header *protocol.Header) {
	f.HandleMessage(f.now, 3, protocol.AssumeVerified(&BlockResponse{&protocol.Block{Header: header}}))
}

func (f *unclaimedFixture) deliverOldBlock(producer protocol.MemberIndex, sizeBytes uint32, parents ...protocol.Hash) *protocol.Header {
	f.blockCount++
	header := &protocol.Header{Producer: producer, Slot: protocol.Slot(f.blockCount), Hash: newNumberedHash(f.blockCount), BodySizeBytes: sizeBytes, Parents: parents}
	f.deliverBlock(header)
	return header
}

// deliverLiveBlock reports whether the block entered the DAG.
func (f *unclaimedFixture) deliverLiveBlock(parents ...protocol.Hash) (isAccepted bool) {
	header := &protocol.Header{Producer: 3, Slot: liveSlot, Hash: protocol.Hash{31: 1}, Parents: parents}
	f.deliverBlock(header)
	return f.Host.HasBlock(header.Hash)
}

func TestOldBlocksAreAcceptedOnlyIfCitedWithinTheirLifetime(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{unclaimedLifetime: true, unclaimedLifetime + 1: false} {
		f := newUnclaimedFixture()
		parent := f.deliverOldBlock(1, 0)
		child := f.deliverOldBlock(1, 0, parent.Hash)
		require.False(t, f.Host.HasBlock(parent.Hash))
		f.now = f.now.Add(delay)
		require.Equal(t, expected, f.deliverLiveBlock(child.Hash), "delay %s", delay)
		require.Empty(t, f.unclaimed)
	}
}

func TestFloodOfOldBlocksIsBoundedAndEvictsNoOtherProducer(t *testing.T) {
	for sizeBytes, expectedCount := range map[uint32]int{0: maxUnclaimedCount, maxUnclaimedBytes / 4: 4} {
		f := newUnclaimedFixture()
		cited := f.deliverOldBlock(1, 0)
		for range 2 * maxUnclaimedCount {
			f.deliverOldBlock(2, sizeBytes)
		}
		require.Len(t, f.unclaimed, expectedCount)
		require.True(t, f.deliverLiveBlock(cited.Hash), "flood of blocks of %d bytes", sizeBytes)
	}
}

func TestCopiesOfAnOldBlockAreKeptOnce(t *testing.T) {
	f := newUnclaimedFixture()
	f.deliverBlock(f.deliverOldBlock(1, 0))
	require.Len(t, f.unclaimed, 1)
}

func TestUnrequestedOldBlocksAreImportedWithinABudget(t *testing.T) {
	const burstBytes = uint32(unrequestedBytesPerSecond * unrequestedBurst / time.Second)
	f := newUnclaimedFixture()
	first, second := f.deliverOldBlock(1, burstBytes), f.deliverOldBlock(2, burstBytes)
	require.False(t, f.deliverLiveBlock(first.Hash, second.Hash))
	require.True(t, f.Host.HasBlock(first.Hash))
	require.False(t, f.Host.HasBlock(second.Hash))
}
