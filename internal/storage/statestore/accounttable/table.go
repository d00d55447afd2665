// Package accounttable holds every account in memory, outside the Go heap, in 19 bytes plus its name.
//
// The table is split into shards, so that growing or copying it holds the lock for only a 256th at a time.
package accounttable

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	shardCount = 256
	// indexBytesPerAccount is the size of a slot divided by the load of a new index.
	indexBytesPerAccount = 6
)

// Table maps (member, name) to an account. It is safe for concurrent use. Currencies must be valid codes.
type Table struct {
	seed               maphash.Seed // Random per process, because members choose the names.
	count, recordBytes atomic.Int64

	mutex       sync.Mutex
	shards      [shardCount]shard
	nameIndexes map[protocol.MemberIndex]*nameIndex
	// prefetchSum keeps the compiler from removing the loads of prefetchGroup.
	prefetchSum atomic.Uint32
}

// computeHash returns a hash whose low half goes into the slot, and whose high half selects the slot.
func (t *Table) computeHash(member protocol.MemberIndex, name []byte) uint64 {
	return maphash.Bytes(t.seed, name) ^ maphash.Comparable(t.seed, uint32(member))
}

// getShardIndex uses no secret, so that every node has the same records in a shard. A member can thus aim
// its names at one shard, which lengthens that shard's copies but not its look-ups.
func getShardIndex(member protocol.MemberIndex, name []byte) int {
	hash := uint64(member)
	for _, character := range name {
		hash = hash*31 + uint64(character)
	}
	return int(hash * 0x9e3779b97f4a7c15 >> 32 * shardCount >> 32)
}

func (t *Table) getShard(member protocol.MemberIndex, name []byte) *shard {
	return &t.shards[getShardIndex(member, name)]
}

// Get returns an account.
func (t *Table) Get(member protocol.MemberIndex, name []byte) (account ledger.Account, isFound bool) {
	hash := t.computeHash(member, name)
	shard := t.getShard(member, name)
	t.mutex.Lock()
	found, _ := shard.findRecord(hash, member, name)
	if found != nil {
		account = found.getAccount()
	}
	t.mutex.Unlock()
	return account, found != nil
}

// Apply updates or adds accounts. It does not retain the names.
func (t *Table) Apply(changes []ledger.AccountChange) {
	for group := range slices.Chunk(changes, prefetchGroupSize) {
		var probes [prefetchGroupSize]probe
		for index := range group {
			probes[index] = t.newProbe(group[index].Member, group[index].Name)
		}
		t.mutex.Lock()
		t.applyGroup(probes[:len(group)], group)
		t.mutex.Unlock()
	}
}

// Replay is Apply on every core, for a table that nothing else uses yet.
func (t *Table) Replay(changes []ledger.AccountChange) {
	const minWorkerChangeCount = 4 * prefetchGroupSize
	workerCount := min(runtime.GOMAXPROCS(0), len(changes)/minWorkerChangeCount)
	if workerCount < 2 {
		t.Apply(changes)
		return
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() { // A shard has one worker, so its records keep their order.
			probes, group := make([]probe, 0, prefetchGroupSize), make([]ledger.AccountChange, 0, prefetchGroupSize)
			for _, change := range changes {
				if getShardIndex(change.Member, change.Name)%workerCount != worker {
					continue
				}
				if probes, group = append(probes, t.newProbe(change.Member, change.Name)), append(group, change); len(group) == prefetchGroupSize {
					t.applyGroup(probes, group)
					probes, group = probes[:0], group[:0]
				}
			}
			t.applyGroup(probes, group)
		})
	}
	workers.Wait()
}

func (t *Table) applyGroup(probes []probe, changes []ledger.AccountChange) {
	t.prefetchGroup(probes, true)
	for index := range changes {
		t.setAccount(probes[index].shard, probes[index].hash, &changes[index])
	}
}

func (t *Table) setAccount(shard *shard, hash uint64, change *ledger.AccountChange) {
	found, index := shard.findRecord(hash, change.Member, change.Name)
	if found != nil {
		shard.updateRecord(found, change.Account)
		return
	}
	offset := shard.appendRecord(change.Member, change.Name, change.Account)
	if shard.checksums.addBytes(offset, shard.records[offset:]); shard.needsNewIndex() {
		shard.rebuildIndex(t)
	} else {
		shard.setSlot(index, hash, offset)
	}
	if index := t.nameIndexes[change.Member]; index != nil {
		index.names.Insert(string(change.Name))
	}
	t.count.Add(1)
	t.recordBytes.Add(int64(nameOffset + len(change.Name)))
}

// iterateShards yields a copy of each shard's records and checksums, valid until the next one.
func (t *Table) iterateShards() iter.Seq2[[]byte, blockChecksums] {
	return func(yield func([]byte, blockChecksums) bool) {
		var buffer []byte
		var checksums blockChecksums
		for index := range t.shards {
			t.mutex.Lock()
			buffer, checksums = append(buffer[:0], t.shards[index].records...), append(checksums[:0], t.shards[index].checksums...)
			t.mutex.Unlock()
			if !yield(buffer, checksums) {
				return
			}
		}
	}
}

// IterateAccounts yields every account once, in no defined order. A name is valid until the next
// account. An account that changes meanwhile has its old or its new value.
func (t *Table) IterateAccounts() iter.Seq[ledger.AccountChange] {
	return func(yield func(ledger.AccountChange) bool) {
		for records := range t.iterateShards() {
			for _, current := range iterateRecords(records) {
				if !yield(ledger.AccountChange{Member: current.getMember(), Name: current.getName(), Account: current.getAccount()}) {
					return
				}
			}
		}
	}
}

// SumBalances returns the total of each currency, modulo 2^64. It must not run concurrently with Apply.
func (t *Table) SumBalances() map[protocol.CurrencyCode]uint64 {
	sums, sumsByLetters := map[protocol.CurrencyCode]uint64{}, make([]uint64, 1<<16)
	for index := range t.shards {
		for _, current := range iterateRecords(t.shards[index].records) {
			sumsByLetters[current.getLetters()] += binary.LittleEndian.Uint64(current)
		}
	}
	for letters, sum := range sumsByLetters {
		if sum > 0 {
			sums[decodeCurrency(uint16(letters))] += sum
		}
	}
	return sums
}

// GetCount returns the number of accounts.
func (t *Table) GetCount() int { return int(t.count.Load()) }

// GetMemoryBytes estimates the resident size of the table.
func (t *Table) GetMemoryBytes() int {
	return int(t.recordBytes.Load()) + t.GetCount()*indexBytesPerAccount
}

// Release frees the memory and leaves the table empty.
func (t *Table) Release() {
	t.updateShards(func(shard *shard) {
		offheap.Free(shard.records)
		offheap.Free(shard.slots)
		shard.records, shard.slots, shard.checksums, shard.count = nil, nil, nil, 0
	})
	t.count.Store(0)
	t.recordBytes.Store(0)
}
