// Package accounttable holds every account in memory, outside the Go heap, in 19 bytes plus its name.
//
// The table is split into shards, so that growing or copying it holds the lock for only a 256th at a time.
package accounttable

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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
	prefetchSum uint32
}

// DuplicateError reports an account that was given to Build twice.
type DuplicateError struct {
	Member protocol.MemberIndex
	Name   string
}

func (e *DuplicateError) Error() string {
	return fmt.Sprintf("account %q of member %d occurs twice", e.Name, e.Member)
}

// Build returns a table of the accounts that load adds.
func Build(load func(addAccount func(ledger.AccountChange)) error) (*Table, error) {
	return buildTable(func(table *Table) error {
		return load(func(change ledger.AccountChange) {
			table.getShard(change.Member, change.Name).appendRecord(change.Member, change.Name, change.Account)
		})
	})
}

// buildTable returns a table of the records that load appends to its shards. It computes their checksums and indexes
// afterwards, on every core and one shard at a time, which stays in the processor's cache.
func buildTable(load func(*Table) error) (*Table, error) {
	table := &Table{seed: maphash.MakeSeed()}
	err := load(table)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var errs [shardCount]error
	for index := 0; index < shardCount && err == nil; index++ {
		workers.Go(func() error {
			shard := &table.shards[index]
			shard.checksums = computeChecksums(shard.records)
			if duplicate := shard.rebuildIndex(table); duplicate != nil {
				errs[index] = &DuplicateError{duplicate.getMember(), string(duplicate.getName())}
			}
			table.count.Add(int64(shard.count))
			table.recordBytes.Add(int64(len(shard.records)))
			return nil
		})
	}
	if err = cmp.Or(err, workers.Wait(), cmp.Or(errs[:]...)); err != nil {
		table.Release()
		return nil, err
	}
	return table, nil
}

// computeHash returns a hash whose low half goes into the slot, and whose high half selects the slot.
func (t *Table) computeHash(member protocol.MemberIndex, name []byte) uint64 {
	return maphash.Bytes(t.seed, name) ^ maphash.Comparable(t.seed, uint32(member))
}

// getShard uses no secret, so that every node has the same records in a shard. A member can thus aim
// its names at one shard, which lengthens that shard's copies but not its look-ups.
func (t *Table) getShard(member protocol.MemberIndex, name []byte) *shard {
	hash := uint64(member)
	for _, character := range name {
		hash = hash*31 + uint64(character)
	}
	return &t.shards[hash*0x9e3779b97f4a7c15>>32*shardCount>>32]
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
		t.prefetchGroup(probes[:len(group)])
		for index := range group {
			t.setAccount(probes[index].shard, probes[index].hash, &group[index])
		}
		t.mutex.Unlock()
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
