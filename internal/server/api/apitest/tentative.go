package apitest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ExecuteOperations executes operations of one member as one tentative chain block, bypassing every outbox.
func (l *Ledger) ExecuteOperations(operations ...protocol.Operation) {
	l.executeBatches([]*protocol.Batch{l.SignBatch(operations...)}, 0)
}
