package ledger

// CountCachedValues returns the layers and overlay entries that the executor holds.
func (e *Executor) CountCachedValues() int {
	return len(e.layers) + len(e.branch.accounts) + len(e.branch.consumptions)
}
