package pebbledb

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Pebble stops reading its manifest at the first damaged record, and deletes every table that the
// rest lists. The checksum file holds the name, size and CRC-32 of the last synced manifest, which
// tells damage from a torn write.
const (
	checksumFileName   = "manifest-checksum"
	checksumFileFormat = "%s %d %d\n"
	manifestPrefix     = "MANIFEST-"
	markerPrefix       = "marker."
	// formatMarkerPrefix starts the name of a file that Pebble creates after its first manifest.
	formatMarkerPrefix = markerPrefix + "format-version."
)

// manifestFile updates the checksum file at each Sync.
type manifestFile struct {
	vfs.File
	fs        vfs.FS
	path      string
	sizeBytes int64
	checksum  uint32
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.sizeBytes, f.checksum = f.sizeBytes+int64(len(data)), crc32.Update(f.checksum, crc32.IEEETable, data)
	return f.File.Write(data)
}

// Sync also makes the manifest's name durable. Pebble does that only together with the marker that
// points to it, so a power loss could keep the marker alone.
func (f *manifestFile) Sync() error {
	directory := f.fs.PathDir(f.path)
	if err := errors.Join(f.File.Sync(), durablefile.SyncDirectory(f.fs, directory)); err != nil {
		return err
	}
	return durablefile.Replace(f.fs, f.fs.PathJoin(directory, checksumFileName), func(file vfs.File) error {
		_, err := fmt.Fprintf(file, checksumFileFormat, f.fs.PathBase(f.path), f.sizeBytes, f.checksum)
		return err
	})
}

// verifyManifest reports whether the creation of the database was completed, and if so checks the
// synced part of its manifest.
func verifyManifest(fs vfs.FS, directory string) (isCreated bool, err error) {
	names, err := fs.List(directory)
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatMarkerPrefix) }) {
		return false, err
	}
	var name string
	var sizeBytes int64
	var expectedChecksum uint32
	checksumPath := fs.PathJoin(directory, checksumFileName)
	if err := readFile(fs, checksumPath, func(file vfs.File) error {
		text, err := io.ReadAll(file)
		if _, scanErr := fmt.Sscanf(string(text), checksumFileFormat, &name, &sizeBytes, &expectedChecksum); err == nil && (scanErr != nil || !slices.Contains(names, name)) {
			return fmt.Errorf("%w: %q does not describe an existing manifest", durablefile.ErrCorrupt, text)
		}
		return err
	}); err != nil {
		return true, err
	}
	return true, readFile(fs, fs.PathJoin(directory, name), func(file vfs.File) error {
		hasher := crc32.NewIEEE()
		if _, err := io.CopyN(hasher, file, sizeBytes); err != nil {
			return durablefile.ClassifyReadError(err)
		}
		if hasher.Sum32() != expectedChecksum {
			return fmt.Errorf("%w: it does not match %s", durablefile.ErrCorrupt, checksumPath)
		}
		// After a crash of only the process, Pebble acts on a last record that may not be durable.
		return file.Sync()
	})
}

func readFile(fs vfs.FS, path string, read func(vfs.File) error) error {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: the file does not exist", durablefile.ErrCorrupt)
	} else if err == nil {
		err = errors.Join(read(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
