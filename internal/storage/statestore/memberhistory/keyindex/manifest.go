package keyindex

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

const manifestFileName = "manifest"

// manifest is the durable state of an index. Its file has two frames. Disk format 3 has only the first, and ignores a second.
type manifest struct {
	scheme  string
	hashKey [2]uint64
	progress
	runs    []runDescriptor
	summary summaryDescriptor
}

func readFirstFrame(reader *codec.Reader) *manifest {
	return &manifest{
		scheme:   string(reader.ReadBytes("scheme", math.MaxInt)),
		hashKey:  [2]uint64{reader.ReadUint("hash key"), reader.ReadUint("hash key")},
		progress: progress{lastLocation: recordlog.ReadLocation(reader)},
		runs: codec.ReadList(reader, "run count", math.MaxInt, func(reader *codec.Reader) runDescriptor {
			return runDescriptor{number: reader.ReadUint("run number"), pageCount: reader.ReadUint("page count"), tier: reader.ReadUint("tier")}
		}),
	}
}

func (m *manifest) readSecondFrame(reader *codec.Reader) *manifest {
	m.ownerState, m.summary = reader.ReadBytes("owner state", math.MaxInt), readSummaryDescriptor(reader)
	for index := range m.runs {
		m.runs[index].maxTime, m.runs[index].isSummarized = reader.ReadUint("time"), reader.ReadBool("is summarized")
	}
	return m
}

func (i *Index) readManifest() (*manifest, error) {
	file, err := i.config.FS.Open(i.getPath(manifestFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, err := durablefile.DecodeFrame(file, readFirstFrame)
	if err != nil {
		return nil, err
	}
	var isFormat3 bool // That format ends the scheme with a slash and the version of the references.
	if stored.scheme, _, isFormat3 = strings.Cut(stored.scheme, "/"); isFormat3 {
		return stored, nil
	}
	return durablefile.DecodeFrame(file, stored.readSecondFrame)
}

// getManifestLocked returns the current state, with runs.
func (i *Index) getManifestLocked(runs []*run) *manifest {
	current := &manifest{scheme: i.config.Scheme, hashKey: i.hashKey, progress: i.flushed, summary: i.summary.summaryDescriptor}
	for _, listed := range runs {
		current.runs = append(current.runs, listed.runDescriptor)
	}
	return current
}

func (i *Index) writeManifest(next *manifest) error {
	first := next.lastLocation.AppendTo(appendUints(codec.AppendBytes(nil, []byte(next.scheme)), next.hashKey[:]...))
	first = codec.AppendList(first, next.runs, func(listed runDescriptor, buffer []byte) []byte {
		return appendUints(buffer, listed.number, listed.pageCount, listed.tier)
	})
	second := next.summary.appendTo(codec.AppendBytes(nil, next.ownerState))
	for _, listed := range next.runs {
		second = codec.AppendBool(codec.AppendUint(second, listed.maxTime), listed.isSummarized)
	}
	return durablefile.Replace(i.config.FS, i.getPath(manifestFileName), func(file vfs.File) error {
		return errors.Join(durablefile.WriteFrame(file, first), durablefile.WriteFrame(file, second))
	})
}

func (i *Index) getPath(name string) string { return i.config.FS.PathJoin(i.config.Directory, name) }

// Open opens the index. It starts empty if the stored one is absent, damaged or of another scheme.
func Open(config Config) (*Index, error) {
	// The global generator of math/rand/v2 is ChaCha8, seeded by the operating system.
	index := &Index{config: config, hashKey: [2]uint64{rand.Uint64(), rand.Uint64()}, active: newMemtable(), frozen: newMemtable(), lastSequence: 1}
	index.ctx, index.cancel = context.WithCancelCause(context.Background())
	err := index.loadManifest()
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, durablefile.ErrCorrupt) || errors.Is(err, errOtherScheme) {
		err = errors.Join(index.closeRuns(), durablefile.RemoveDirectory(config.FS, config.Directory), durablefile.CreateDirectory(config.FS, config.Directory))
	}
	if err == nil {
		err = index.removeUnlistedFiles()
	}
	var interrupted []*task
	if err == nil {
		interrupted, err = index.loadInterruptedTasks()
	}
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	index.startBackgroundWork(interrupted)
	return index, nil
}

var errOtherScheme = errors.New("the index has another key scheme")

func (i *Index) loadManifest() error {
	stored, err := i.readManifest()
	if err != nil {
		return err
	}
	if stored.scheme != i.config.Scheme {
		return errOtherScheme
	}
	for _, descriptor := range stored.runs {
		opened, err := i.openRun(descriptor)
		if err != nil {
			return err
		}
		opened.sequence, i.runs = 1, append(i.runs, opened)
		i.lastFileNumber.Store(max(i.lastFileNumber.Load(), descriptor.number, stored.summary.number))
	}
	if i.summary, err = i.openSummary(stored.summary); err != nil {
		return err
	}
	i.hashKey, i.added, i.flushed = stored.hashKey, stored.progress, stored.progress
	return nil
}

// removeUnlistedFiles removes what an interrupted flush or task has left, unless it can be resumed.
func (i *Index) removeUnlistedFiles() error {
	// After a crash of only the process, a power loss could still restore the previous manifest.
	if err := durablefile.SyncDirectory(i.config.FS, i.config.Directory); err != nil {
		return err
	}
	names, err := i.config.FS.List(i.config.Directory)
	for _, name := range names {
		isListed := name == i.summary.getFileName() || slices.ContainsFunc(i.runs, func(listed *run) bool { return listed.getFileName() == name })
		if name != manifestFileName && !isListed && !durablefile.IsResumableFileName(name) {
			err = errors.Join(err, i.config.FS.Remove(i.getPath(name)))
		}
	}
	return err
}
