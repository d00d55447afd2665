package votelog

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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
