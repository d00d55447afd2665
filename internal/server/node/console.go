package node

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
)

// readGraph builds the console's graph between two steps of runCore.
func (n *node) readGraph(ctx context.Context, slotCount protocol.Slot) (graph []console.GraphBlock, _ error) {
	isBuilt := make(chan struct{})
	buildGraph := func() {
		core := n.replica.Load().Consensus.GetCore()
		final, _, best := core.GetForkChoice()
		graph = console.BuildGraph(final, best, core.GetDAG().GetTips(), slotCount)
		close(isBuilt)
	}
	select {
	case n.inspections <- buildGraph:
		<-isBuilt
		return graph, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
