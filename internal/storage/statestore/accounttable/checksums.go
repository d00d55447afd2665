package accounttable

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrMemoryCorrupt reports records that changed without a call of Apply.
var ErrMemoryCorrupt = errors.New("the account table is corrupt in memory")

// checksumBlockSizeBytes is the part of a shard's records that one checksum covers.
const checksumBlockSizeBytes = 256

// byteWeights are odd, so that a change of one byte always changes a checksum. They are part of the savepoint format.
var byteWeights = func() (weights [checksumBlockSizeBytes]uint32) {
	state := uint64(1)
	for index := range weights {
		state = state*6364136223846793005 + 1442695040888963407
		weights[index] = uint32(state>>32) | 1
	}
	return weights
}()

// blockChecksums has the weighted sum of the bytes of each block. An update thus reads only the bytes that it
// replaces, and keeps the evidence of an earlier error.
type blockChecksums []uint32

func computeBlockChecksum(block []byte) (checksum uint32) {
	for index, weight := range byteWeights[:len(block)] {
		checksum += uint32(block[index]) * weight
	}
	return checksum
}

func computeChecksums(records []byte) blockChecksums {
	checksums := make(blockChecksums, 0, len(records)/checksumBlockSizeBytes+1)
	for block := range slices.Chunk(records, checksumBlockSizeBytes) {
		checksums = append(checksums, computeBlockChecksum(block))
	}
	return checksums
}

// addBytes includes data, which is at offset of the records.
func (c *blockChecksums) addBytes(offset int, data []byte) {
	for len(*c)*checksumBlockSizeBytes < offset+len(data) {
		*c = append(*c, 0)
	}
	for index, value := range data {
		(*c)[(offset+index)/checksumBlockSizeBytes] += uint32(value) * byteWeights[(offset+index)%checksumBlockSizeBytes]
	}
}

// removeBytes reverts addBytes.
func (c *blockChecksums) removeBytes(offset int, data []byte) {
	for index, value := range data {
		(*c)[(offset+index)/checksumBlockSizeBytes] -= uint32(value) * byteWeights[(offset+index)%checksumBlockSizeBytes]
	}
}

// verifyRange checks the blocks that overlap records[start:end].
func (c *blockChecksums) verifyRange(records []byte, start, end int) error {
	for start -= start % checksumBlockSizeBytes; start < min(end, len(records)); start += checksumBlockSizeBytes {
		actual := computeBlockChecksum(records[start:min(start+checksumBlockSizeBytes, len(records))])
		if expected := (*c)[start/checksumBlockSizeBytes]; actual != expected {
			return fmt.Errorf("%w: the records at offset %d of a shard have the checksum %08x, expected %08x", ErrMemoryCorrupt, start, actual, expected)
		}
	}
	return nil
}

// extendDigest returns digest extended by the checksums, in their order.
func (c *blockChecksums) extendDigest(digest uint64) uint64 {
	for _, checksum := range *c {
		digest = digest*0x9e3779b97f4a7c15 + uint64(checksum)
	}
	return digest
}

// GetVerified is Get for a value that leaves the node without a comparison with a certificate. It returns
// ErrMemoryCorrupt unless each record that it reads has its checksum.
func (t *Table) GetVerified(member protocol.MemberIndex, name []byte) (_ ledger.Account, isFound bool, _ error) {
	hash, shard := t.computeHash(member, name), t.getShard(member, name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for candidate, index := shard.findCandidate(hash, shard.getHomeIndex(hash)); candidate != nil; candidate, index = shard.findCandidate(hash, index+1) {
		offset := shard.getOffset(candidate)
		if err := shard.checksums.verifyRange(shard.records, offset, offset+nameOffset+len(name)); err != nil {
			return ledger.Account{}, false, err
		}
		if candidate.getMember() == member && slices.Equal(candidate.getName(), name) {
			return candidate.getAccount(), true, nil
		}
	}
	return ledger.Account{}, false, nil
}

// ComputeDigest returns what WriteImage would. It must not run concurrently with Apply.
func (t *Table) ComputeDigest() (digest uint64) {
	for index := range t.shards {
		digest = t.shards[index].checksums.extendDigest(digest)
	}
	return digest
}
