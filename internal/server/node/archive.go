package node

import (
	"path/filepath"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
)

const (
	archiveDirectoryName = "archive"
	// filteredRangesFileName is in the state directory.
	filteredRangesFileName = "filtered-ranges"
)

// openArchive must precede the first pruning and the first commit.
func (n *node) openArchive() {
	store := archive.OpenStore(archive.StoreConfig{
		FS: n.fileSystem, Directory: n.getPath(archiveDirectoryName), FilteredRangesPath: filepath.Join(n.getPath(stateDirectoryName), filteredRangesFileName),
		Network: n.network, State: n.state, Logger: n.Logger,
	})
	n.archive = archive.NewService(archive.Config{
		Store: store, KeepsOnlyShare: n.KeepsOnlyArchiveShare, Self: n.self, Peers: n.transport, Send: n.sendEnvelope, Registerer: n.registry,
		IsCatchingUp:    func() bool { return n.GetStatus().State == client.NodeSyncing },
		IsSpaceCritical: n.disk.IsSpaceCritical, ReportCorruption: n.reportReadError,
	})
}

// keepEntries is statestore.Config.KeepEntries. The state store opens before the archive.
func (n *node) keepEntries(first, end uint64, yield func() error) error {
	return n.archive.KeepEntries(first, end, yield)
}
