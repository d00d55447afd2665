package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// The entries of a run are in hash order. Each is in its home
// page, which its hash determines, or overflows to a following page; so a run needs no page index.
const (
	pageSizeBytes     = 4096
	maxPageEntryCount = 127
	// meanPageEntryCount makes about one page in ten overflow.
	meanPageEntryCount = 112
	pageCountOffset    = maxPageEntryCount * entrySizeBytes
	pageOverflowOffset = pageCountOffset + 1
	pageChecksumOffset = pageSizeBytes - 4
	runNameFormat      = "%016x-%016x.run"
)

// page is entries, their count, a flag that is set if they overflow to the next page, and a checksum.
type page [pageSizeBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

func (p *page) getEntryCount() int        { return int(p[pageCountOffset]) }
func (p *page) getEntry(index int) *entry { return (*entry)(p[index*entrySizeBytes:]) }

// positionRange is the positions [First, End) whose IDs a run holds, one each.
type positionRange struct{ First, End uint64 }

func (r positionRange) getCount() uint64    { return r.End - r.First }
func (r positionRange) getFileName() string { return fmt.Sprintf(runNameFormat, r.First, r.End) }

func (r positionRange) getHomePage(hash uint64) uint64 {
	index, _ := bits.Mul64(hash>>orderShift<<orderShift, r.getCount()/meanPageEntryCount+1)
	return index
}

func (r positionRange) computePageChecksum(index uint64, p *page) uint32 {
	return durablefile.ComputeChecksum(r.End<<32+index, p[:pageChecksumOffset])
}

// run is an open immutable run file.
type run struct {
	runFooter
	runContent
	path    string
	file    vfs.File
	pages   io.ReaderAt    // The file, also while it is incomplete.
	readers sync.WaitGroup // Look-ups that read file without the index's mutex.

	isMerging bool // Guarded by the index's mutex.
}

// openRun opens a run without its filters.
func openRun(fs vfs.FS, directory string, positions positionRange) (*run, error) {
	path := fs.PathJoin(directory, positions.getFileName())
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &run{path: path, file: file, pages: file}
	if err := opened.readFooter(positions); err != nil {
		return nil, errors.Join(opened.describeError(err), file.Close())
	}
	return opened, nil
}

func (r *run) describeError(err error) error {
	return durablefile.NewPathError("read", r.path, durablefile.ClassifyReadError(err))
}

// readPages fills buffer with verified pages from firstIndex on.
func (r *run) readPages(buffer []byte, firstIndex uint64) error {
	if _, err := r.pages.ReadAt(buffer, int64(firstIndex*pageSizeBytes)); err != nil {
		return r.describeError(err)
	}
	for index := firstIndex; len(buffer) > 0; index, buffer = index+1, buffer[pageSizeBytes:] {
		current := (*page)(buffer)
		if binary.LittleEndian.Uint32(current[pageChecksumOffset:]) != r.Positions.computePageChecksum(index, current) {
			return r.describeError(fmt.Errorf("%w: page %d fails its checksum", durablefile.ErrCorrupt, index))
		}
	}
	return nil
}

// findConsumption returns the latest consumption of target's key.
func (r *run) findConsumption(hash uint64, target *entry) (latest ledger.Consumption, isFound bool, err error) {
	err = r.visitConsumptions(hash, target, func(consumption ledger.Consumption) {
		if consumption.Position >= latest.Position {
			latest, isFound = consumption, true
		}
	})
	return latest, isFound && err == nil, err
}

// visitConsumptions calls visit for each consumption of target's key, in any order.
func (r *run) visitConsumptions(hash uint64, target *entry, visit func(ledger.Consumption)) error {
	current := pagePool.Get().(*page)
	defer pagePool.Put(current)
	for pageIndex := r.Positions.getHomePage(hash); ; pageIndex++ {
		if err := r.readPages(current[:], pageIndex); err != nil {
			return err
		}
		for index := range current.getEntryCount() {
			if candidate := current.getEntry(index); candidate.hasSameKey(target) {
				visit(candidate.getConsumption())
			}
		}
		if current[pageOverflowOffset] == 0 {
			return nil
		}
	}
}

// releaseResources frees a run that look-ups can no longer reach.
func (r *run) releaseResources() error {
	r.releaseFilters()
	r.readers.Wait()
	return r.file.Close()
}
