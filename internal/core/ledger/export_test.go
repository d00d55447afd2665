package ledger

// CountCachedValues returns the layers and overlay entries that the executor holds.
func (e *Executor) CountCachedValues() int {
	return len(e.layers) + e.branch.accounts.count + e.branch.consumptions.count
}
