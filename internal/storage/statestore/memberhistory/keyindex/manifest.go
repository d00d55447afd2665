package keyindex

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

const manifestFileName = "manifest"

// manifest is the durable state of an index.
type manifest struct {
	scheme       string
	hashKey      [2]uint64
	lastLocation recordlog.Location
	runs         []runDescriptor
}

func readManifest(reader *codec.Reader) manifest {
	return manifest{
		scheme:       string(reader.ReadBytes("scheme", math.MaxInt)),
		hashKey:      [2]uint64{reader.ReadUint("hash key"), reader.ReadUint("hash key")},
		lastLocation: recordlog.ReadLocation(reader),
		runs: codec.ReadList(reader, "run count", math.MaxInt, func(reader *codec.Reader) runDescriptor {
			return runDescriptor{reader.ReadUint("run number"), reader.ReadUint("page count"), reader.ReadUint("tier")}
		}),
	}
}

func (i *Index) writeManifest(runs []*run, lastLocation recordlog.Location) error {
	payload := codec.AppendBytes(nil, []byte(i.config.Scheme))
	payload = lastLocation.AppendTo(codec.AppendUint(codec.AppendUint(payload, i.hashKey[0]), i.hashKey[1]))
	payload = codec.AppendList(payload, runs, func(listed *run, buffer []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, listed.number), listed.pageCount), listed.tier)
	})
	return durablefile.ReplaceFrame(i.config.FS, i.getPath(manifestFileName), payload)
}

func (i *Index) getPath(name string) string { return i.config.FS.PathJoin(i.config.Directory, name) }

// Open opens the index. It starts empty if the stored one is absent, damaged or of another scheme.
func Open(config Config) (*Index, error) {
	// The global generator of math/rand/v2 is ChaCha8, seeded by the operating system.
	index := &Index{config: config, hashKey: [2]uint64{rand.Uint64(), rand.Uint64()}, active: newMemtable(), frozen: newMemtable()}
	index.ctx, index.cancel = context.WithCancelCause(context.Background())
	err := index.loadManifest()
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, durablefile.ErrCorrupt) || errors.Is(err, errOtherScheme) {
		err = errors.Join(index.closeRuns(), durablefile.RemoveDirectory(config.FS, config.Directory), durablefile.CreateDirectory(config.FS, config.Directory))
	}
	if err == nil {
		err = index.removeUnlistedFiles()
	}
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	return index, nil
}

var errOtherScheme = errors.New("the index has another key scheme")

func (i *Index) loadManifest() error {
	stored, err := durablefile.DecodeFile(i.config.FS, i.getPath(manifestFileName), readManifest)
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
		i.runs = append(i.runs, opened)
		i.lastRunNumber.Store(max(i.lastRunNumber.Load(), descriptor.number))
	}
	i.hashKey, i.lastLocation = stored.hashKey, stored.lastLocation
	return nil
}

// removeUnlistedFiles removes what an interrupted flush or merge has left.
func (i *Index) removeUnlistedFiles() error {
	// After a crash of only the process, a power loss could still restore the previous manifest.
	if err := durablefile.SyncDirectory(i.config.FS, i.config.Directory); err != nil {
		return err
	}
	names, err := i.config.FS.List(i.config.Directory)
	for _, name := range names {
		if name != manifestFileName && !slices.ContainsFunc(i.runs, func(listed *run) bool { return listed.getFileName() == name }) {
			err = errors.Join(err, i.config.FS.Remove(i.getPath(name)))
		}
	}
	return err
}
