package memberhistory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

var testAccounts = []ledger.AccountChange{{Name: []byte("usd"), Account: ledger.Account{Balance: 1 << 40}}}

func openHistory(t testing.TB, config Config) *History {
	history, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, history.StartIndexing())
	return history
}

// newAmountReferences makes the remainder of an entry's amount its reference.
func newAmountReferences(modulus uint64) References {
	return References{Version: fmt.Sprint(modulus), Extract: func(entry ledger.Entry) []string { return []string{fmt.Sprint(entry.Operation.Amount % modulus)} }}
}

func generateEntries(random *rand.Rand, count int) (entries []ledger.Entry) {
	for position := range uint64(count) {
		operation := protocoltest.NewTransfer(random.Uint64N(200), protocol.MemberIndex(random.IntN(4)), protocol.MemberIndex(random.IntN(4)), random.Uint64N(1000), 1)
		operation.Memo = make([]byte, random.IntN(1500))
		entry := ledger.Entry{Position: position, Slot: protocol.Slot(1 + position/50), Operation: &operation, Outcome: protocol.OutcomeApplied}
		switch random.IntN(8) {
		case 0:
			entry.Outcome++
		case 1:
			operation.Kind = protocol.KindIssue
		}
		entries = append(entries, entry)
	}
	return entries
}

// requirePage compares the result of a query with a scan of entries, of which member 0 has a part.
func requirePage(t *testing.T, entries []ledger.Entry, page Page, isMatch func(ledger.Entry) bool, actual []ledger.Entry) {
	t.Helper()
	expected := slices.DeleteFunc(slices.Clone(entries[page.From:page.End]), func(entry ledger.Entry) bool { return !IsParty(0, entry.Operation) || !isMatch(entry) })
	if page.IsDescending {
		slices.Reverse(expected)
	}
	expected = expected[:min(len(expected), page.Limit)]
	if !slices.EqualFunc(expected, actual, func(left, right ledger.Entry) bool {
		return slices.Equal(AppendEntry(left, nil), AppendEntry(right, nil))
	}) {
		t.Fatalf("%+v: expected %v, actual %v", page, expected, actual)
	}
}

func compareRandomQueries(t *testing.T, random *rand.Rand, history *History, entries []ledger.Entry, modulus uint64) {
	page := Page{From: random.Uint64N(uint64(len(entries))), IsDescending: random.IntN(2) == 0, Limit: 1 << random.IntN(10)}
	page.End = min(page.From+random.Uint64N(uint64(len(entries))), uint64(len(entries)))
	filter := Filter{Status: Status(random.IntN(3)), Direction: Direction(random.IntN(3))}
	filter.Kinds = []protocol.OperationKind{protocol.KindTransfer, protocol.KindIssue}[:random.IntN(3)]
	if random.IntN(2) == 0 {
		filter.Counterparty = new(protocol.MemberIndex(random.IntN(5)))
	}
	actual, err := history.ListEntries(filter, page)
	require.NoError(t, err)
	requirePage(t, entries, page, func(entry ledger.Entry) bool {
		operation := entry.Operation
		return (operation.Kind == protocol.KindTransfer || len(filter.Kinds) == 2) &&
			(filter.Status == 0 || (filter.Status == StatusApplied) == (entry.Outcome == protocol.OutcomeApplied)) &&
			(filter.Direction == 0 || (filter.Direction == DirectionOutgoing) == (operation.Member == 0)) &&
			(filter.Counterparty == nil || *filter.Counterparty == operation.Member+operation.Creditor)
	}, actual)

	reference := random.Uint64N(modulus)
	actual, err = history.FindByReference(page, fmt.Sprint(reference))
	require.NoError(t, err)
	requirePage(t, entries, page, func(entry ledger.Entry) bool { return entry.Operation.Amount%modulus == reference }, actual)

	key := entries[random.IntN(len(entries))].Operation.GetKey()
	latest, isFound, err := history.FindEntry(key, page.End)
	require.NoError(t, err)
	actual = nil
	if isFound {
		actual = append(actual, latest)
	}
	requirePage(t, entries, Page{End: page.End, IsDescending: true, Limit: 1}, func(entry ledger.Entry) bool { return entry.Operation.GetKey() == key }, actual)
}

func TestQueriesMatchAScanAcrossPowerLossAndNewReferences(t *testing.T) {
	const blockEntryCount, roundEntryCount = 50, 500
	random, fs := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	moduli := []uint64{7, 7, 7, 101, 101, 101}
	allEntries := generateEntries(random, len(moduli)*roundEntryCount)
	for round, modulus := range moduli {
		entries := allEntries[:(round+1)*roundEntryCount]
		history := openHistory(t, Config{FS: fs, Directory: "/history", References: newAmountReferences(modulus), MemtableElementCount: 100})
		for first := history.GetLedgerSize() / blockEntryCount * blockEntryCount; first < uint64(len(entries)); first += blockEntryCount {
			require.NoError(t, history.Add(slices.Values(entries[first:first+blockEntryCount]), testAccounts, first+blockEntryCount))
		}
		for range 40 {
			compareRandomQueries(t, random, history, entries, modulus)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 80, RNG: random})
		require.NoError(t, history.Close())
	}
}

func TestRestartIndexesOnlyTheTailOfTheLog(t *testing.T) {
	const memtableElementCount = 100
	var extractionCount atomic.Int64
	entries := generateEntries(rand.New(rand.NewPCG(2, 0)), 2000)
	config := Config{FS: vfs.NewMem(), Directory: "/history", MemtableElementCount: memtableElementCount}
	config.References.Extract = func(ledger.Entry) []string {
		extractionCount.Add(1)
		return nil
	}
	history := openHistory(t, config)
	require.NoError(t, history.Add(slices.Values(entries), testAccounts, uint64(len(entries))))
	require.NoError(t, history.Close())
	extractionCount.Store(0)
	require.NoError(t, openHistory(t, config).Close())
	if actual := extractionCount.Load(); actual > 2*memtableElementCount {
		t.Fatalf("expected at most %d entries to be indexed again, actual %d", 2*memtableElementCount, actual)
	}
}
