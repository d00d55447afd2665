package votelog

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// signerHost is a host with several vote logs and one watermark.
type signerHost struct {
	t         *testing.T
	directory string
}

func (h signerHost) getPath(name string) string { return filepath.Join(h.directory, name) }

// writeRelease4Vote appends a vote to the log with name, and overwrites the start of the watermark, as release 0.4.0 does.
func (h signerHost) writeRelease4Vote(name string) {
	log, contents, err := Open(vfs.Default, h.getPath(name))
	require.NoError(h.t, err)
	require.NoError(h.t, errors.Join(log.Write([][]byte{{1}}, !contents.IsIntact), log.Sync(), log.writeOrigin(), log.Close()))
	file, err := os.OpenFile(h.getPath("watermark"), os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(h.t, err)
	var frame bytes.Buffer
	payload := codec.AppendBytes(log.last.AppendTo(protocol.Hash{1}.AppendTo(nil)), []byte(durablefile.GetFileID(file.Name())))
	require.NoError(h.t, durablefile.WriteFrame(&frame, payload))
	_, err = file.WriteAt(frame.Bytes(), 0)
	require.NoError(h.t, errors.Join(err, file.Close()))
}

// startSigner opens the log with name, and reports whether it is the latest. It exits before Watermark.Run unless writesVote is set.
func (h signerHost) startSigner(name string, writesVote bool) (isLatest bool) {
	watermark := NewWatermark(vfs.Default, h.getPath("watermark"), protocol.Hash{1})
	log, contents, err := OpenWithWatermark(vfs.Default, h.getPath(name), watermark)
	require.NoError(h.t, err)
	isCopy, err := log.FlagCopy(&contents, [][]byte{{0}})
	require.NoError(h.t, err)
	if writesVote {
		ctx, cancel := context.WithCancel(h.t.Context())
		cancel()
		require.NoError(h.t, errors.Join(log.Write([][]byte{{1}}, !contents.IsIntact), log.Sync(), watermark.Run(ctx)))
	}
	require.NoError(h.t, log.Close())
	return contents.IsIntact && !isCopy
}

func TestOnlyTheLogThatVotedUnderRelease4IsLatestAfterADowngrade(t *testing.T) {
	for name, isLatest := range map[string]bool{"upgraded": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			host := signerHost{t, t.TempDir()}
			host.writeRelease4Vote("upgraded")
			require.True(t, host.startSigner("upgraded", true))
			host.writeRelease4Vote("restored")
			require.Equal(t, isLatest, host.startSigner(name, true))
		})
	}
}

func TestLogStaysLatestAfterAFailedFirstStartOfThisRelease(t *testing.T) {
	host := signerHost{t, t.TempDir()}
	host.writeRelease4Vote("votes")
	require.True(t, host.startSigner("votes", false))
	require.True(t, host.startSigner("votes", true))
}

func TestLogOfThisReleasesInitStaysLatestAfterVotesOfRelease4(t *testing.T) {
	host := signerHost{t, t.TempDir()}
	log, _, err := Open(vfs.Default, host.getPath("votes"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Write([][]byte{{0}}, true), log.MarkAsLatest(nil), log.Close()))
	host.writeRelease4Vote("votes")
	require.True(t, host.startSigner("votes", true))
}

func TestLogStaysLatestAfterReadOnlyStartsBetweenVotesOfAnEarlierRelease(t *testing.T) {
	host := signerHost{t, t.TempDir()}
	for range 2 {
		host.writeRelease4Vote("votes")
		watermark := NewWatermark(vfs.Default, host.getPath("watermark"), protocol.Hash{1})
		watermark.IsSharedWithEarlierRelease = true
		log, contents, err := OpenWithWatermark(vfs.Default, host.getPath("votes"), watermark)
		require.NoError(t, err)
		require.NoError(t, contents.Corruption)
		isCopy, err := log.FlagCopy(&contents, [][]byte{{0}})
		require.NoError(t, errors.Join(err, log.Close()))
		require.False(t, isCopy)
	}
	host.writeRelease4Vote("votes")
	require.True(t, host.startSigner("votes", true))
}
