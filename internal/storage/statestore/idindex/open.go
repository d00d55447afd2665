package idindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Open opens the index, and creates it if absent. It keeps the runs that cover the positions from
// FirstPosition without a gap; the caller adds the rest again, from GetLedgerSize on.
func Open(config Config) (*Index, error) {
	if config.MemtableEntryCount < 1 || config.MemtableEntryCount > MaxMemtableEntryCount {
		return nil, fmt.Errorf("memtable entry count is %d, expected 1 to %d", config.MemtableEntryCount, MaxMemtableEntryCount)
	}
	config.MaxFilterSizeBytes = cmp.Or(config.MaxFilterSizeBytes, DefaultMaxFilterSizeBytes)
	// The global generator of math/rand/v2 is ChaCha8, seeded by the operating system.
	index := &Index{config: config, hashKey: hashKey{rand.Uint64(), rand.Uint64()}}
	index.changed = sync.NewCond(&index.mutex)
	index.ctx, index.cancel = context.WithCancel(context.Background())
	index.windowStart.Store(uint64(config.WindowStart))
	ledgerSize, err := index.openRuns()
	if err == nil {
		index.memtables = []*memtable{newMemtable(ledgerSize, config.MemtableEntryCount)}
		err = index.resumeMerges()
	}
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	return index, nil
}

func (i *Index) openRuns() (ledgerSize uint64, err error) {
	fs, directory := i.config.FS, i.config.Directory
	ranges, err := i.listRuns()
	if err != nil {
		return 0, err
	}
	ledgerSize = i.config.FirstPosition
	for _, positions := range ranges {
		if positions.First != ledgerSize && (len(i.runs) > 0 || positions.First > ledgerSize || positions.End <= ledgerSize) {
			if err := fs.Remove(fs.PathJoin(directory, positions.getFileName())); err != nil {
				return 0, err
			}
			continue
		}
		if err := i.addStoredRun(positions); err != nil {
			return 0, err
		}
		i.limitFilterMemory()
		ledgerSize = positions.End
	}
	// A removed run must not reappear, since the runs that replace it may have another hash key.
	return ledgerSize, durablefile.SyncDirectory(fs, directory)
}

func (i *Index) addStoredRun(positions positionRange) error {
	opened, err := openRun(i.config.FS, i.config.Directory, positions)
	if err != nil {
		return err
	}
	i.runs = append(i.runs, opened)
	if i.hashKey = i.runs[0].HashKey; opened.HashKey != i.hashKey {
		return opened.describeError(fmt.Errorf("%w: the run belongs to another index", durablefile.ErrCorrupt))
	}
	if i.isInWindow(opened.LastSlot) {
		return opened.loadFilters()
	}
	return nil
}

// listRuns returns the stored runs by first position, a merged run before its inputs. It removes
// incomplete files.
func (i *Index) listRuns() (ranges []positionRange, err error) {
	fs, directory := i.config.FS, i.config.Directory
	if err := durablefile.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var positions positionRange
		if strings.HasSuffix(name, durablefile.TemporarySuffix) {
			if err := fs.Remove(fs.PathJoin(directory, name)); err != nil {
				return nil, err
			}
		} else if _, err := fmt.Sscanf(name, runNameFormat, &positions.First, &positions.End); err == nil && name == positions.getFileName() {
			ranges = append(ranges, positions)
		}
	}
	slices.SortFunc(ranges, func(left, right positionRange) int {
		return cmp.Or(cmp.Compare(left.First, right.First), cmp.Compare(right.End, left.End))
	})
	return ranges, nil
}
