package apitest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
)

// RestartWithRestoredOutbox starts a stopped node whose outbox is marked as that of a backup.
func (l *Ledger) RestartWithRestoredOutbox(node *Node) {
	l.checkError(outboxservice.MarkOffersLost(node.outboxFS, outboxDirectory))
	l.runNode(node)
}

// DeleteOutbox discards the outbox of a stopped node, with its record of signed offers.
func (l *Ledger) DeleteOutbox(node *Node) { node.outboxFS = vfs.NewMem() }
