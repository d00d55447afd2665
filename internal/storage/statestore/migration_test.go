package statestore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskformat"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// writeFormat1History replaces the member history on fs by that of disk format 1.
func writeFormat1History(t *testing.T, fs vfs.FS, entries []ledger.Entry, isOmitted func(position uint64) bool) {
	database, err := pebbledb.Open(fs, fs.PathJoin(testDirectory, format1HistoryDirectory), slog.New(slog.DiscardHandler), pebbledb.Options{})
	require.NoError(t, errors.Join(err, durablefile.RemoveDirectory(fs, fs.PathJoin(testDirectory, memberHistoryDirectory))))
	batch, balances := database.NewBatch(), map[string]uint64{"usd": protocoltest.OpeningBalance, "eur": protocoltest.OpeningBalance}
	for _, entry := range entries {
		if memberhistory.IsParty(testSelf, entry.Operation) && !isOmitted(entry.Position) {
			require.NoError(t, batch.Set(binary.BigEndian.AppendUint64([]byte("e"), entry.Position), ledger.AppendEntry(nil, entry), nil))
		}
		for index, posting := range ledger.GetPostings(entry.Operation) {
			if posting.Member != testSelf || entry.Outcome != protocol.OutcomeApplied {
				continue
			}
			name, change := string(posting.Account), posting.Amount
			if posting.IsDebit {
				change = -change
			}
			balances[name] += change
			key := append(binary.BigEndian.AppendUint64([]byte("a"+name+"\x00"), entry.Position), byte(index))
			require.NoError(t, batch.Set(key, codec.AppendUint(nil, balances[name]), nil))
		}
	}
	require.NoError(t, errors.Join(batch.Set([]byte("p"), appendUints(nil, 1, testSelf, uint64(len(entries))), nil), batch.Commit(pebble.Sync), database.Close()))
}

// The store is pruned, so Open cannot hide a loss by a rebuild. It has no identity file at first.
func TestMigrationKeepsThePrunedHistoryAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 10), vfs.NewCrashableMem()
	complete, store := chain.openStore(t, vfs.NewMem()), chain.openStore(t, fs)
	chain.commitUpTo(t, complete, len(chain.commits))
	chain.commitUpTo(t, store, len(chain.commits))
	pruneUpTo(t, store, chain.commits[7].certificate.Checkpoint.Slot)
	require.NoError(t, store.Close())
	writeFormat1History(t, fs, chain.buildExpectedState(t, len(chain.commits)).entries, isInGaps(nil))
	describeDirectory := func(fs vfs.FS) diskformat.Directory {
		return diskformat.Directory{FS: fs, Path: fs.PathDir(testDirectory), Migrations: []diskformat.Migration{NewFormat2Migration(fs, testDirectory, slog.New(slog.DiscardHandler))}}
	}
	var points []*vfs.MemFS
	require.NoError(t, describeDirectory(recordCrashPoints(fs, 1, &points)).Migrate())
	requireEqual(t, "has crash points", true, len(points) > 20)
	for _, point := range append(points, fs.CrashClone(vfs.CrashCloneCfg{})) {
		directory, sourcePath := describeDirectory(point), fs.PathJoin(testDirectory, format1HistoryDirectory)
		version, err := directory.ReadVersion()
		_, sourceErr := point.Stat(sourcePath)
		requireEqual(t, "the directory is of format 2 or has its old history", true, version == 2 || sourceErr == nil)
		require.NoError(t, errors.Join(err, directory.Migrate()))
		_, sourceErr = point.Stat(sourcePath)
		requireEqual(t, "the old history is removed", true, errors.Is(sourceErr, os.ErrNotExist))
		require.NoError(t, errors.Join(point.Remove(fs.PathJoin(directory.Path, diskformat.IdentityFileName)), directory.Migrate()))
		migrated := chain.openStore(t, point)
		comparePartialStore(t, chain, complete, migrated)
		require.NoError(t, migrated.Close())
	}
}
