package node

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
)

const (
	// watermarkFileName is in the tokens directory, the only other that a node writes.
	watermarkFileName      = "votes.watermark"
	watermarkRetryInterval = 5 * time.Second
)

func newWatermark(tokensDirectory string, genesisHash protocol.Hash) *votelog.Watermark {
	watermark := votelog.NewWatermark(vfs.Default, filepath.Join(tokensDirectory, watermarkFileName), genesisHash)
	watermark.IsVoteRecord = finality.IsVoteRecord
	return watermark
}

// openVoteLog treats a log that its watermark exposes as corrupt, and flags one that the watermark does not confirm.
func (n *node) openVoteLog() (*votelog.Log, votelog.Contents, error) {
	if n.TokensDirectory != "" {
		n.watermark = newWatermark(n.TokensDirectory, n.network.GenesisHash)
		n.watermark.IsSharedWithEarlierRelease = n.isMigrationDeferred
	}
	log, contents, err := votelog.OpenWithWatermark(n.fileSystem.Unwrap(), n.getPath(votesDirectoryName), n.watermark)
	if err != nil {
		return nil, contents, err
	}
	isCopy, err := log.FlagCopy(&contents, finality.GetCopyRecords())
	if err == nil && (isCopy || contents.Corruption != nil) { // The outbox may be as old as the log, and precede the copies of offers.
		err = outboxservice.MarkOffersLost(n.fileSystem, n.getPath(outboxDirectoryName))
	}
	if err != nil {
		return nil, contents, errors.Join(err, log.Close())
	}
	if isCopy {
		n.Logger.Warn("the vote log is a copy or its watermark is lost, so it may be outdated: as a signer, this node needs more replies before it votes")
	}
	return log, contents, nil
}

// getOfferCopyDirectory returns that of outboxservice.Config.
func (n *node) getOfferCopyDirectory() string {
	if n.TokensDirectory == "" {
		return ""
	}
	return filepath.Join(n.TokensDirectory, "offers")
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
