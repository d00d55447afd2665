package statestore

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sys/unix"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The benchmarks ignore b.N and report the peak memory of the process, so run one per process.
var (
	benchmarkAccountCount  = flag.Int("accounts", 100_000, "accounts in the benchmarks")
	benchmarkTransferCount = flag.Int("transfers", 300_000, "transfers that a benchmark measures")
)

const (
	benchmarkMemberCount = 400
	// transfersPerCommit is 8,000 transfers/s at five commits per second.
	transfersPerCommit = 1600
	// retryInterval makes one transfer in a hundred also look up a random earlier ID.
	retryInterval = 100
)

// workload generates diffs of 500-byte transfers between uniformly random accounts, which is the
// worst case for every cache. It does not execute or hash them, so no balance changes and the Merkle hashes are zero.
type workload struct {
	ownAccountCount int // The first accounts belong to member 0.
	network         *protocol.Network
	head            *ledger.Summary
	operations      [transfersPerCommit]protocol.Operation
	names           [transfersPerCommit][2][12]byte
	changes         []ledger.AccountChange
	memo            [430]byte
}

func (w *workload) getAccount(number int, name *[12]byte) protocol.MemberIndex {
	copy(name[:], "acct")
	for index, rest := len(name)-1, number; index >= 4; index, rest = index-1, rest/10 {
		name[index] = '0' + byte(rest%10)
	}
	if number < w.ownAccountCount {
		return 0
	}
	return protocol.MemberIndex(1 + number%(benchmarkMemberCount-1))
}

func (w *workload) buildTransfer(position uint64, operation *protocol.Operation, names *[2][12]byte) {
	var random rand.PCG
	random.Seed(position, 1)
	*operation = protocol.Operation{Kind: protocol.KindTransfer, Currency: protocoltest.USD, Amount: 1, DebitAccount: names[0][:], CreditAccount: names[1][:], Memo: w.memo[:]}
	binary.LittleEndian.PutUint64(operation.ID[:], random.Uint64())
	binary.LittleEndian.PutUint64(operation.ID[8:], random.Uint64())
	operation.Member = w.getAccount(int(random.Uint64()%uint64(*benchmarkAccountCount)), &names[0])
	operation.Creditor = w.getAccount(int(random.Uint64()%uint64(*benchmarkAccountCount)), &names[1])
}

// ReadBlock encodes and decodes the block of a height, which costs more than a read of it would.
func (w *workload) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	var encoded []byte
	var operation protocol.Operation
	var names [2][12]byte
	batch := &protocol.Batch{}
	for index := range uint64(transfersPerCommit) {
		w.buildTransfer((binary.LittleEndian.Uint64(hash[:])-1)*transfersPerCommit+index, &operation, &names)
		encoded = operation.AppendTo(encoded)
	}
	for reader := codec.NewReader(encoded); reader.HasMore(); {
		batch.Operations = append(batch.Operations, protocol.ReadOperation(reader))
	}
	return &protocol.Block{Header: &protocol.Header{Hash: hash, BodySizeBytes: uint32(len(encoded)), OperationCount: transfersPerCommit}, Batches: []*protocol.Batch{batch}}, nil
}

func (w *workload) openBalances() (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	go func() {
		output := bufio.NewWriterSize(writer, 1<<20)
		fmt.Fprintln(output, protocol.BalancesHeader)
		var name [12]byte
		for number := range *benchmarkAccountCount {
			fmt.Fprintf(output, "member-%03d,%s,USD,1000000.00\n", w.getAccount(number, &name), name[:])
		}
		writer.CloseWithError(output.Flush())
	}()
	return reader, nil
}

func newWorkload(b *testing.B, ownAccountCount int) *workload {
	w := &workload{ownAccountCount: ownAccountCount}
	genesis, hasher := protocoltest.NewVersion1Fixture(benchmarkMemberCount, 50, 100).Genesis, sha256.New()
	balances, err := w.openBalances()
	require.NoError(b, errors.Join(err, getError(io.Copy(hasher, balances))))
	hasher.Sum(genesis.BalancesHash[:0])
	w.network = protocol.NewNetwork(genesis)
	w.head = ledger.NewGenesisSummary(w.network, map[protocol.CurrencyCode]uint64{protocoltest.USD: uint64(*benchmarkAccountCount) * 1_000_000_00})
	return w
}

// benchmarkState is what execution and commits need from a store.
type benchmarkState interface {
	GetAccount(protocol.MemberIndex, []byte) (ledger.Account, bool)
	FindConsumption(protocol.OperationKey) (ledger.Consumption, bool, error)
	Commit([]*ledger.Diff, *protocol.Certificate) error
}

// runLookups does the look-ups of the next chain block, and checks their results.
func (w *workload) runLookups(b *testing.B, state benchmarkState) {
	firstPosition := w.head.Checkpoint.LedgerSize
	_, isBaseline := state.(emptyState)
	w.changes = w.changes[:0]
	for index := range w.operations {
		operation := &w.operations[index]
		if index%retryInterval == 0 && firstPosition > 0 {
			position := (firstPosition + uint64(index)) * 0x9e3779b97f4a7c15 >> 8 % firstPosition
			w.buildTransfer(position, operation, &w.names[index])
			if consumption, isFound, err := state.FindConsumption(operation.GetKey()); !isBaseline && (!isFound || consumption.Position != position) {
				b.Fatalf("the ID at position %d: %v, %v, %v", position, consumption, isFound, err)
			}
		}
		w.buildTransfer(firstPosition+uint64(index), operation, &w.names[index])
		_, isConsumed, err := state.FindConsumption(operation.GetKey())
		debited, hasDebited := state.GetAccount(operation.Member, operation.DebitAccount)
		credited, hasCredited := state.GetAccount(operation.Creditor, operation.CreditAccount)
		if isConsumed || err != nil || !hasDebited || !hasCredited {
			b.Fatalf("the look-ups of %+v: %v, %v, %v, %v", operation, isConsumed, err, hasDebited, hasCredited)
		}
		w.changes = append(w.changes, ledger.AccountChange{Member: operation.Member, Name: operation.DebitAccount, Account: debited},
			ledger.AccountChange{Member: operation.Creditor, Name: operation.CreditAccount, Account: credited})
	}
}

func (w *workload) buildDiff() *ledger.Diff {
	summary, parent := *w.head, w.head.Checkpoint
	summary.Height++
	summary.Checkpoint = protocol.Checkpoint{Slot: parent.Slot + 1, LedgerSize: parent.LedgerSize + transfersPerCommit}
	binary.LittleEndian.PutUint64(summary.Checkpoint.Block[:], summary.Height)
	summary.Frontier = make([]protocol.Hash, bits.OnesCount64(summary.Checkpoint.LedgerSize))
	for range summary.Frontier[1:] {
		summary.Checkpoint.LogRoot = protocol.Hash(tlog.NodeHash(tlog.Hash{}, tlog.Hash(summary.Checkpoint.LogRoot)))
	}
	block := &protocol.Block{Header: &protocol.Header{Hash: summary.Checkpoint.Block, OperationCount: transfersPerCommit}, Batches: []*protocol.Batch{{Operations: w.operations[:]}}}
	diff := &ledger.Diff{Parent: parent.Block, Summary: &summary, Blocks: []*protocol.Block{block}, FirstPosition: parent.LedgerSize,
		Accounts: w.changes, Outcomes: slices.Repeat([]protocol.Outcome{protocol.OutcomeApplied}, transfersPerCommit)}
	for level := uint8(ledger.StoredMerkleLevel); summary.Checkpoint.LedgerSize>>level > parent.LedgerSize>>level; level++ {
		for index := parent.LedgerSize >> level; index < summary.Checkpoint.LedgerSize>>level; index++ {
			diff.MerkleNodes = append(diff.MerkleNodes, ledger.MerkleNode{Level: level, Index: index})
		}
	}
	w.head = &summary
	return diff
}

func (w *workload) runCommit(b *testing.B, state benchmarkState) (lookupDuration, commitDuration time.Duration) {
	lookupDuration = measureDuration(func() { w.runLookups(b, state) })
	diff := w.buildDiff()
	certificate := newCertificate(diff.Summary)
	certificate.Signatures = make([]protocol.VoteSignature, 67)
	return lookupDuration, measureDuration(func() { require.NoError(b, state.Commit([]*ledger.Diff{diff}, certificate)) })
}

func measureDuration(action func()) time.Duration {
	startTime := time.Now()
	action()
	return time.Since(startTime)
}

func getUsage(b *testing.B) (usage unix.Rusage) {
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage
}

func reportDurations(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	for label, percent := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// runTransfers commits without pause. The CPU time includes the background work and the generator.
func (w *workload) runTransfers(b *testing.B, state benchmarkState) {
	before := getUsage(b)
	var lookupDurations, commitDurations []time.Duration
	for range *benchmarkTransferCount / transfersPerCommit {
		lookupDuration, commitDuration := w.runCommit(b, state)
		lookupDurations, commitDurations = append(lookupDurations, lookupDuration), append(commitDurations, commitDuration)
	}
	after, count := getUsage(b), float64(w.head.Checkpoint.LedgerSize)
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1000/count, "cpu-µs/transfer")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/count, "written-B/transfer")
	b.ReportMetric(float64(after.Maxrss)/1024, "peak-rss-MiB")
	b.ReportMetric(0, "ns/op")
	reportDurations(b, "lookups", lookupDurations)
	reportDurations(b, "commit", commitDurations)
}

// evictFiles removes the files under directory from the page cache, as a power loss does.
func evictFiles(b *testing.B, directory string) {
	var sizeBytes int64
	require.NoError(b, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		if err != nil || information.IsDir() {
			return err
		}
		sizeBytes += information.Size()
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
	b.ReportMetric(float64(sizeBytes>>20), "disk-MiB")
}

type emptyState struct{}

func (emptyState) GetAccount(protocol.MemberIndex, []byte) (ledger.Account, bool) {
	return ledger.Account{}, true
}

func (emptyState) FindConsumption(protocol.OperationKey) (ledger.Consumption, bool, error) {
	return ledger.Consumption{}, false, nil
}

func (emptyState) Commit([]*ledger.Diff, *protocol.Certificate) error { return nil }

// BenchmarkGenerator measures the part of the other benchmarks that is not the store's.
func BenchmarkGenerator(b *testing.B) { newWorkload(b, 0).runTransfers(b, emptyState{}) }

func BenchmarkAverageMember(b *testing.B) {
	runStoreBenchmark(b, newWorkload(b, *benchmarkAccountCount/benchmarkMemberCount))
}

// BenchmarkLargestMember makes the node's member a party to 40% of the transfers.
func BenchmarkLargestMember(b *testing.B) {
	runStoreBenchmark(b, newWorkload(b, *benchmarkAccountCount*225/1000))
}

func runStoreBenchmark(b *testing.B, w *workload) {
	config := Config{Directory: b.TempDir(), Network: w.network, Blocks: w, OpenBalances: w.openBalances}
	var store *Store
	openStore := func() {
		var err error
		store, err = Open(config)
		require.NoError(b, err)
	}
	b.ReportMetric(measureDuration(openStore).Seconds(), "genesis-s")
	w.runTransfers(b, store)
	b.ReportMetric(float64(store.ids.GetStatistics().StallCount+store.history.GetIndexStatistics().StallCount), "stalls")
	// The slowest restart is just before a savepoint.
	for store.bytesSinceLastSavepoint < store.getSavepointInterval()*95/100 {
		w.runCommit(b, store)
	}
	require.NoError(b, store.Close())
	evictFiles(b, config.Directory)
	b.ReportMetric(measureDuration(openStore).Seconds(), "cold-restart-s")
	requireEqual(b, "checkpoint", w.head.Checkpoint, store.GetHead().Checkpoint)
	w.measureQueries(b, store)
	require.NoError(b, store.Close())
}

func (w *workload) measureQueries(b *testing.B, store *Store) {
	random, size := rand.New(rand.NewPCG(1, 1)), w.head.Checkpoint.LedgerSize
	var operation protocol.Operation
	var names [2][12]byte
	for name, runQuery := range map[string]func(index uint64) error{
		"proof":       func(uint64) error { return getError(store.ProveInclusion(random.Uint64N(size), size)) },
		"ledger-page": func(index uint64) error { return getError(store.ReadEntries(index*1000, 1000)) },
		"member-page": func(uint64) error { return getError(store.ReadMemberEntries(random.Uint64N(size), 1000)) },
		"statement": func(uint64) error {
			w.getAccount(random.IntN(w.ownAccountCount), &names[0])
			return getError(store.ReadStatement(StatementQuery{Account: names[0][:], FromSlot: 2}))
		},
		"find-entry": func(uint64) error {
			w.buildTransfer(random.Uint64N(size), &operation, &names)
			_, isFound, err := store.FindEntry(operation.GetKey())
			requireEqual(b, "entry is found", true, isFound)
			return err
		},
	} {
		var durations []time.Duration
		for index := range uint64(200) {
			durations = append(durations, measureDuration(func() { require.NoError(b, runQuery(index)) }))
		}
		reportDurations(b, name, durations)
	}
}
