package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/dchest/siphash"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// assignment maps segments to their keepers for one set of active members.
type assignment struct {
	members []protocol.MemberIndex
	// hash identifies members. Nodes count each other as keepers only while they agree on it.
	hash        protocol.Hash
	keeperCount int

	mutex sync.Mutex
	// keepers has keeperCount elements for each segment that was needed so far.
	keepers []protocol.MemberIndex
}

func newAssignment(timing protocol.Timing, configuration *protocol.Configuration) *assignment {
	a := &assignment{}
	var encoded []byte
	for index, member := range configuration.Members {
		if member.State == protocol.MemberActive {
			a.members, encoded = append(a.members, protocol.MemberIndex(index)), codec.AppendUint(encoded, uint64(index))
		}
	}
	a.hash, a.keeperCount = sha256.Sum256(encoded), min(len(a.members), timing.GetKeeperCount())
	return a
}

// ListKeepers returns the active members of epoch that must hold segment.
func ListKeepers(genesis *protocol.Genesis, epoch *protocol.Epoch, segment uint64) []protocol.MemberIndex {
	a := newAssignment(genesis.Timing, epoch.Configuration)
	return rankNodes(a.members, segment, a.keeperCount)
}

// rankNodes returns the first count of nodes in the order of a hash of segment and their index. Adding or removing a node leaves the order of the others.
func rankNodes(nodes []protocol.MemberIndex, segment uint64, count int) []protocol.MemberIndex {
	keys := make([]uint64, 0, count+1) // Ascending.
	for _, node := range nodes {
		if key := computeRank(node, segment); len(keys) < count || key < keys[count-1] {
			index, _ := slices.BinarySearch(keys, key)
			keys = slices.Insert(keys, index, key)[:min(len(keys)+1, count)]
		}
	}
	ranked := make([]protocol.MemberIndex, len(keys))
	for index, key := range keys {
		ranked[index] = protocol.MemberIndex(uint16(key))
	}
	return ranked
}

// computeRank returns the sort key of node in segment. Its low 16 bits are node.
func computeRank(node protocol.MemberIndex, segment uint64) uint64 {
	var message [2]byte
	binary.BigEndian.PutUint16(message[:], uint16(node))
	return siphash.Hash(segment, 0, message[:])<<16 | uint64(node)
}

// getKeepers is ListKeepers from a cache. The caller must not modify the result.
func (a *assignment) getKeepers(segment uint64) []protocol.MemberIndex {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	end := (int(segment) + 1) * a.keeperCount
	for len(a.keepers) < end {
		a.keepers = append(a.keepers, rankNodes(a.members, uint64(len(a.keepers)/a.keeperCount), a.keeperCount)...)
	}
	return a.keepers[end-a.keeperCount : end]
}

// getQuorum returns two thirds of the keepers, rounded up.
func (a *assignment) getQuorum() int { return (2*a.keeperCount + 2) / 3 }

// selectShare returns the part of positions that member keeps.
func (a *assignment) selectShare(timing protocol.Timing, member protocol.MemberIndex, positions Ranges) Ranges {
	size := timing.GetSegmentEntryCount()
	return newRanges(slices.DeleteFunc(positions.splitRanges(size), func(part Range) bool { return !slices.Contains(a.getKeepers(part.First/size), member) })...)
}
