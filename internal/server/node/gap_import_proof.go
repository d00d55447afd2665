package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// ErrUnprovenBackup means that neither the node nor a peer can tell whether the ledger has a backup's entries.
var ErrUnprovenBackup = errors.New("nothing proves that the ledger contains the backup's entries")

// checkBackupIsPrefix returns statestore.ErrOtherLedger or ErrUnprovenBackup unless the ledger of the offline node continues that of
// source. If its own Merkle nodes do not decide that, it connects to its peers.
func (n *node) checkBackupIsPrefix(ctx context.Context, source *statestore.Store) error {
	if isPrefix, err := n.state.CompareLedger(source); isPrefix || err != nil {
		return err
	}
	end, headSize := source.GetHead().Checkpoint, n.state.GetHead().Checkpoint.LedgerSize
	if end.LedgerSize > headSize {
		return fmt.Errorf("%w: it has %d entries and the node only %d, so first run the node until it has caught up", ErrUnprovenBackup, end.LedgerSize, headSize)
	}
	n.self, n.clock, n.done = n.findNodeIndex(), clock.New(hostclock.Host{}), ctx.Done()
	n.openArchive()
	var root protocol.Hash
	var isFound bool
	var fetchErr error
	switch err := n.runArchiveExchange(func(ctx context.Context) { root, isFound, fetchErr = n.archive.FetchLogRoot(ctx, end.LedgerSize) }); {
	case err != nil || fetchErr != nil:
		return errors.Join(err, fetchErr)
	case !isFound:
		return fmt.Errorf("%w: no reachable node holds the entry at position %d, with which it ends", ErrUnprovenBackup, end.LedgerSize-1)
	case root != end.LogRoot:
		return fmt.Errorf("%w: its %d entries have the log root %s, expected %s", statestore.ErrOtherLedger, end.LedgerSize, end.LogRoot, root)
	}
	return nil
}
