package memberhistory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory/keyindex"
)

// replaceIndexByFormat3 writes the index as release 0.3.0 did: without times, and without the shared keys of IDs and markers.
func replaceIndexByFormat3(t *testing.T, config Config) {
	history, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, history.index.Close())
	history.index, err = keyindex.Open(keyindex.Config{FS: config.FS, Directory: "/history/index", Scheme: "2/4", MemtableElementCount: 300, SyncLog: history.log.Sync})
	require.NoError(t, err)
	require.NoError(t, history.log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		stored, err := history.decodeRecord(payload)
		require.NoError(t, err)
		return history.index.Add(history.appendKeys(nil, stored, nil), 0, stored.EndPosition-1, location)
	}))
	require.NoError(t, history.index.Flush())
	require.NoError(t, history.Close())
}

func TestOwnIDsAreFoundBeforeAndAfterTheMigrationOfTheIndex(t *testing.T) {
	const entryCount = 30_000
	entries := generateEntries(rand.New(rand.NewPCG(5, 0)), entryCount)
	for index, entry := range entries {
		if index%2 == 0 {
			entry.Operation.ID = protocol.SetIDTime(entry.Operation.ID, int64(1+index))
		}
		if index%3 == 0 {
			entry.Operation.ID = entry.Operation.GetKey().ToggleExpiryMarker().ID
		}
	}
	requireOwnIDs := func(history *History) {
		for _, entry := range entries {
			for _, key := range []protocol.OperationKey{entry.Operation.GetKey(), entry.Operation.GetKey().ToggleExpiryMarker()} {
				if mayExist, err := history.MayHaveOwnID(key); key.Member == 0 && (!mayExist || err != nil) {
					t.Fatalf("position %d: %v, %v", entry.Position, mayExist, err)
				}
			}
		}
	}
	config := Config{FS: vfs.NewMem(), Directory: "/history", MemtableElementCount: 300, LargeRunElementCount: 2000}
	history := openHistory(t, config)
	require.NoError(t, history.Add(slices.Values(entries), testAccounts, entryCount))
	requireOwnIDs(history)
	require.NoError(t, history.Close())

	replaceIndexByFormat3(t, config)
	isReleased := make(chan struct{})
	config.References.Extract = func(entry ledger.Entry) []string {
		if entry.Position > entryCount*9/10 {
			<-isReleased
		}
		return nil
	}
	history = openHistory(t, config)
	require.ErrorIs(t, history.CheckReferences(), ErrReindexing)
	requireOwnIDs(history)
	close(isReleased)
	history.reindexing.worker.Wait()
	requireOwnIDs(history)
	before := history.GetIndexStatistics().SearchCount
	mayExist, err := history.MayHaveOwnID(protocol.OperationKey{ID: protocol.SetIDTime(protocol.OperationID{}, 2*entryCount)})
	require.NoError(t, err)
	require.False(t, mayExist)
	require.Equal(t, before, history.GetIndexStatistics().SearchCount)
	require.NoError(t, history.Close())
}
