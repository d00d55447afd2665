package accounttable

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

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
	b := newBuilder()
	return b.finishTable(load(func(change ledger.AccountChange) {
		b.getShard(change.Member, change.Name).appendRecord(change.Member, change.Name, change.Account)
	}))
}

// builder computes the checksums and the index of a shard once it has all records. It uses every core, each for one shard at
// a time, which stays in the processor's cache.
type builder struct {
	*Table
	workers      errgroup.Group
	errs         [shardCount]error
	startedCount int // The workers own the shards before this index.
	isUnordered  bool
}

func newBuilder() *builder {
	created := &builder{Table: &Table{seed: maphash.MakeSeed()}}
	created.workers.SetLimit(runtime.GOMAXPROCS(0))
	return created
}

// openShard returns the shard at index for more records. While shards are opened in ascending order, as in every image, the
// earlier ones are indexed meanwhile.
func (b *builder) openShard(index int) *shard {
	if index < b.startedCount {
		_ = b.workers.Wait() // They report in errs.
		b.startedCount, b.isUnordered = 0, true
	} else if !b.isUnordered {
		b.indexShardsBefore(index)
	}
	return &b.shards[index]
}

func (b *builder) indexShardsBefore(endIndex int) {
	for ; b.startedCount < endIndex; b.startedCount++ {
		shard, err := &b.shards[b.startedCount], &b.errs[b.startedCount]
		b.workers.Go(func() error {
			shard.checksums = computeChecksums(shard.records)
			if duplicate := shard.rebuildIndex(b.Table); duplicate != nil {
				*err = &DuplicateError{duplicate.getMember(), string(duplicate.getName())}
			}
			return nil
		})
	}
}

// finishTable returns the table, unless loadErr is set or an account is repeated.
func (b *builder) finishTable(loadErr error) (*Table, error) {
	if loadErr == nil {
		b.indexShardsBefore(shardCount)
	}
	_ = b.workers.Wait()
	if err := cmp.Or(loadErr, cmp.Or(b.errs[:]...)); err != nil {
		b.Release()
		return nil, err
	}
	for index := range b.shards {
		b.count.Add(int64(b.shards[index].count))
		b.recordBytes.Add(int64(len(b.shards[index].records)))
	}
	return b.Table, nil
}
