package memberhistory

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var oldKey, newKey = protocol.PublicKey{1}, protocol.PublicKey{2}

// keyedHistory has entries whose reference needs newKey from rotationPosition on, if their amount is odd, and oldKey otherwise.
type keyedHistory struct {
	fs               *vfs.MemFS
	entries          []ledger.Entry
	rotationPosition uint64
	extractionCount  atomic.Int64
	// beforeExtraction, unless nil, is called by every Extract.
	beforeExtraction func(ledger.Entry)
}

func formatReference(entry ledger.Entry) string {
	return strconv.FormatUint(entry.Operation.Amount%3, 10)
}

func (k *keyedHistory) getConfig(keys ...protocol.PublicKey) Config {
	references := References{Version: "1", MemoKeys: map[protocol.PublicKey][32]byte{}}
	for _, key := range keys {
		references.MemoKeys[key] = key
	}
	references.FindFirstUse = func(key protocol.PublicKey) uint64 {
		return map[protocol.PublicKey]uint64{newKey: k.rotationPosition}[key]
	}
	references.Extract = func(entry ledger.Entry) []string {
		if k.extractionCount.Add(1); k.beforeExtraction != nil {
			k.beforeExtraction(entry)
		}
		neededKey := oldKey
		if entry.Position >= k.rotationPosition && entry.Operation.Amount%2 == 1 {
			neededKey = newKey
		}
		if !slices.Contains(keys, neededKey) {
			return nil
		}
		return []string{formatReference(entry)}
	}
	return Config{FS: k.fs, Directory: "/history", References: references, MemtableElementCount: 300}
}

func newKeyedHistory(t *testing.T, entryCount int, rotationPosition uint64, keys ...protocol.PublicKey) *keyedHistory {
	k := &keyedHistory{fs: vfs.NewCrashableMem(), entries: generateEntries(rand.New(rand.NewPCG(4, 0)), entryCount), rotationPosition: rotationPosition}
	history := openHistory(t, k.getConfig(keys...))
	require.NoError(t, history.Add(slices.Values(k.entries), testAccounts, uint64(entryCount)))
	require.NoError(t, history.index.Flush())
	require.NoError(t, history.Close())
	k.extractionCount.Store(0)
	return k
}

func (k *keyedHistory) requireAllReferences(t *testing.T, history *History) {
	t.Helper()
	for _, reference := range []string{"0", "1", "2"} {
		for _, isDescending := range []bool{false, true} {
			page := Page{End: uint64(len(k.entries)), IsDescending: isDescending, Limit: len(k.entries)}
			found, err := history.FindByReference(page, reference)
			require.NoError(t, err)
			requirePage(t, k.entries, page, func(entry ledger.Entry) bool { return formatReference(entry) == reference }, found)
		}
	}
}

func TestNewMemoKeyIndexesNoEntryAgain(t *testing.T) {
	for _, entryCount := range []int{1000, 10_000} {
		k := newKeyedHistory(t, entryCount, math.MaxUint64, oldKey)
		history := openHistory(t, k.getConfig(oldKey, newKey))
		require.Zero(t, k.extractionCount.Load())
		k.requireAllReferences(t, history)
		require.NoError(t, history.Close())
	}
}

func TestLateMemoKeyIndexesOnlyTheEntriesSinceItsListing(t *testing.T) {
	const laterEntryCount = 900
	for _, entryCount := range []int{1000, 10_000} {
		k := newKeyedHistory(t, entryCount, uint64(entryCount-laterEntryCount), oldKey)
		history := openHistory(t, k.getConfig(oldKey, newKey))
		require.Less(t, k.extractionCount.Load(), int64(laterEntryCount))
		k.requireAllReferences(t, history)
		require.NoError(t, history.Close())
	}
}

func TestReindexingRefusesSearchesAndContinuesAfterAPowerLoss(t *testing.T) {
	const entryCount, blockedPosition = 30_000, 24_000
	for name, initialKeys := range map[string][]protocol.PublicKey{"late key": {oldKey}, "removed key": {oldKey, newKey, {3}}} {
		t.Run(name, func(t *testing.T) {
			k, isBlocked, isReleased := newKeyedHistory(t, entryCount, 0, initialKeys...), make(chan struct{}), make(chan struct{})
			blocked := k.entries[slices.IndexFunc(k.entries, func(entry ledger.Entry) bool { return entry.Position >= blockedPosition && IsParty(0, entry.Operation) })]
			k.beforeExtraction = func(entry ledger.Entry) {
				if entry.Position == blocked.Position {
					close(isBlocked)
					<-isReleased
				}
			}
			history := openHistory(t, k.getConfig(oldKey, newKey))
			<-isBlocked
			_, err := history.FindByReference(Page{End: entryCount, Limit: 1}, "0")
			require.ErrorIs(t, err, ErrReindexing)
			for _, err := range history.IterateCandidates([]string{"0"}, entryCount) {
				require.ErrorIs(t, err, ErrReindexing)
			}
			_, isFound, err := history.FindEntry(blocked.Operation.GetKey(), entryCount)
			require.NoError(t, err)
			require.True(t, isFound)
			countBeforeLoss := k.extractionCount.Load()
			k.fs = k.fs.CrashClone(vfs.CrashCloneCfg{})
			close(isReleased)
			require.NoError(t, history.Close())

			k.beforeExtraction = nil
			k.extractionCount.Store(0)
			history = openHistory(t, k.getConfig(oldKey, newKey))
			history.reindexing.worker.Wait()
			require.Less(t, k.extractionCount.Load(), countBeforeLoss)
			k.requireAllReferences(t, history)
			require.NoError(t, history.Close())
		})
	}
}

func TestStoredIndexConfirmsNoReferenceWithoutEveryMemoKey(t *testing.T) {
	k := newKeyedHistory(t, 500, math.MaxUint64, oldKey)
	require.NoError(t, openHistory(t, k.getConfig(oldKey, newKey)).Close())
	for privateKey, isConfirmed := range map[[32]byte]bool{newKey: true, {9}: false} {
		config := k.getConfig(oldKey, newKey)
		config.FS, config.References.MemoKeys[newKey] = k.fs.CrashClone(vfs.CrashCloneCfg{}), privateKey
		history := openHistory(t, config)
		found, err := history.FindByReference(Page{End: 500, Limit: 1}, "1")
		require.NoError(t, err)
		require.Equal(t, isConfirmed, len(found) > 0)
		require.NoError(t, history.Close())
	}
}
