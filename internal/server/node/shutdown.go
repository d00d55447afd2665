package node

import (
	"errors"
	"net"
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// isRestartRequest reports whether err only asks the node to open its components again.
func isRestartRequest(err error) bool {
	_, isDiskError := errors.AsType[diskError](err)
	requests := []error{snapshot.ErrRestart, clock.ErrStep, errRoleChange, errMigrationDue, statestore.ErrNeedsReopen}
	return !isDiskError && slices.ContainsFunc(requests, func(request error) bool { return errors.Is(err, request) })
}

// reportSyncError stops the node, whichever goroutine saw err. A snapshot's file is discarded after an error instead.
func (n *node) reportSyncError(err *durablefile.DeviceError) {
	relativePath, relativeErr := filepath.Rel(n.getPath(snapshotDirectoryName), err.Path)
	if (relativeErr != nil || !filepath.IsLocal(relativePath)) && n.syncError.CompareAndSwap(nil, err) {
		n.reportReadError(durablefile.NewPathError("write", err.Path, err))
	}
}

// closeComponents returns the error with which the node ends or restarts, given the result runErr of its runners.
// A request to restart never hides a failure, and no failure hides a failed fsync.
func (n *node) closeComponents(runErr error) error {
	err := runErr
	addFailure := func(failure error) {
		if err == nil || isRestartRequest(err) {
			err = failure
		} else if (isDiskFailure(failure) && !isDiskFailure(err)) || (isSyncFailure(failure) && !isSyncFailure(err)) {
			err = errors.Join(failure, err)
		}
	}
	n.timerCallbacks.closeGroup()
	for _, closer := range slices.Backward(n.closers) {
		if closeErr := closer.Close(); closeErr != nil && !errors.Is(closeErr, net.ErrClosed) {
			addFailure(closeErr)
		}
	}
	if syncErr := n.syncError.Load(); syncErr != nil {
		addFailure(durablefile.NewPathError("write", syncErr.Path, syncErr))
	}
	return addRecoveryStep(err, n.DataDirectory)
}
