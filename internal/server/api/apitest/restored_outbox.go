package apitest

import (
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
)

// RestartWithRestoredOutbox starts a stopped node whose outbox is marked as that of a backup.
func (l *Ledger) RestartWithRestoredOutbox(node *Node) {
	l.checkError(outboxservice.MarkOffersLost(node.outboxFS, outboxDirectory))
	l.runNode(node)
}
