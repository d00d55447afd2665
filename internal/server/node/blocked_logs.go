package node

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

// findBlockedLog returns the fault of the vote log or the block log if a write to it has not returned. The core does
// not know that: it keeps casting votes, which wait for those writes.
func (n *node) findBlockedLog() error {
	for index := range n.logMonitors {
		if fault := n.logMonitors[index].GetFault(); errors.Is(fault, writemonitor.ErrBlocked) {
			return fault
		}
	}
	return nil
}

// isVoting reports whether the votes of the core in snapshot leave this node.
func (n *node) isVoting(snapshot *statusSnapshot) bool {
	return snapshot.core.Voting.Mode == finality.ModeVoting && n.findBlockedLog() == nil
}
