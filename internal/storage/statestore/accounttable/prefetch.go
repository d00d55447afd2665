package accounttable

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// prefetchGroupSize is the number of look-ups whose cache misses overlap.
const prefetchGroupSize = 2 * ledger.PrefetchWindowSize

// prefetchedRecordBytes covers a record with a typical name, which may end in the next cache line.
const prefetchedRecordBytes = 32

// probe is the part of a look-up that needs no lock.
type probe struct {
	shard *shard
	hash  uint64
}

func (t *Table) newProbe(member protocol.MemberIndex, name []byte) probe {
	return probe{t.getShard(member, name), t.computeHash(member, name)}
}

// Prefetch brings the accounts of up to ledger.PrefetchWindowSize operations into the processor's cache.
// A look-up alone waits for two cache misses in turn, one for its slot and one for its record.
func (t *Table) Prefetch(operations []*protocol.Operation) {
	probes := make([]probe, 0, prefetchGroupSize)
	for _, operation := range operations {
		probes = append(probes, t.newProbe(operation.Member, operation.DebitAccount), t.newProbe(operation.Creditor, operation.CreditAccount))
	}
	t.mutex.Lock()
	t.prefetchGroup(probes, false)
	t.mutex.Unlock()
}

// prefetchGroup loads all slots and then all records. No branch of these two passes depends on a
// loaded value, so the processor issues their loads together. The caller has exclusive use of the shards.
func (t *Table) prefetchGroup(probes []probe, isForUpdate bool) {
	var sum uint32
	for _, current := range probes {
		if slots := current.shard.slots; len(slots) > 0 {
			sum += slots[current.shard.getHomeIndex(current.hash)]
		}
	}
	var candidates [prefetchGroupSize]record
	for index, current := range probes {
		candidates[index], _ = current.shard.findCandidate(current.hash, current.shard.getHomeIndex(current.hash))
	}
	for index, candidate := range candidates[:len(probes)] {
		if candidate != nil {
			sum += uint32(candidate[0]) + uint32(candidate[min(prefetchedRecordBytes, len(candidate))-1])
			if shard := probes[index].shard; isForUpdate {
				sum += shard.checksums[shard.getOffset(candidate)/checksumBlockSizeBytes]
			}
		}
	}
	t.prefetchSum.Store(sum)
}
