package memberhistory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// checkedFileName holds the snapshot height at which RepairLog last found the records disjoint.
const checkedFileName = "checked"

// ErrNeedsRepair reports that Backfill has superseded stored entries. The owner must close the history, and
// call RepairLog before it opens it again.
var ErrNeedsRepair = errors.New("the backfill has replaced entries of the member history")

// RepairLog establishes what every read relies on: no record with entries overlaps another, or crosses a bound
// of gaps. Release 0.2.0 and ConvertFormat1 write records across gaps. It reads the whole log once per
// snapshotHeight, which is that of the last installed snapshot. The history must be closed.
func RepairLog(config Config, gaps []Range, snapshotHeight uint64) error {
	if err := finishRewrite(config); err != nil || (snapshotHeight == 0 && len(gaps) == 0) {
		return err
	}
	path := config.FS.PathJoin(config.Directory, checkedFileName)
	checkedHeight, err := durablefile.DecodeFile(config.FS, path, func(reader *codec.Reader) uint64 { return reader.ReadUint("snapshot height") })
	if err == nil && checkedHeight == snapshotHeight {
		return nil
	}
	log, err := openLog(config)
	if err != nil {
		return err
	}
	source := &History{config: config, log: log}
	if err := errors.Join(source.prepareRepair(gaps), log.Close()); err != nil {
		return err
	}
	if err := finishRewrite(config); err != nil {
		return err
	}
	return durablefile.ReplaceFrame(config.FS, path, codec.AppendUint(nil, snapshotHeight))
}

// requestRepair makes the next RepairLog read the log.
func requestRepair(config Config) error {
	if err := config.FS.Remove(config.FS.PathJoin(config.Directory, checkedFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return durablefile.SyncDirectory(config.FS, config.Directory)
}

func (h *History) scanRecords(visit func(*record) error) error {
	return h.log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		stored, err := h.decodeRecord(payload)
		if err != nil {
			return err
		}
		return visit(stored)
	})
}

// prepareRepair prepares a rewrite if a forward record needs one.
func (h *History) prepareRepair(gaps []Range) error {
	layout, err := h.readPartition(gaps)
	if err != nil {
		return err
	}
	needsRewrite := false
	err = h.scanRecords(func(stored *record) error {
		pieces := layout.splitRecord(stored)
		needsRewrite = needsRewrite || len(pieces) > 1 || len(pieces[0].items) < len(stored.items)
		return nil
	})
	if err != nil || !needsRewrite {
		return err
	}
	return h.prepareRewrite(func(target *History) error {
		return h.scanRecords(func(stored *record) (err error) {
			for _, piece := range layout.splitRecord(stored) {
				err = cmp.Or(err, target.appendRecordLocked(piece, nil, stored.recordType))
			}
			return err
		})
	})
}

// partition divides the positions into intervals that no forward record with entries may cross.
type partition struct {
	bounds     []uint64 // Ascending, from 0 to math.MaxUint64.
	backfilled []Range  // Those of the backfill records with entries, ascending.
}

// readPartition also checks that each forward record continues the log.
func (h *History) readPartition(gaps []Range) (layout partition, _ error) {
	var ledgerSize uint64
	err := h.scanRecords(func(stored *record) error {
		if stored.recordType == forwardRecordType && stored.FirstPosition != ledgerSize {
			return durablefile.NewPathError("read", h.config.Directory,
				fmt.Errorf("%w: a record starts at position %d, expected %d", durablefile.ErrCorrupt, stored.FirstPosition, ledgerSize))
		}
		if slices.ContainsFunc(stored.items, func(current item) bool { return !stored.hasPosition(current.Position) }) {
			return durablefile.NewPathError("read", h.config.Directory, fmt.Errorf("%w: the record of %+v has an entry outside it", durablefile.ErrCorrupt, stored.Range))
		}
		if stored.recordType == backfillRecordType && len(stored.items) > 0 {
			layout.backfilled = append(layout.backfilled, stored.Range)
		}
		ledgerSize = stored.ledgerSize
		return nil
	})
	slices.SortFunc(layout.backfilled, func(left, right Range) int { return cmp.Compare(left.FirstPosition, right.FirstPosition) })
	layout.bounds = []uint64{0, math.MaxUint64}
	for _, excluded := range slices.Concat(gaps, layout.backfilled) {
		layout.bounds = append(layout.bounds, excluded.FirstPosition, excluded.EndPosition)
	}
	slices.Sort(layout.bounds)
	return layout, err
}

func (p partition) isBackfilled(position uint64) bool {
	index := sort.Search(len(p.backfilled), func(index int) bool { return p.backfilled[index].EndPosition > position })
	return index < len(p.backfilled) && p.backfilled[index].FirstPosition <= position
}

// splitRecord returns contiguous records with the range of stored, without the entries that a backfill has superseded.
func (p partition) splitRecord(stored *record) (pieces []*record) {
	if stored.recordType == backfillRecordType || len(stored.items) == 0 {
		return []*record{stored}
	}
	end := stored.FirstPosition
	extendTo := func(position uint64) {
		if position > end {
			pieces, end = append(pieces, &record{recordHeader: recordHeader{Range: Range{FirstPosition: end, EndPosition: position}}}), position
		}
	}
	for _, current := range stored.items {
		if p.isBackfilled(current.Position) {
			continue
		}
		if current.Position >= end {
			index := sort.Search(len(p.bounds), func(index int) bool { return p.bounds[index] > current.Position })
			extendTo(p.bounds[index-1])
			extendTo(min(p.bounds[index], stored.EndPosition))
		}
		last := pieces[len(pieces)-1]
		last.items = append(last.items, current)
	}
	extendTo(stored.EndPosition)
	return pieces
}
