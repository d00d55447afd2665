package statestore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// comparePartialStore requires that store gives each response of complete, which has the same head and
// all history, or a PrunedError where its coverage allows one.
func comparePartialStore(t *testing.T, chain *testChain, complete, store *Store) {
	t.Helper()
	requireEqual(t, "summary", complete.GetHead().AppendTo(nil), store.GetHead().AppendTo(nil))
	expected, coverage := chain.buildExpectedState(t, chain.countCommits(t, complete)), store.GetCoverage()
	expected.compareHead(t, store)
	requireEqual(t, "references", complete.head.Load().references, store.head.Load().references)
	for _, entry := range expected.entries {
		isInGap := slices.ContainsFunc(coverage.Gaps, func(gap Gap) bool { return gap.FirstPosition <= entry.Position && entry.Position < gap.EndPosition })
		isInLedger := entry.Position >= coverage.FirstPosition ||
			slices.ContainsFunc(coverage.earlierRanges, func(earlier earlierRange) bool {
				return earlier.FirstPosition <= entry.Position && entry.Position < earlier.head.Checkpoint.LedgerSize
			})
		_, isStagedPayment, err := store.findStagedPayment(entry.Position)
		require.NoError(t, err)
		if isStagedPayment && (entry.Operation.Member != testSelf || entry.Operation.Kind != protocol.KindTransfer || entry.Outcome != protocol.OutcomeApplied) {
			t.Fatalf("the staged entry at position %d is served, expected only applied transfers of the member", entry.Position)
		}
		isHeld := isInLedger || isStagedPayment || (memberhistory.IsParty(testSelf, entry.Operation) && !isInGap)
		proof, err := store.ProveEntry(entry.Position)
		if requireEqual(t, "the proof is pruned", !isHeld, IsPruned(err)); isHeld {
			require.NoError(t, err)
			requireEqualEntries(t, []ledger.Entry{entry}, []ledger.Entry{proof.Entry})
			requireValidProof(t, chain, proof)
		}
		_, err = store.ReadEntries(entry.Position, 1)
		requireEqual(t, "the page is pruned", !isInLedger, IsPruned(err))
		_, err = store.FindCoveredEnd(testSelf, entry.Position)
		requireEqual(t, "the events are pruned", isInGap, IsPruned(err))
		if latest, _, _ := complete.FindEntry(entry.Operation.GetKey()); latest.Position == entry.Position {
			compareLookup(t, expected, store, entry, isHeld)
		}
	}
	compareStatements(t, expected, complete, store)
}

func requireValidProof(t *testing.T, chain *testChain, proof EntryProof) {
	t.Helper()
	entry, checkpoint := proof.Entry, proof.Certificate.Checkpoint
	var path tlog.RecordProof
	for _, hash := range proof.InclusionPath {
		path = append(path, tlog.Hash(hash))
	}
	leaf := hashExpectedLeaf(chain.head.Configuration, entry)
	require.NoError(t, tlog.CheckRecord(path, int64(checkpoint.LedgerSize), tlog.Hash(checkpoint.LogRoot), int64(entry.Position), tlog.Hash(leaf)))
}

func compareLookup(t *testing.T, expected *expectedState, store *Store, entry ledger.Entry, isHeld bool) {
	t.Helper()
	key := entry.Operation.GetKey()
	if consumption, isInWindow, _ := expected.FindConsumption(key); isInWindow {
		actual, _, err := store.FindConsumption(key)
		requireEqual(t, "consumption", []any{consumption, nil}, []any{actual, err})
	}
	switch actual, isFound, err := store.FindEntry(key); {
	case isHeld:
		requireEqual(t, "a held entry is found", []any{true, nil}, []any{isFound, err})
		requireEqualEntries(t, []ledger.Entry{entry}, []ledger.Entry{actual})
	case isFound:
		requireEqual(t, "the found entry is an earlier use of the ID", true, actual.Position < entry.Position && entry.Position < store.GetCoverage().FirstIndexedPosition)
	case err == nil:
		requireEqual(t, "absence is reported as pruned", true, IsPruned(store.CheckIDCoverage(key.Member)))
	default:
		requireEqual(t, "the look-up is pruned", true, IsPruned(err))
	}
}

func compareStatements(t *testing.T, expected *expectedState, complete, store *Store) {
	t.Helper()
	random, gaps := rand.New(rand.NewPCG(1, 0)), store.GetCoverage().Gaps
	drawSlot := func() protocol.Slot {
		return expected.diffs[random.IntN(len(expected.diffs))].Checkpoint.Slot + protocol.Slot(random.IntN(2))
	}
	for range 60 {
		query := StatementQuery{Account: []byte("usd"), FromSlot: drawSlot(), Limit: 1 + random.IntN(30)}
		if toSlot := drawSlot(); toSlot >= query.FromSlot {
			query.ToSlot = toSlot
		}
		expectedPage, err := complete.ReadStatement(query)
		require.NoError(t, err)
		actual, err := store.ReadStatement(query)
		if IsPruned(err) && len(gaps) > 0 && query.FromSlot < gaps[len(gaps)-1].EndSlot {
			continue
		}
		require.NoError(t, err)
		expectedPage.Head = actual.Head
		requireEqual(t, "statement", expectedPage, actual)
	}
}

// recordCrashPoints returns a file system over fs that simulates a power loss before one in every interval writes.
func recordCrashPoints(fs *vfs.MemFS, interval int, points *[]*vfs.MemFS) vfs.FS {
	var mutex sync.Mutex
	// A clone draws a varying count of numbers, so it must not share the generator that selects the writes.
	random, cloneRandom := rand.New(rand.NewPCG(2, 0)), rand.New(rand.NewPCG(2, 1))
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(interval) == 0 {
			*points = append(*points, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: cloneRandom}))
		}
		return nil
	}))
}

func pruneUpTo(t *testing.T, store *Store, lastSlot protocol.Slot) {
	t.Helper()
	store.background.Wait()
	require.NoError(t, store.writeSavepoint(store.head.Load()))
	for hasPruned := true; hasPruned; {
		var err error
		hasPruned, err = store.Prune(lastSlot, func() error { return nil })
		require.NoError(t, err)
	}
}

func TestPruningKeepsOwnEntriesAcrossPowerLoss(t *testing.T) {
	versiontest.RunOnVersions(t, checkPruningKeepsOwnEntriesAcrossPowerLoss)
}

func checkPruningKeepsOwnEntriesAcrossPowerLoss(t *testing.T) {
	chain := newTestChain(t, 11, 60)
	complete := chain.openStore(t, vfs.NewMem())
	chain.commitUpTo(t, complete, len(chain.commits))
	var points []*vfs.MemFS
	fs := vfs.NewCrashableMem()
	store := chain.openStore(t, recordCrashPoints(fs, 250, &points))
	for commitCount := 10; commitCount <= len(chain.commits); commitCount += 10 {
		chain.commitUpTo(t, store, commitCount)
		pruneUpTo(t, store, chain.commits[commitCount-4].certificate.Checkpoint.Slot)
	}
	coverage := store.GetCoverage()
	requireEqual(t, "first position", chain.commits[len(chain.commits)-4].certificate.Checkpoint.LedgerSize, coverage.FirstPosition)
	requireEqual(t, "the ID index is pruned", true, coverage.FirstIndexedPosition > 0)
	requireEqual(t, "the first log segment remains", false, slices.Contains(listFiles(t, fs, testDirectory+"/chain"), testDirectory+"/chain/0000000001.log"))
	comparePartialStore(t, chain, complete, store)
	require.NoError(t, store.Close())
	for _, point := range append(points, fs) {
		recovered := chain.openStore(t, point)
		chain.commitUpTo(t, recovered, len(chain.commits))
		comparePartialStore(t, chain, complete, recovered)
		require.NoError(t, recovered.Close())
	}
}

// captureSnapshot returns the first snapshot after commitCount commits. It is read after all the others.
func captureSnapshot(t *testing.T, chain *testChain, commitCount int) (*Store, Snapshot) {
	t.Helper()
	store := chain.openStore(t, vfs.NewMem())
	chain.commitUpTo(t, store, commitCount)
	store.background.Wait()
	store.config.CapturesSnapshots = true
	chain.commitUpTo(t, store, len(chain.commits))
	capture := <-store.GetCaptures()
	defer capture.Release()
	var frames [][]byte
	for frame := range capture.IterateAccounts(100) {
		frames = append(frames, bytes.Clone(frame))
	}
	var blocks []ConsumedKeys
	afterHeight, windowErr := capture.FindPointBeforeWindow()
	references, err := capture.ReadReferences()
	require.NoError(t, errors.Join(err, windowErr, capture.ScanKeys(afterHeight, func(block ConsumedKeys, _ bool) error {
		blocks = append(blocks, block)
		return nil
	})))
	return store, Snapshot{
		Summary: capture.Summary, Transitions: store.GetTransitions()[:capture.Configuration.Number], References: references, FirstKeyPosition: blocks[0].FirstPosition,
		ScanKeys: newScanner(blocks), ScanAccounts: newScanner(frames),
	}
}

func newScanner[T any](values []T) func(func(T) error) error {
	return func(visit func(T) error) (err error) {
		for _, value := range values {
			err = errors.Join(err, visit(value))
		}
		return err
	}
}

// commitRemainder commits everything after the head, which may be inside one of the chain's commits.
func (c *testChain) commitRemainder(t *testing.T, store *Store) {
	t.Helper()
	for _, commit := range c.commits {
		height := store.GetHead().Height
		if diffs := slices.DeleteFunc(slices.Clone(commit.diffs), func(diff *ledger.Diff) bool { return diff.Height <= height }); len(diffs) > 0 {
			require.NoError(t, store.Commit(diffs, commit.certificate))
		}
	}
}

func TestInterruptedInstallationLeavesTheOldOrTheNewState(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkInterruptedInstallationLeavesTheOldOrTheNewState)
}

func checkInterruptedInstallationLeavesTheOldOrTheNewState(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 12, 60)
	complete, snapshot := captureSnapshot(t, chain, 45)
	requireEqual(t, "the snapshot omits old IDs", true, snapshot.FirstKeyPosition > 0)
	for _, commitCount := range []int{0, 9} {
		fs := vfs.NewCrashableMem()
		store := chain.openStore(t, fs)
		chain.commitUpTo(t, store, commitCount)
		previousHeight := store.GetHead().Height
		require.NoError(t, store.Close())
		var points []*vfs.MemFS
		require.NoError(t, chain.openStore(t, recordCrashPoints(fs, 6, &points)).Install(snapshot))
		requireEqual(t, "has crash points", true, len(points) > 2)
		for index, point := range append(points, fs) {
			recovered := chain.openStore(t, point)
			if recovered.GetHead().Height == previousHeight && point != fs {
				if require.NoError(t, chain.compareStore(t, recovered)); index%2 == 0 {
					require.NoError(t, recovered.Install(snapshot))
					recovered = chain.openStore(t, point)
				}
			} else {
				requireEqual(t, "height", snapshot.Summary.Height, recovered.GetHead().Height)
			}
			chain.commitRemainder(t, recovered)
			comparePartialStore(t, chain, complete, recovered)
			require.NoError(t, recovered.Close())
		}
	}
}

func TestExpiryNeedsAnIndexOverTheWholeLifetime(t *testing.T) {
	versiontest.RunOnVersions(t, checkExpiryNeedsAnIndexOverTheWholeLifetime)
}

func checkExpiryNeedsAnIndexOverTheWholeLifetime(t *testing.T) {
	chain, fs := newTestChain(t, 12, 60), vfs.NewMem()
	_, snapshot := captureSnapshot(t, chain, 45)
	require.NoError(t, chain.openStore(t, fs).Install(snapshot))
	store := chain.openStore(t, fs)
	firstCoveredMs := chain.network.GetSlotTimeMs(store.GetCoverage().FirstIndexedSlot) + chain.network.Timing.MaxLifetimeMs
	covered, uncovered := protocol.Operation{ID: protocol.OperationID{1}, ExpiresAtMs: firstCoveredMs}, protocol.Operation{ID: protocol.OperationID{2}, ExpiresAtMs: firstCoveredMs - 1}
	for operation, expected := range map[*protocol.Operation]bool{&covered: true, &uncovered: false} {
		resolution, err := store.ResolveID(operation.GetKey())
		requireEqual(t, "the lifetime is covered", []any{expected, nil}, []any{resolution.CoversLifetime(chain.network, operation), err})
	}
	require.NoError(t, store.StoreUnknownOutcomes([]protocol.OperationKey{uncovered.GetKey()}))
	require.NoError(t, store.Close())
	resolution, err := chain.openStore(t, fs).ResolveID(uncovered.GetKey())
	requireEqual(t, "the ID stays refused after a restart", []any{true, true, nil}, []any{resolution.HasUnknownOutcome, IsPruned(resolution.Missing), err})
}

func TestPrunedStoreRefusesToOpenWithoutAFileThatItCannotRebuild(t *testing.T) {
	chain, fs := newTestChain(t, 11, 20), vfs.NewCrashableMem()
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, len(chain.commits))
	pruneUpTo(t, store, chain.commits[15].certificate.Checkpoint.Slot)
	require.NoError(t, store.Close())
	for _, name := range []string{archiveDirectory, memberHistoryDirectory, idIndexDirectory, heightFileName, savepointFileName} {
		damaged := cloneFiles(fs)
		require.NoError(t, damaged.RemoveAll(damaged.PathJoin(testDirectory, name)))
		_, err := openWithLimits(chain.getConfig(damaged), testLimits)
		requireEqual(t, "ErrCorrupt without "+name, true, errors.Is(err, ErrCorrupt))
	}
}
