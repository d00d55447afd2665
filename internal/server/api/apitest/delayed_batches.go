package apitest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// DelayBatches waits for batches with operationCount operations, and returns them unexecuted. The ledger ignores their resends.
func (l *Ledger) DelayBatches(operationCount int) (batches []*protocol.Batch) {
	l.waitUntil("batches", func() bool {
		for _, batch := range l.takeBatches() {
			batches, operationCount = append(batches, batch), operationCount-len(batch.Operations)
		}
		return operationCount <= 0
	})
	return batches
}

// CommitDelayedBatches executes and commits the result of DelayBatches as one chain block.
func (l *Ledger) CommitDelayedBatches(batches []*protocol.Batch) {
	l.finalizeBatches(batches)
}

// ResumeNode starts a stopped node that has missed no commit.
func (l *Ledger) ResumeNode(node *Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runNode(node)
}

// AddRestartableNode starts a second process of member 0 that is no secondary node. It must precede the first block. The first
// node cannot be stopped, because the ledger executes on its store.
func (l *Ledger) AddRestartableNode() *Node {
	node := l.startNode(0)
	l.Nodes = append(l.Nodes, node)
	l.t.Cleanup(l.stopGoroutines) // It must precede the cleanups of node.
	return node
}
