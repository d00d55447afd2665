package paymentfile

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
)

// A label omits the memo of a payment whose public fields are unique in its segment. So a changed file can have another
// memo at that ordinal, and the original payment, which may be in transit, in a later segment. The later payment is
// therefore sent only after the earlier one has a position, or has revealed the change by an ID conflict.

// findPrerequisites returns, by the index of an unsent payment, the ascending indexes of the payments of earlier segments
// that have its public fields, no terminal status, and a memo that their label may omit.
func (p *Plan) findPrerequisites() map[int][]int {
	prerequisites, earlierIndexes := map[int][]int{}, map[string][]int{}
	remaining := p.file.listDerivedIndexes()
	addPrerequisites := func(indexes []int) {
		for _, index := range indexes {
			if len(earlierIndexes) > 0 && p.Results[index].Status == StatusUnsent {
				prerequisites[index] = earlierIndexes[p.file.formatPublicFields(index)]
			}
		}
	}
	for _, indexes := range p.file.segments {
		addPrerequisites(indexes)
		if remaining = remaining[len(indexes):]; len(remaining) == 0 {
			break
		}
		for _, index := range p.listUncoveredMemoIndexes(indexes) {
			if !p.Results[index].Status.IsTerminal() {
				fields := p.file.formatPublicFields(index)
				earlierIndexes[fields] = append(earlierIndexes[fields], index)
			}
		}
	}
	addPrerequisites(remaining)
	return prerequisites
}

// listUncoveredMemoIndexes returns those indexes of a segment whose memos its label may omit. A corrected payment
// does not count as equal to another, since the label was computed before the correction.
func (p *Plan) listUncoveredMemoIndexes(indexes []int) []int {
	counts := map[string]int{}
	for _, index := range indexes {
		if last := p.history[index].last; !isUnpaid(last) || p.file.findChangedField(&p.file.Payments[index].Transfer, last) == "" {
			counts[p.file.formatPublicFields(index)]++
		}
	}
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return counts[p.file.formatPublicFields(index)] > 1 })
}

// checkPrerequisites refuses and removes the payments of current whose prerequisite was refused and has another memo.
// It fails if a prerequisite has no outcome yet. No request with a prerequisite may be in progress.
func (p *Plan) checkPrerequisites(current *chunk, prerequisites map[int][]int) error {
	for _, index := range current.indexes {
		for _, earlierIndex := range prerequisites[index] {
			earlier, result := &p.Results[earlierIndex], &p.Results[index]
			if earlier.isOpen() && earlier.Status != client.StatusReserved {
				return p.checkStageEnd(earlier)
			}
			if earlier.Status == StatusRefused && !p.file.isSameMemo(p.file.Payments[index].Transfer.Memo, p.file.Payments[earlierIndex].Transfer.Memo) {
				result.Status, result.Reason = StatusRefused, "NARR"
				result.ReasonDetail = fmt.Sprintf("another run may have sent it as %s, which has the same accounts and amount and is refused; "+
					"send that payment first, or exchange the two in the file", p.file.formatLabel(earlier.Number))
			}
		}
	}
	current.indexes = slices.DeleteFunc(current.indexes, func(index int) bool { return p.Results[index].Status == StatusRefused })
	return nil
}
