package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	chunkNameFormat = "%015d-%015d"
	// damagedSuffix ends the name of a chunk that failed a check. It stays until its range is held again, since it may be the last copy.
	damagedSuffix = ".damaged"
	// maxCachedChunkCount bounds the chunk indexes in memory, of about 300 KB each. The oldest is dropped.
	maxCachedChunkCount = 16
)

// errNotHeld reports a position that no intact chunk has.
var errNotHeld = errors.New("no chunk has the position")

// chunkDirectory is the chunks on disk, in one subdirectory per segment.
type chunkDirectory struct {
	fs      vfs.FS
	path    string
	network *protocol.Network
	logger  *slog.Logger

	// loadOnce lists the files at the first use, so that a large archive does not delay the node's start.
	loadOnce     sync.Once
	held         atomic.Pointer[Ranges]
	damagedCount atomic.Int64
	// changeMutex serializes the changes of the files and of held.
	changeMutex sync.Mutex

	cacheMutex sync.Mutex
	cache      []*chunk
	// verified has the positions whose chunks this run has written, or compared with the ledger.
	verified Ranges
}

func (d *chunkDirectory) getVerifiedRanges() Ranges {
	d.cacheMutex.Lock()
	defer d.cacheMutex.Unlock()
	return d.verified
}

func (d *chunkDirectory) isVerified(position uint64) bool {
	return d.getVerifiedRanges().HasPosition(position)
}

func (d *chunkDirectory) markVerified(positions Range) {
	d.cacheMutex.Lock()
	defer d.cacheMutex.Unlock()
	d.verified = d.verified.addRanges(positions)
}

func (d *chunkDirectory) getSegmentPath(position uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%010d", position/d.network.Timing.GetSegmentEntryCount()))
}

func (d *chunkDirectory) getChunkPath(positions Range) string {
	return d.fs.PathJoin(d.getSegmentPath(positions.First), fmt.Sprintf(chunkNameFormat, positions.First, positions.End))
}

// listFiles returns the ranges of the files with suffix in the segment that has position.
func (d *chunkDirectory) listFiles(position uint64, suffix string) (files []Range, _ error) {
	names, err := d.fs.List(d.getSegmentPath(position))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var file Range
		name, hasSuffix := strings.CutSuffix(name, suffix)
		if _, err := fmt.Sscanf(name, chunkNameFormat, &file.First, &file.End); hasSuffix && err == nil && name == fmt.Sprintf(chunkNameFormat, file.First, file.End) {
			files = append(files, file)
		}
	}
	return files, err
}

// listAllFiles returns the ranges of the chunks of all segments. After an error, it returns those that it could list.
func (d *chunkDirectory) listAllFiles() (files []Range, _ error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		if segment, parseErr := strconv.ParseUint(name, 10, 64); parseErr == nil {
			segmentFiles, listErr := d.listFiles(segment*d.network.Timing.GetSegmentEntryCount(), "")
			files, err = append(files, segmentFiles...), cmp.Or(err, listErr)
		}
	}
	return files, err
}

func (d *chunkDirectory) getHeldRanges() Ranges {
	d.loadOnce.Do(func() {
		held, err := d.listAllFiles()
		if err != nil {
			d.logger.Warn("a part of the archive cannot be listed, and counts as missing", "error", err)
		}
		d.held.Store(new(newRanges(held...)))
	})
	return *d.held.Load()
}

// addChunk durably stores the chunk of writer, unless a part of its range is held already.
func (d *chunkDirectory) addChunk(writer *chunkWriter) error {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	held := d.getHeldRanges()
	if writer.First == writer.End || len(held.intersectRanges(writer.Range)) > 0 {
		return nil
	}
	if err := durablefile.CreateDirectory(d.fs, d.getSegmentPath(writer.First)); err != nil {
		return err
	}
	if err := writer.writeFile(d.fs, d.getChunkPath(writer.Range)); err != nil {
		return err
	}
	d.markVerified(writer.Range)
	held = held.addRanges(writer.Range)
	d.held.Store(&held)
	for _, suffix := range []string{damagedSuffix, durablefile.TemporarySuffix} {
		files, err := d.listFiles(writer.First, suffix)
		for _, file := range files {
			if suffix != damagedSuffix || len(Ranges{file}.subtractRanges(held...)) == 0 {
				err = errors.Join(err, d.fs.Remove(d.getChunkPath(file)+suffix))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeSegment deletes the chunks of segment if isDeletable holds for their ranges.
func (d *chunkDirectory) removeSegment(segment Range, isDeletable func(Ranges) bool) error {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	if !isDeletable(d.getHeldRanges().intersectRanges(segment)) {
		return nil
	}
	d.forgetRange(segment)
	return d.fs.RemoveAll(d.getSegmentPath(segment.First))
}

// forgetRange needs changeMutex.
func (d *chunkDirectory) forgetRange(positions Range) {
	d.held.Store(new(d.getHeldRanges().subtractRanges(positions)))
	d.cacheMutex.Lock()
	defer d.cacheMutex.Unlock()
	d.cache, d.verified = nil, d.verified.subtractRanges(positions)
}

// useChunk calls use with the chunk that has position. It returns errNotHeld if there is none, or if that is damaged.
func (d *chunkDirectory) useChunk(position uint64, use func(*chunk) error) error {
	if !d.getHeldRanges().HasPosition(position) {
		return errNotHeld
	}
	found, err := d.findChunk(position)
	if err == nil {
		err = use(found)
	}
	if !isDamage(err) {
		return err
	}
	// The chunk may only have been deleted or replaced meanwhile, which the lock excludes.
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	if !d.getHeldRanges().HasPosition(position) {
		return errNotHeld
	}
	if found, err = d.loadChunk(position); err == nil {
		err = use(found)
	}
	if !isDamage(err) {
		return err
	}
	return d.discardChunk(position, err)
}

// isDamage reports whether err is a defect of one file. Every error of a system call is, except for a lack of the host's resources.
func isDamage(err error) bool {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return !errno.Temporary() && errno != syscall.ENOMEM
	}
	return errors.Is(err, durablefile.ErrCorrupt) || errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission)
}

// discardChunk renames the chunk that has position, and drops every missing file of its segment from the held ranges.
func (d *chunkDirectory) discardChunk(position uint64, cause error) error {
	d.logger.Warn("a chunk of the archive is damaged, missing or unreadable, and is fetched again", "directory", d.getSegmentPath(position), "position", position, "error", cause)
	d.damagedCount.Add(1)
	files, err := d.listFiles(position, "")
	missing := Ranges{getSegmentRange(d.network.Timing, position)}
	for _, file := range files {
		if (Ranges{file}).HasPosition(position) {
			err = errors.Join(err, d.fs.Rename(d.getChunkPath(file), d.getChunkPath(file)+damagedSuffix))
		} else {
			missing = missing.subtractRanges(file)
		}
	}
	for _, positions := range missing {
		d.forgetRange(positions)
	}
	return errors.Join(errNotHeld, err)
}

func (d *chunkDirectory) findChunk(position uint64) (*chunk, error) {
	d.cacheMutex.Lock()
	defer d.cacheMutex.Unlock()
	for _, cached := range d.cache {
		if cached.First <= position && position < cached.End {
			return cached, nil
		}
	}
	loaded, err := d.loadChunk(position)
	if err == nil {
		d.cache = slices.Insert(d.cache[:min(len(d.cache), maxCachedChunkCount-1)], 0, loaded)
	}
	return loaded, err
}

func (d *chunkDirectory) loadChunk(position uint64) (*chunk, error) {
	files, err := d.listFiles(position, "")
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if file.First <= position && position < file.End {
			return openChunk(d.fs, d.getChunkPath(file), d.network.GenesisHash, file)
		}
	}
	return nil, os.ErrNotExist
}

// getSegmentRange returns the positions of the segment that has position.
func getSegmentRange(timing protocol.Timing, position uint64) Range {
	size := timing.GetSegmentEntryCount()
	return Range{position - position%size, position - position%size + size}
}
