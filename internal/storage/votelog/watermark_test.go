package votelog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

func TestLogThatPrecedesItsWatermarkIsNotIntact(t *testing.T) {
	hostFS, dataFS := vfs.NewMem(), vfs.NewCrashableMem()
	// writeVote returns whether the log was intact before it.
	writeVote := func(fs vfs.FS, genesisHash protocol.Hash) bool {
		watermark := NewWatermark(hostFS, "/tokens/watermark", genesisHash)
		log, contents, err := OpenWithWatermark(fs, "/votes", watermark)
		require.NoError(t, err)
		_, err = log.FlagCopy(&contents, nil)
		require.NoError(t, errors.Join(err, log.Write([][]byte{{1}}, !contents.IsIntact), log.Sync(), log.Close()))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, watermark.Run(ctx))
		return contents.IsIntact
	}
	require.False(t, writeVote(dataFS, protocol.Hash{}))
	require.True(t, writeVote(dataFS, protocol.Hash{}))
	oldImage, foreignImage := dataFS.CrashClone(vfs.CrashCloneCfg{}), dataFS.CrashClone(vfs.CrashCloneCfg{})
	require.True(t, writeVote(dataFS, protocol.Hash{}))
	require.True(t, writeVote(dataFS.CrashClone(vfs.CrashCloneCfg{}), protocol.Hash{}), "a current copy")
	require.False(t, writeVote(oldImage, protocol.Hash{}), "an old copy")
	require.True(t, writeVote(oldImage, protocol.Hash{}), "the log after the recovery")
	require.False(t, writeVote(dataFS, protocol.Hash{}), "the log that the recovered one has superseded")
	require.True(t, writeVote(foreignImage, protocol.Hash{1}), "the log of another ledger")
}

func TestWatermarkStartsWithTheFrameOfRelease4(t *testing.T) {
	path := filepath.Join(t.TempDir(), "watermark")
	watermark, expected := NewWatermark(vfs.Default, path, protocol.Hash{1}), logPosition{protocol.Hash{1}, recordlog.Location{Offset: 7}, protocol.Hash{2}}
	watermark.advanceTo(expected.logID, expected.location)
	require.NoError(t, watermark.writeLatest(true))
	released, err := durablefile.DecodeFile(vfs.Default, path, func(reader *codec.Reader) logPosition {
		defer readFileID(reader)
		return logPosition{genesisHash: protocol.ReadHash(reader), location: recordlog.ReadLocation(reader)}
	})
	require.NoError(t, err)
	require.Equal(t, expected.location, released.location)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	const idFrameSizeBytes, leftoverSizeBytes = 47, 3
	for name, test := range map[string]struct {
		data     []byte
		expected storedWatermark
	}{
		"both frames":       {data, storedWatermark{expected, true, false}},
		"released and tail": {data[:len(data)-idFrameSizeBytes+leftoverSizeBytes], storedWatermark{released, true, false}},
		"damaged ID":        {append(slices.Clone(data[:len(data)-1]), 0xff), storedWatermark{isUnreliable: true}},
	} {
		require.NoError(t, os.WriteFile(path, test.data, 0o600))
		actual, err := watermark.readStored()
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, name)
	}
}
