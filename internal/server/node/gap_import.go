package node

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// importDirectoryName holds an extracted backup during FillGaps.
const importDirectoryName = "import.tmp"

// GapImport describes the result of FillGaps.
type GapImport struct {
	RestoreResult
	BackupLedgerSize uint64
	// FilledEntryCount is the number of ledger entries that are no longer in a gap.
	FilledEntryCount uint64
	RemainingGaps    []statestore.Gap
	// DisputedRanges have times that the backup has not confirmed.
	DisputedRanges []statestore.Gap
}

// BackupAssumptions are the operator's statements about a backup that FillGaps cannot prove.
type BackupAssumptions struct {
	// IsUnaltered takes the pruned history of an unauthenticated backup for complete.
	IsUnaltered bool
	// IsOfSameLedger replaces ErrUnprovenBackup.
	IsOfSameLedger bool
}

// FillGaps adds the member's entries in a backup to the gaps of the stopped node of config, and changes nothing else.
func FillGaps(ctx context.Context, config Config, archive io.Reader, assumed BackupAssumptions) (result GapImport, err error) {
	config.ProvenEpochs = config.selectProvenEpochs()
	if _, err := os.Stat(filepath.Join(config.DataDirectory, stateDirectoryName)); err != nil {
		return result, errors.Join(errors.New("the data directory has no ledger whose gaps a backup could fill"), err)
	}
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return result, err
	}
	defer lock.Close()
	sourceConfig := config
	sourceConfig.DataDirectory = filepath.Join(config.DataDirectory, importDirectoryName)
	if err := errors.Join(checkRestoreIsComplete(config.DataDirectory), os.RemoveAll(sourceConfig.DataDirectory)); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(sourceConfig.DataDirectory)) }()
	if result.RestoreResult, err = extractArchive(ctx, sourceConfig, archive, false); err != nil {
		return result, err
	}
	if assumed.IsUnaltered {
		if err := os.RemoveAll(filepath.Join(sourceConfig.DataDirectory, snapshotDirectoryName, snapshot.UnconfirmedFileName)); err != nil {
			return result, err
		}
	}
	err = useOfflineState(sourceConfig, false, func(restored *node) error {
		source := restored.state
		result.BackupLedgerSize = source.GetHead().Checkpoint.LedgerSize
		if err := useOfflineState(config, true, func(n *node) error {
			if len(n.state.GetCoverage().Gaps)+len(n.state.GetDisputedRanges()) == 0 {
				return nil
			}
			return n.checkBackupIsPrefix(ctx, source)
		}); err != nil && (!errors.Is(err, ErrUnprovenBackup) || !assumed.IsOfSameLedger) {
			return err
		}
		for {
			err := useOfflineState(config, true, func(n *node) error {
				target := n.state
				previousCount := target.GetCoverage().CountGapEntries()
				err := target.FillGapsFrom(ctx, source)
				result.FilledEntryCount += previousCount - target.GetCoverage().CountGapEntries()
				result.RemainingGaps, result.DisputedRanges = target.GetCoverage().Gaps, target.GetDisputedRanges()
				return err
			})
			if !isRestartRequest(addRecoveryStep(err, config.DataDirectory)) {
				return err
			}
		}
	})
	return result, err
}

// useOfflineState passes a node with the stores of the locked data directory of config to use. With installsSnapshot it first
// installs a downloaded snapshot as a start does, which adds a gap.
func useOfflineState(config Config, installsSnapshot bool, use func(*node) error) error {
	n := newOfflineNode(config)
	_, err := migrateDirectory(n.Config)
	err = errors.Join(err, n.findSelf())
	if err == nil {
		n.blocks, err = blockstore.Open(n.fileSystem, n.getPath(blocksDirectoryName), n.Logger)
	}
	if err != nil {
		return err
	}
	if err = n.getSnapshotDirectory().MarkRestoredHistory(n.newOfflineStateConfig()); err == nil && installsSnapshot {
		err = n.getSnapshotDirectory().InstallPending(n.newOfflineStateConfig(), n.blocks)
	}
	if err != nil {
		return errors.Join(err, n.blocks.Close())
	}
	if n.state, err = statestore.Open(n.newOfflineStateConfig()); err == nil {
		err = errors.Join(use(n), n.state.Close())
	}
	return errors.Join(err, n.blocks.Close())
}
