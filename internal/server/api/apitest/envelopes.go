package apitest

import "github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"

// RemoveTentativeEnvelopes makes the tentative chain of n lack the detachable envelopes of its own member too.
func (n *Node) RemoveTentativeEnvelopes() {
	n.chain.Store(new(ledgertest.FilterDiffs(n.GetTentativeChain(), memberCount)))
	n.submissions.HandleTentativeChain(n.GetTentativeChain())
}
