package outboxservice

import (
	"log/slog"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	format3ArchivePath = "testdata/format-3/expiries.tar.gz"
	format3JoinTimeMs  = 1_800_000_000_000
)

// format3Announcements are those in format3ArchivePath. The last one is only in the write-ahead log.
var format3Announcements = []outbox.Announcement{
	{ID: protocol.OperationID{0: 0xa1, 15: 3}, Predecessor: 300, ExpiresAtMs: format3JoinTimeMs + 60_000},
	{ID: protocol.OperationID{0: 0xa1, 15: 2}, Predecessor: protocol.NoPredecessor, ExpiresAtMs: format3JoinTimeMs + 120_000},
	{ID: protocol.OperationID{0: 0xa1, 15: 1}, Predecessor: 1 << 40, ExpiresAtMs: format3JoinTimeMs + 180_000},
}

func TestFormat3AnnouncementsAndJoinTimeOpen(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "tar", "-xzf", format3ArchivePath, "-C", directory).CombinedOutput()
	require.NoError(t, err, "tar: %s", output)
	store, err := openExpiryStore(Config{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.closeDatabase()) })

	for index, first := range format3Announcements {
		actual, err := store.readAnnouncements(first.ExpiresAtMs)
		require.NoError(t, err)
		require.Equal(t, format3Announcements[index:], actual)
	}
	joinTimeMs, err := store.updateJoinTime(0)
	require.NoError(t, err)
	require.EqualValues(t, format3JoinTimeMs, joinTimeMs)
	require.False(t, store.hasExpiries.Load(), "hasExpiries")
}
