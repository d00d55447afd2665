package outbox

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// tentativeIndex caches the entries of one tentative chain by member. It is filled on demand, so
// that a node whose clients ask only for final states pays nothing for tentative ones.
type tentativeIndex struct {
	chain   []*ledger.Diff
	members map[protocol.MemberIndex]*memberIndex
}

type memberIndex struct {
	entries map[protocol.OperationID]ledger.Entry
	// nextDiffIndex is the number of diffs of the chain that entries covers.
	nextDiffIndex int
}

// setChain keeps the cache if chain extends the previous one, which is the case during a stall.
func (t *tentativeIndex) setChain(chain []*ledger.Diff) {
	count := len(t.chain)
	if count == 0 || len(chain) < count || chain[0] != t.chain[0] || chain[count-1] != t.chain[count-1] {
		t.members = nil
	}
	t.chain = chain
}

func (t *tentativeIndex) findEntry(key protocol.OperationKey) (ledger.Entry, bool) {
	if t.members == nil {
		t.members = map[protocol.MemberIndex]*memberIndex{}
	}
	index := t.members[key.Member]
	if index == nil {
		index = &memberIndex{entries: map[protocol.OperationID]ledger.Entry{}}
		t.members[key.Member] = index
	}
	for ; index.nextDiffIndex < len(t.chain); index.nextDiffIndex++ {
		visitEntries(t.chain[index.nextDiffIndex], func(member protocol.MemberIndex) bool { return member == key.Member },
			func(entry ledger.Entry) {
				if entry.Operation.Kind != protocol.KindExpiryMarker {
					index.entries[entry.Operation.ID] = entry
				}
			})
	}
	entry, isFound := index.entries[key.ID]
	return entry, isFound
}

// visitEntries calls visit for the entries of the selected members. It does not read the operations
// of other members, and reads their outcomes only if some operation of diff has no position.
func visitEntries(diff *ledger.Diff, isSelected func(protocol.MemberIndex) bool, visit func(ledger.Entry)) {
	position := diff.FirstPosition + uint64(len(diff.Timeouts))
	hasAllPositions := len(diff.Resumed) == 0 && diff.Checkpoint.LedgerSize-position == uint64(len(diff.Outcomes))
	for batch, outcomes := range diff.IterateBatches() {
		isVisited := isSelected(batch.Member)
		if hasAllPositions && !isVisited {
			position += uint64(len(outcomes))
			continue
		}
		for index, outcome := range outcomes {
			if !outcome.HasPosition() {
				continue
			}
			if isVisited {
				visit(ledger.Entry{Position: position, Slot: diff.Checkpoint.Slot, Operation: &batch.Operations[index], Outcome: outcome})
			}
			position++
		}
	}
}

// addTentativeState returns result with the state of key in chain, if it has a later one there. A
// pending operation stays pending while other content holds its ID tentatively.
func (c *idClassifier) addTentativeState(chain *[]*ledger.Diff, key protocol.OperationKey, result Result) Result {
	if chain == nil {
		return result
	}
	c.tentative.setChain(*chain)
	entry, isFound := c.tentative.findEntry(key)
	switch {
	case !isFound:
	// The chain can still hold an entry that is committed.
	case result.HasPosition() && entry.Position <= result.Position:
	case result.Operation != nil && !isEndedBy(result.Operation, entry):
	case result.record != nil && c.compareContent(result.Operation, entry.Operation) != nil:
	default:
		result.State = NewFinalState(entry)
		result.Status = StatusTentative
	}
	return result
}
