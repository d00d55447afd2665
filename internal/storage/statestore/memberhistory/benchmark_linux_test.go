package memberhistory

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

var (
	entryCountFlag = flag.Uint64("entries", 100_000, "own entries in the history of BenchmarkHistory, a multiple of 100")
	memoSizeFlag   = flag.Int("memo-bytes", 430, "size of each entry's memo")
)

// fillHistory adds transfers with 400 counterparties, of which 1% are rejected, and logs the cost.
func fillHistory(b *testing.B, history *History) {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	random, memo, block := rand.New(rand.NewPCG(1, 0)), make([]byte, *memoSizeFlag), make([]ledger.Entry, 100)
	for position := uint64(0); position < *entryCountFlag; {
		for index := range block {
			parties := [2]protocol.MemberIndex{0, protocol.MemberIndex(1 + random.IntN(400))}
			operation := protocoltest.NewTransfer(position, parties[index%2], parties[1-index%2], position, 1)
			operation.Memo = memo
			block[index] = ledger.Entry{Position: position, Slot: 1, Operation: &operation, Outcome: protocol.OutcomeApplied}
			position++
		}
		block[0].Outcome++
		require.NoError(b, history.Add(slices.Values(block), testAccounts, position))
	}
	require.NoError(b, history.Close())
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	count := int64(*entryCountFlag)
	b.Logf("per entry: %s of CPU, %d B written; peak resident memory %d MiB",
		time.Duration((after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/count), 512*(after.Oublock-before.Oublock)/count, after.Maxrss>>10)
}

// BenchmarkHistory measures writing a history, a restart, and each query for a page of 20 entries.
func BenchmarkHistory(b *testing.B) {
	config, end := Config{FS: vfs.Default, Directory: b.TempDir(), References: newAmountReferences(math.MaxUint64)}, *entryCountFlag
	fillHistory(b, openHistory(b, config))
	startTime := time.Now()
	history := openHistory(b, config)
	defer history.Close()
	b.Logf("restart: %s", time.Since(startTime))
	newPage := func(position uint64) Page { return Page{End: position + 1, IsDescending: true, Limit: 20} }
	for name, query := range map[string]func(position uint64) (any, error){
		"Rejected": func(position uint64) (any, error) {
			return history.ListEntries(Filter{Status: StatusRejected}, newPage(position))
		},
		"Counterparty": func(position uint64) (any, error) {
			return history.ListEntries(Filter{Counterparty: new(protocol.MemberIndex(1 + position%400))}, newPage(position))
		},
		"Reference": func(position uint64) (any, error) { return history.FindByReference(newPage(end), fmt.Sprint(position)) },
		"ID": func(position uint64) (any, error) {
			entry, _, err := history.FindEntry(new(protocoltest.NewTransfer(position&^1, 0, 0, 0, 0)).GetKey(), end)
			return entry, err
		},
		"Statement": func(position uint64) (any, error) {
			lines, _, err := history.ReadLines(testAccounts[0].Name, position, end, 20)
			return lines, err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := query(end/2 + rand.Uint64N(end/2))
				require.NoError(b, err)
			}
		})
	}
}
