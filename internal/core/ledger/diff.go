package ledger

import (
	"bytes"
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// AccountChange is the value of an account after a chain block.
type AccountChange struct {
	Member protocol.MemberIndex
	Name   []byte // Aliases the block that named the account.
	Account
}

// Diff is the result of one chain block. It is immutable, so any goroutine may read it.
type Diff struct {
	Parent protocol.Hash
	// Summary is the state after the chain block. If its checkpoint ends an epoch, its configuration
	// is the next epoch's.
	*Summary
	// Blocks is the mergeset in execution order, then the chain block.
	Blocks []*protocol.Block
	// Timeouts are the entries that the ledger generated. They precede those of Blocks.
	Timeouts []protocol.Operation
	// Outcomes has one element per operation of Blocks, in order.
	Outcomes []protocol.Outcome
	// Buffered are the deferred batches of Blocks that entered the buffer or Resumed. Further copies do not.
	Buffered []BufferedBatch
	// Resumed are the buffered batches that the chain block executed. Their entries follow those of Blocks.
	Resumed []ResumedBatch
	// FirstPosition is the ledger size before the chain block.
	FirstPosition uint64
	// Accounts has one element per account that was opened, debited or credited.
	Accounts []AccountChange
	// RecordChanges is the frame that turns the parent's Records into those of Summary.
	RecordChanges []byte
	// MerkleNodes are the perfect subtree roots of at least StoredMerkleLevel that the diff completes.
	MerkleNodes []MerkleNode
}

// Entry is an operation that has a position in the ledger.
type Entry struct {
	Position  uint64
	Slot      protocol.Slot // The slot of the executing chain block.
	Operation *protocol.Operation
	Outcome   protocol.Outcome
}

// ComputeLeafHash returns the hash of the entry's leaf in a log of the given format.
func (e Entry) ComputeLeafHash(format protocol.LogFormat) protocol.Hash {
	return protocol.HashEntry(e.Position, e.Operation.Hash, e.Outcome, format.GetLeafSlot(e.Position, e.Slot))
}

// AppendEntry appends the encoding of entry, with the envelope if it has that.
func AppendEntry(buffer []byte, entry Entry) []byte {
	return entry.Operation.AppendTo(entry.appendResult(buffer))
}

// AppendEntryCore appends the encoding of entry in an export and in the API's binary ledger pages, which is equal at every node.
func AppendEntryCore(buffer []byte, entry Entry) []byte {
	return entry.Operation.AppendCore(entry.appendResult(buffer))
}

func (e Entry) appendResult(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, e.Slot), e.Outcome)
}

// GetEntries returns the entries that the diff appends, in order.
func (d *Diff) GetEntries() iter.Seq[Entry] {
	return IterateEntries(d.Timeouts, d.Blocks, d.Outcomes, d.Resumed, d.FirstPosition, d.Checkpoint.Slot)
}

// IterateBatches yields the batches of Blocks and then those of Resumed, each with the outcomes of its operations.
func (d *Diff) IterateBatches() iter.Seq2[*protocol.Batch, []protocol.Outcome] {
	return iterateBatches(d.Blocks, d.Outcomes, d.Resumed)
}

func iterateBatches(blocks []*protocol.Block, outcomes []protocol.Outcome, resumed []ResumedBatch) iter.Seq2[*protocol.Batch, []protocol.Outcome] {
	return func(yield func(*protocol.Batch, []protocol.Outcome) bool) {
		remaining := outcomes
		for _, block := range blocks {
			for _, batch := range block.Batches {
				if !yield(batch, remaining[:len(batch.Operations)]) {
					return
				}
				remaining = remaining[len(batch.Operations):]
			}
		}
		for _, batch := range resumed {
			if !yield(batch.Batch, batch.Outcomes) {
				return
			}
		}
	}
}

// IterateEntries returns timeouts, and then the operations of blocks and of resumed that have a position. outcomes has
// one element per operation of blocks.
func IterateEntries(timeouts []protocol.Operation, blocks []*protocol.Block, outcomes []protocol.Outcome, resumed []ResumedBatch,
	firstPosition uint64, slot protocol.Slot) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		position := firstPosition
		for index := range timeouts {
			if !yield(Entry{position, slot, &timeouts[index], protocol.OutcomeApplied}) {
				return
			}
			position++
		}
		for batch, batchOutcomes := range iterateBatches(blocks, outcomes, resumed) {
			for index, outcome := range batchOutcomes {
				if outcome.HasPosition() {
					if !yield(Entry{position, slot, &batch.Operations[index], outcome}) {
						return
					}
					position++
				}
			}
		}
	}
}

// FindAccount returns an account if the diff changes it. It scans Accounts, because an index would
// cost every transfer more than it saves the occasional query.
func (d *Diff) FindAccount(member protocol.MemberIndex, name []byte) (Account, bool) {
	for index := range d.Accounts {
		if change := &d.Accounts[index]; change.Member == member && bytes.Equal(change.Name, name) {
			return change.Account, true
		}
	}
	return Account{}, false
}
