package node

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// While its ledger is in a read-only epoch, a node serves reads and follows its peers, but submits nothing. Only release
// 0.3.0 can activate a later protocol version on such a ledger, so the data directory must stay in that release's format.

// readOnlyDiskFormatVersion is the disk format of release 0.3.0.
const readOnlyDiskFormatVersion = 3

var errMigrationDue = errors.New("the ledger has left its read-only epochs")

// migrateDirectory brings the locked data directory of config to the format that its ledger permits, and reports
// whether that is older than DiskFormatVersion.
func migrateDirectory(config Config) (isDeferred bool, _ error) {
	directory, targetVersion := describeDirectory(config), readOnlyDiskFormatVersion
	storedVersion := statestore.PeekProtocolVersion(directory.FS, filepath.Join(config.DataDirectory, stateDirectoryName))
	if config.hasLiveEpoch || !config.Genesis.Configuration.IsReadOnly() || storedVersion >= protocol.OldestLiveVersion ||
		(config.ProvenEpochs != nil && !config.ProvenEpochs.Last.IsReadOnly()) {
		targetVersion = DiskFormatVersion
	}
	if err := directory.MigrateTo(targetVersion); err != nil {
		return false, err
	}
	version, err := directory.ReadVersion()
	return version < DiskFormatVersion, err
}

// checkDeferredMigration requests a restart once the node has verified a live epoch, because no store may be open
// during a migration.
func (n *node) checkDeferredMigration() error {
	if !n.isMigrationDeferred || n.network.GetPeerEpoch().IsReadOnly() {
		return nil
	}
	n.Logger.Info("restarting to migrate the data directory", "disk_format", DiskFormatVersion)
	return errMigrationDue
}

// restrictReadOnlyStatus reports a node in a read-only epoch as stalled, the state that permits reads and no submissions.
func restrictReadOnlyStatus(status consensus.Status, epoch *protocol.Epoch) consensus.Status {
	if !epoch.IsReadOnly() {
		return status
	}
	reason := fmt.Sprintf("epoch %d has protocol version %d, which this release only reads; "+
		"if the ledger is still on that version, activate version %d with release 0.3.0", epoch.Number, epoch.ProtocolVersion, protocol.Version3)
	if status.State == consensus.StateSyncing {
		reason = status.Reason + "; " + reason
	} else {
		status.State = consensus.StateStalled
	}
	status.Reason, status.RefusesSubmissions = reason, true
	return status
}

// sendOutboxEnvelope withholds the stored operations in a read-only epoch, whose rules the outbox does not follow.
func (n *node) sendOutboxEnvelope(envelope protocol.Envelope) {
	if !n.network.GetCurrentEpoch().IsReadOnly() {
		n.sendEnvelope(envelope)
	}
}
