package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A subscriber verifies one in sampleDivisor of the batches of other members (journal/decisions/network/subscribers.md).
	sampleDivisor = 16
	// maxForgedBlockCount bounds the forged blocks that are remembered per producer. The oldest is dropped.
	maxForgedBlockCount = 16
)

// blockVerifier checks the bodies of blocks, and notices a quorum that finalizes a forged one. It is safe for concurrent use.
type blockVerifier struct {
	network      *protocol.Network
	sampleSecret [16]byte

	mutex sync.Mutex
	// forgedBlocks has, by producer, the latest blocks with an invalid batch signature.
	forgedBlocks map[protocol.MemberIndex][]protocol.Hash
}

// verifyBlock takes a block whose header is verified. It skips no signature of member's batches, or of a whole block.
func (v *blockVerifier) verifyBlock(block *protocol.Block, member protocol.MemberIndex) error {
	random := rand.NewChaCha8(sha256.Sum256(slices.Concat(v.sampleSecret[:], block.Hash[:])))
	err := v.network.Verify(protocol.BlockSample{Block: block, Member: member, SelectBatch: func() bool { return random.Uint64()%sampleDivisor == 0 }})
	if errors.Is(err, protocol.ErrInvalidSignature) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		hashes := append(v.forgedBlocks[block.Producer], block.Hash)
		v.forgedBlocks[block.Producer] = hashes[max(0, len(hashes)-maxForgedBlockCount):]
	}
	return err
}

// checkCommits fails if commits have a block that verifyBlock found forged. Catch-up takes a certified block without its signatures.
func (v *blockVerifier) checkCommits(commits []consensus.Commit) error {
	if len(commits) == 0 {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, commit := range commits {
		for _, diff := range commit.Diffs {
			for _, block := range diff.Blocks {
				if slices.Contains(v.forgedBlocks[block.Producer], block.Hash) {
					return fmt.Errorf("%w: view %s finalizes block %s, which has an invalid batch signature; keep the data directory for analysis",
						consensus.ErrSafetyViolation, commit.Certificate.View, block.Hash)
				}
			}
		}
	}
	return nil
}
