package finality

import (
	"crypto/sha256"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// committee holds the look-up tables of one epoch.
type committee struct {
	genesisHash protocol.Hash
	epoch       *protocol.Epoch
	regions     []region
	// signerIndexes and regionIndexes are by member index. A member that is no signer has -1.
	signerIndexes, regionIndexes []int
}

type region struct {
	name    string
	signers []protocol.MemberIndex
}

func newCommittee(genesisHash protocol.Hash, epoch *protocol.Epoch) committee {
	c := committee{genesisHash: genesisHash, epoch: epoch, signerIndexes: slices.Repeat([]int{-1}, len(epoch.Members))}
	for _, member := range epoch.Members {
		regionIndex := slices.IndexFunc(c.regions, func(other region) bool { return other.name == member.Region })
		if regionIndex < 0 {
			regionIndex, c.regions = len(c.regions), append(c.regions, region{name: member.Region})
		}
		c.regionIndexes = append(c.regionIndexes, regionIndex)
	}
	for signerIndex, signer := range epoch.Signers {
		c.signerIndexes[signer] = signerIndex
		signerRegion := &c.regions[c.regionIndexes[signer]]
		signerRegion.signers = append(signerRegion.signers, signer)
	}
	return c
}

// findSignerIndex returns the index of member in Epoch.Signers, or -1.
func (c *committee) findSignerIndex(member protocol.MemberIndex) int {
	if int(member) >= len(c.signerIndexes) {
		return -1
	}
	return c.signerIndexes[member]
}

// getRegion returns the region of member, which is empty if member joins in a later epoch.
func (c *committee) getRegion(member protocol.MemberIndex) region {
	if int(member) >= len(c.regionIndexes) {
		return region{}
	}
	return c.regions[c.regionIndexes[member]]
}

// computePriorityOrder ranks the signers for a view. No member can influence the seed.
func (c *committee) computePriorityOrder(view uint64) []protocol.MemberIndex {
	seed := protocol.View{Epoch: c.epoch.Number, Number: view}.AppendTo(c.genesisHash.AppendTo([]byte("lindqvist/priority")))
	return protocol.ShuffleMembers(c.epoch.Signers, sha256.Sum256(seed))
}
