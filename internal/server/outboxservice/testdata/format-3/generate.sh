#!/bin/bash
# The record of how expiries.tar.gz was written, by release 0.3.0. Never replace that file.
# Usage, in the package's directory: testdata/format-3/generate.sh
set -euo pipefail
trap 'rm generate_test.go' EXIT
cat > generate_test.go <<'END'
package outboxservice

import (
	"log/slog"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGenerateFixture(t *testing.T) {
	directory := t.TempDir()
	store, err := openExpiryStore(Config{FS: vfs.Default, Directory: directory, Logger: slog.Default()})
	require.NoError(t, err)
	require.NoError(t, store.storeAnnouncements(format3Announcements[:2], format3JoinTimeMs))
	_, err = store.updateJoinTime(format3JoinTimeMs)
	require.NoError(t, err)
	require.NoError(t, store.storeAnnouncements(format3Announcements[2:], format3JoinTimeMs))
	require.NoError(t, exec.Command("tar", "--owner=0", "--group=0", "-czf", format3ArchivePath, "-C", directory, expiryDirectoryName).Run())
	require.NoError(t, store.closeDatabase())
}
END
go test -timeout 2m -count 1 -run '^TestGenerateFixture$' .
