package catchup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestListedBlockIsFetchedFromItsOnlyHonestHolder(t *testing.T) {
	const honestHolder = 4
	d := newPullDriver()
	header := &protocol.Header{Producer: 1, Slot: pullSlot, Hash: newNumberedHash(1), Parents: []protocol.Hash{d.Network.GenesisHash}}
	d.headers[header.Hash] = header
	d.RequireListed(d.now, header.Hash, []protocol.MemberIndex{2, 3, honestHolder})
	d.expectAccepted(t, []protocol.Hash{header.Hash}, time.Second, func(peer protocol.MemberIndex, _ protocol.Hash) bool { return peer == honestHolder })
}

func TestListedBlocksThatNobodyServesAreBoundedAndDropped(t *testing.T) {
	d := newPullDriver()
	for index := range 2 * maxListedRootCount {
		d.RequireListed(d.now, newNumberedHash(1+index), []protocol.MemberIndex{2, 3})
	}
	d.Advance(d.now.Add(unneededLifetime + time.Second))
	require.Equal(t, maxListedRootCount, d.GetStatistics().PendingCount)
	d.Advance(d.now.Add(rareBlockAge + unneededLifetime))
	require.Zero(t, d.GetStatistics().PendingCount)
}

// unevenPeers are about equally distant, and the lowest index is the nearest.
type unevenPeers struct{}

func (unevenPeers) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return 600*time.Millisecond + time.Duration(member)*time.Millisecond, true
}

func TestPullsSpreadOverEquallyDistantHoldersThatVote(t *testing.T) {
	d, askedCounts := newPullDriver(), map[protocol.MemberIndex]int{}
	d.peers.view = unevenPeers{}
	d.SetAbsentSigners([]protocol.MemberIndex{1, 2})
	for index := range 64 {
		hash := newNumberedHash(1 + index)
		d.RequireListed(d.now, hash, []protocol.MemberIndex{1, 2, 3, 4, 8})
		askedCounts[d.findBestHolder(d.now, d.pending[hash]).member]++
	}
	require.ElementsMatch(t, []protocol.MemberIndex{3, 4, 8}, slices.Collect(maps.Keys(askedCounts)))
}
