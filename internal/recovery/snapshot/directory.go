package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// The entries of the snapshot directory.
const (
	chunkDirectoryName = "chunks"
	// indexFileName lists the complete snapshots, oldest first.
	indexFileName = "index"
	// installFileName names a downloaded snapshot until it is installed.
	installFileName = "install"
	// joiningFileName exists from a start with an empty state until the node has caught up once.
	joiningFileName = "joining"
	// UnconfirmedFileName exists while Service.IsStateUnconfirmed.
	UnconfirmedFileName = "unconfirmed"
	// replayDirectoryName holds a temporary state store during VerifyRestoredState.
	replayDirectoryName = "replay"
)

// IsInstallFileName reports whether name, in a Directory, is the file that makes the next start install a snapshot.
func IsInstallFileName(name string) bool { return name == installFileName }

// errDamagedChunk is an ErrCorrupt that does not concern the node's own state.
var errDamagedChunk = fmt.Errorf("%w in a snapshot", durablefile.ErrCorrupt)

// Directory holds snapshots as chunk files that are named by their SHA-256.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (d Directory) getPath(names ...string) string {
	return d.FS.PathJoin(d.Path, d.FS.PathJoin(names...))
}

func (d Directory) getChunkPath(hash protocol.Hash) string {
	return d.getPath(chunkDirectoryName, hash.String())
}

func (d Directory) readFile(path string) ([]byte, error) {
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, information.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func (d Directory) removeFile(name string) error {
	if err := d.FS.Remove(d.getPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return durablefile.SyncDirectory(d.FS, d.Path)
}

func (d Directory) writeRecord(name string, payload []byte) error {
	return durablefile.Replace(d.FS, d.getPath(name), func(file vfs.File) error { return durablefile.WriteFrame(file, payload) })
}

// readRecord decodes a file that writeRecord wrote.
func readRecord[T any](d Directory, name string, read func(*codec.Reader) T) (value T, err error) {
	data, err := d.readFile(d.getPath(name))
	if err == nil {
		data, err = durablefile.ReadFrame(bytes.NewReader(data), nil)
	}
	if err != nil {
		return value, durablefile.NewPathError("read", d.getPath(name), err)
	}
	return codec.Decode(data, read)
}

// readChunk returns a chunk that matches its hash.
func (d Directory) readChunk(hash protocol.Hash) ([]byte, error) {
	data, err := d.readFile(d.getChunkPath(hash))
	if errors.Is(err, os.ErrNotExist) || (err == nil && sha256.Sum256(data) != hash) {
		return nil, durablefile.NewPathError("read", d.getChunkPath(hash), fmt.Errorf("%w: the file is missing or does not match its name", errDamagedChunk))
	}
	return data, err
}

func (d Directory) hasChunk(hash protocol.Hash) bool {
	_, err := d.readChunk(hash)
	return err == nil
}

// writeChunk makes data durable under hash, its SHA-256.
func (d Directory) writeChunk(ctx context.Context, hash protocol.Hash, data []byte) error {
	if d.hasChunk(hash) {
		return nil
	}
	return durablefile.ReplaceInBackground(ctx, d.FS, d.getChunkPath(hash), func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

func (d Directory) readManifest(descriptor Descriptor) (*manifest, error) {
	data, err := d.readChunk(descriptor.Manifest)
	if err != nil {
		return nil, err
	}
	return codec.Decode(data, readManifest)
}

// scanChunks visits each element of the chunks with the given hashes.
func scanChunks[T any](d Directory, hashes []protocol.Hash, read func(*codec.Reader) T, visit func(T) error) error {
	for _, hash := range hashes {
		data, err := d.readChunk(hash)
		for reader := codec.NewReader(data); err == nil && reader.HasMore(); {
			element := read(reader)
			if err = reader.GetError(); err == nil {
				err = visit(element)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepSnapshots makes descriptors the index, and removes every chunk that they do not use.
func (d Directory) keepSnapshots(descriptors []Descriptor) error {
	if err := d.writeRecord(indexFileName, codec.AppendList(nil, descriptors, Descriptor.appendTo)); err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, descriptor := range descriptors {
		content, err := d.readManifest(descriptor)
		if errors.Is(err, errDamagedChunk) {
			continue
		} else if err != nil {
			return err
		}
		for _, hash := range append(content.listChunks(), descriptor.Manifest) {
			isUsed[hash.String()] = true
		}
	}
	names, err := d.FS.List(d.getPath(chunkDirectoryName))
	for _, name := range names {
		if !isUsed[name] {
			err = errors.Join(err, d.FS.Remove(d.getPath(chunkDirectoryName, name)))
		}
	}
	return err
}
