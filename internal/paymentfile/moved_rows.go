package paymentfile

import (
	"context"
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

// checkChangedRetries fails if a changed retry has the public fields of a labeled payment that has no known attempt, and
// another memo that its label omits. The retry can then be the payment that is in transit under that ordinal.
func (p *Plan) checkChangedRetries(ctx context.Context) error {
	file, retriesByFields := p.file, map[string][]int{}
	for _, index := range file.listDerivedIndexes() {
		if p.history[index].last != nil && p.Results[index].Status == StatusUnsent {
			fields := file.formatPublicFields(index)
			retriesByFields[fields] = append(retriesByFields[fields], index)
		}
	}
	if len(retriesByFields) == 0 || file.options.AssumesUnchanged {
		return nil
	}
	for _, indexes := range file.segments {
		candidates := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
			return p.history[index].last != nil || retriesByFields[file.formatPublicFields(index)] == nil
		})
		if len(candidates) == 0 {
			continue
		}
		reverted, counts := file.revertUnpaidPayments(p.history, indexes), map[string]int{}
		if err := reverted.revertHiddenPayments(ctx, p.node, p.history, indexes); err != nil {
			return err
		}
		for _, index := range indexes {
			counts[reverted.formatPublicFields(index)]++
		}
		for _, index := range candidates {
			fields, unknown := file.formatPublicFields(index), &file.Payments[index]
			if counts[fields] > 1 {
				continue
			}
			if err := reverted.revertHiddenPayments(ctx, p.node, p.history, retriesByFields[fields]); err != nil {
				return err
			}
			for _, retryIndex := range retriesByFields[fields] {
				retry := &file.Payments[retryIndex]
				isChanged := reverted.formatPublicFields(retryIndex) != fields || file.findChangedField(&retry.Transfer, p.history[retryIndex].last) != ""
				if isChanged && !file.isSameMemo(retry.Transfer.Memo, unknown.Transfer.Memo) {
					return fmt.Errorf("%s now has the accounts and amount of %s, which may still be in transit with that memo. "+
						"Finish the original file without --retry-rejected first, or if no row was moved or deleted, add --assume-unchanged",
						file.formatLabel(retry.Number), file.formatLabel(unknown.Number))
				}
			}
		}
	}
	return nil
}
