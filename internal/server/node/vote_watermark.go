package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/votelog"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// watermarkFileName is in the tokens directory, the only other that a node writes.
	watermarkFileName      = "votes.watermark"
	watermarkRetryInterval = time.Minute
)

func newWatermark(tokensDirectory string, genesisHash protocol.Hash) *votelog.Watermark {
	return votelog.NewWatermark(vfs.Default, filepath.Join(tokensDirectory, watermarkFileName), genesisHash)
}

// openVoteLog treats a log that precedes its watermark as corrupt.
func (n *node) openVoteLog() (*votelog.Log, votelog.Contents, error) {
	if n.TokensDirectory != "" {
		n.watermark = newWatermark(n.TokensDirectory, n.network.GenesisHash)
	}
	return votelog.OpenWithWatermark(n.fileSystem.Unwrap(), n.getPath(votesDirectoryName), n.watermark)
}

// runWatermark never fails: an outdated watermark only exposes fewer rollbacks.
func (n *node) runWatermark(ctx context.Context) error {
	for n.watermark != nil && ctx.Err() == nil {
		if err := n.watermark.Run(ctx); err != nil {
			n.Logger.Warn("the vote log's watermark is not being written, so a rollback of the data directory may go unnoticed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(watermarkRetryInterval):
		}
	}
	return nil
}
