package idindex

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FindDeletablePrefix returns the end position and the last slot of the leading runs that are outside
// the duplicate window and below maxPosition. The position is 0 if there is none.
func (i *Index) FindDeletablePrefix(maxPosition uint64) (endPosition uint64, lastSlot protocol.Slot) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, current := range i.runs {
		if current.Positions.End > maxPosition || i.isInWindow(current.LastSlot) {
			break
		}
		endPosition, lastSlot = current.Positions.End, current.LastSlot
	}
	return endPosition, lastSlot
}

// DeleteBefore removes the runs that end at or before position, except those in a merge. Every later
// Open needs position as its FirstPosition.
func (i *Index) DeleteBefore(position uint64) (err error) {
	var deleted []*run
	i.updateRuns(func() {
		count := 0
		for count < len(i.runs) && i.runs[count].Positions.End <= position && !i.runs[count].isMerging {
			count++
		}
		deleted = slices.Clone(i.runs[:count])
		i.runs = slices.Delete(i.runs, 0, count)
	})
	for _, current := range deleted {
		err = errors.Join(err, current.releaseResources(), i.config.FS.Remove(current.path))
	}
	return err
}
