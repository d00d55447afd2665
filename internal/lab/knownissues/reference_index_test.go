package knownissues

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory/keyindex"
)

const historyDirectory = "history"

var oldMemoKey, newMemoKey = protocol.PublicKey{1}, protocol.PublicKey{2}

// openHistory opens the history of member 0 with memoKeys. extract gives the references of an entry.
func openHistory(t *testing.T, fs vfs.FS, extract func(ledger.Entry) []string, memoKeys ...protocol.PublicKey) *memberhistory.History {
	references := memberhistory.References{Version: "1", Extract: extract, MemoKeys: map[protocol.PublicKey][32]byte{}}
	for _, key := range memoKeys {
		references.MemoKeys[key] = key
	}
	history := requireValue(memberhistory.Open(memberhistory.Config{FS: fs, Directory: historyDirectory, References: references, MemtableElementCount: 300}))
	require.NoError(t, history.StartIndexing())
	return history
}

func extractPosition(entry ledger.Entry) []string {
	return []string{strconv.FormatUint(entry.Position, 10)}
}

// addEntries adds one chain block for each position from firstPosition up to endPosition, exclusive.
func addEntries(t *testing.T, history *memberhistory.History, firstPosition, endPosition uint64) {
	const slotsPerEntry = 100_000
	accounts := []ledger.AccountChange{{Name: []byte("usd"), Account: ledger.Account{Balance: protocoltest.OpeningBalance}}}
	for position := firstPosition; position < endPosition; position++ {
		entry := ledger.Entry{Position: position, Slot: protocol.Slot(position+1) * slotsPerEntry, Operation: new(protocoltest.NewTransfer(position+1, 0, 1, 1, 0)), Outcome: protocol.OutcomeApplied}
		require.NoError(t, history.Add(slices.Values([]ledger.Entry{entry}), accounts, position+1))
	}
}

// isRecentSearchRefusedDuringReindexing blocks the reindexing at an entry that is months older than the searched one.
func isRecentSearchRefusedDuringReindexing(t *testing.T) bool {
	const entryCount = 2000
	fs, isBlocked, isReleased := vfs.NewMem(), make(chan struct{}), make(chan struct{})
	history := openHistory(t, fs, extractPosition, oldMemoKey, newMemoKey)
	addEntries(t, history, 0, entryCount)
	require.NoError(t, history.Close())
	history = openHistory(t, fs, func(entry ledger.Entry) []string {
		if entry.Position == entryCount/2 {
			close(isBlocked)
			<-isReleased
		}
		return extractPosition(entry)
	}, newMemoKey)
	defer history.Close()
	defer close(isReleased)
	<-isBlocked
	_, err := history.FindByReference(memberhistory.Page{From: entryCount - 1, End: entryCount, Limit: 1}, strconv.Itoa(entryCount-1))
	return errors.Is(err, memberhistory.ErrReindexing)
}

// In isNewReferenceConfirmedWithOldKey, the holder of the old memo key puts the stored secret of an old index into a later one.
func isNewReferenceConfirmedWithOldKey(t *testing.T) bool {
	const rotationPosition, entryCount = 5, 10
	fs, stolenState := vfs.NewMem(), []byte(nil)
	useIndex := func(use func(*keyindex.Index)) {
		index := requireValue(keyindex.Open(keyindex.Config{
			FS: fs, Directory: fs.PathJoin(historyDirectory, memberhistory.IndexDirectory), Scheme: "2", MemtableElementCount: 300, SyncLog: func() error { return nil },
		}))
		use(index)
		require.NoError(t, errors.Join(index.Flush(), index.Close()))
	}
	history := openHistory(t, fs, extractPosition, oldMemoKey)
	addEntries(t, history, 0, rotationPosition)
	require.NoError(t, history.Close())
	useIndex(func(index *keyindex.Index) { stolenState = index.GetOwnerState() })
	require.NotEmpty(t, stolenState)
	history = openHistory(t, fs, extractPosition, oldMemoKey, newMemoKey)
	addEntries(t, history, rotationPosition, entryCount)
	require.NoError(t, history.Close())
	require.NoError(t, openHistory(t, fs, extractPosition, oldMemoKey, newMemoKey, protocol.PublicKey{3}).Close()) // A further key flushes the index.
	useIndex(func(index *keyindex.Index) { index.SetOwnerState(stolenState) })
	history = openHistory(t, fs, func(ledger.Entry) []string { return nil }, oldMemoKey)
	defer history.Close()
	countMatches := func(guess int) (count int) {
		for _, err := range history.IterateCandidates([]string{strconv.Itoa(guess)}, entryCount) {
			require.NoError(t, err)
			count++
		}
		return count
	}
	require.Zero(t, countMatches(entryCount))
	return countMatches(entryCount-1) > 0
}
