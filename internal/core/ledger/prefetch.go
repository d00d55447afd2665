package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// PrefetchWindowSize is the number of operations whose cache misses overlap. Their cache lines and TLB
// entries must stay cached until they are used (journal/measurements/node-cost.md).
const PrefetchWindowSize = 32

// Prefetcher is a FinalState whose look-ups are faster if it learns of them in advance.
type Prefetcher interface {
	// PrefetchOperations loads the accounts and IDs of up to PrefetchWindowSize operations into the processor's cache.
	PrefetchOperations(operations []*protocol.Operation)
}

// prefetchCursor reads the operations of a chain block one window ahead of their execution. A window
// spans batches and blocks, because a batch of a small member has only a few operations.
type prefetchCursor struct {
	// These are not in a window yet: operations, then batches, then blocks.
	blocks     []*protocol.Block
	batches    []*protocol.Batch
	operations []protocol.Operation

	window        [PrefetchWindowSize]*protocol.Operation
	executedCount int
}

// advanceOperation precedes the execution of each operation.
func (c *prefetchCursor) advanceOperation(target *branch) {
	if c.executedCount%PrefetchWindowSize == 0 {
		target.prefetchOperations(c.takeWindow())
	}
	c.executedCount++
}

// skipOperations passes count operations that are not executed. It prefetches only a window that extends beyond them.
func (c *prefetchCursor) skipOperations(target *branch, count int) {
	for ; count > 0; count-- {
		if c.executedCount%PrefetchWindowSize == 0 {
			if window := c.takeWindow(); count < len(window) {
				target.prefetchOperations(window[count:])
			}
		}
		c.executedCount++
	}
}

// takeWindow returns the next PrefetchWindowSize operations, or fewer at the end.
func (c *prefetchCursor) takeWindow() []*protocol.Operation {
	window := c.window[:0]
	for len(window) < PrefetchWindowSize {
		switch {
		case len(c.operations) > 0:
			window, c.operations = append(window, &c.operations[0]), c.operations[1:]
		case len(c.batches) > 0:
			c.operations, c.batches = c.batches[0].Operations, c.batches[1:]
		case len(c.blocks) > 0:
			c.batches, c.blocks = c.blocks[0].Batches, c.blocks[1:]
		default:
			return window
		}
	}
	return window
}

// prefetchOperations loads what transfers will read. Each pass needs only the loads of the previous one,
// so the processor issues its loads together. It affects no result.
func (b *branch) prefetchOperations(operations []*protocol.Operation) {
	var sum uint32
	for _, operation := range operations {
		sum += sumEnds(operation.DebitAccount) + sumEnds(operation.CreditAccount)
	}
	var accountHashes [2 * PrefetchWindowSize]uint32
	var keyHashes [PrefetchWindowSize]uint32
	for index, operation := range operations {
		accountHashes[2*index] = b.hashKey(operation.Member, operation.DebitAccount)
		accountHashes[2*index+1] = b.hashKey(operation.Creditor, operation.CreditAccount)
		keyHashes[index] = b.hashKey(operation.Member, operation.ID[:])
	}
	var homeBuckets [2 * PrefetchWindowSize]bucket
	for index, hash := range accountHashes[:2*len(operations)] {
		homeBuckets[index] = b.accounts.getHomeBucket(hash)
	}
	for _, hash := range keyHashes[:len(operations)] {
		sum += b.consumptions.getHomeBucket(hash).hash
	}
	changes := make([]*AccountChange, 0, 2*PrefetchWindowSize)
	for index, home := range homeBuckets[:2*len(operations)] {
		if home.height != 0 && home.hash == accountHashes[index] {
			changes = append(changes, &b.getLayer(home.height).Accounts[home.index])
		}
	}
	for _, change := range changes {
		sum += uint32(change.Member) + uint32(change.Balance)
	}
	for _, change := range changes {
		sum += sumEnds(change.Name)
	}
	b.prefetchSum = sum
	if prefetcher, canPrefetch := b.state.(Prefetcher); canPrefetch {
		prefetcher.PrefetchOperations(operations)
	}
}

// sumEnds loads both cache lines that name can span.
func sumEnds(name []byte) uint32 {
	if len(name) == 0 {
		return 0
	}
	return uint32(name[0]) + uint32(name[len(name)-1])
}
