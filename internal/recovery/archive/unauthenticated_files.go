package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"runtime"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// A Store checks only the checksums and the closing frontier of its files. So before one opens files that anyone may have
// written, each hash in them is computed from the entries or nodes below it. The closing frontier then proves a whole chunk.

// maxConcurrentChunkCheckCount bounds the chunks that RemoveUnprovenFiles has in memory.
const maxConcurrentChunkCheckCount = 8

// RemoveUnprovenFiles deletes each chunk and each node of the tree that the ledger of config.State does not prove. No Store may
// have the directory open. It returns the number of the ledger's entries that only deleted chunks had.
func RemoveUnprovenFiles(ctx context.Context, config StoreConfig) (removedEntryCount uint64, _ error) {
	files := newStore(config)
	ledgerRange := Range{0, files.getLedgerSize()}
	listed := files.getChunkRanges(&files.chunks, &files.cores)
	if err := errors.Join(files.removeInconsistentNodes(), files.removeInconsistentChunks(ctx, &files.chunks), files.removeInconsistentChunks(ctx, &files.cores)); err != nil {
		return 0, err
	}
	s := OpenStore(config)
	if _, err := s.updateTree(); err != nil {
		return 0, err
	} else if err := s.verifyChunks(ledgerRange); err != nil {
		return 0, err
	}
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		verified := directory.getVerifiedRanges()
		remaining, err := directory.listAllFiles()
		for _, file := range remaining {
			if len(Ranges{file}.subtractRanges(verified...)) > 0 {
				err = errors.Join(err, directory.removeChunkFile(file))
			}
		}
		if err != nil {
			return 0, err
		}
		listed = listed.subtractRanges(verified...)
	}
	return listed.subtractRanges(s.getStateRanges()...).CountPositions(), nil
}

// removeInconsistentNodes makes each two nodes of the tree's file unknown that do not give their parent.
func (s *Store) removeInconsistentNodes() error {
	hashes := readOptionalFile(s, s.FS.PathJoin(s.Directory, treeFileName), readTreeHashes)
	if len(hashes) == 0 {
		return nil
	}
	for slot, parent := range hashes {
		if level, index := tlog.SplitStoredHashIndex(int64(slot)); level > 0 && parent != (protocol.Hash{}) {
			left, right := &hashes[tlog.StoredHashIndex(level-1, 2*index)], &hashes[tlog.StoredHashIndex(level-1, 2*index+1)]
			if ledger.HashChildren(*left, *right) != parent {
				*left, *right = protocol.Hash{}, protocol.Hash{}
			}
		}
	}
	return s.writeFile(treeFileName, codec.AppendList(nil, hashes, protocol.Hash.AppendTo))
}

// removeInconsistentChunks deletes the chunks of directory that fail checkChunkContent, and those that overlap an earlier one,
// because verifyChunk examines one file for each position.
func (s *Store) removeInconsistentChunks(ctx context.Context, directory *chunkDirectory) error {
	files, err := directory.listAllFiles()
	if err != nil {
		return err
	}
	slices.SortFunc(files, func(a, b Range) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End)) })
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentChunkCheckCount))
	var checkedEnd uint64
	for _, file := range slices.Compact(files) {
		isOverlapping := file.First < checkedEnd
		checkedEnd = max(checkedEnd, min(file.End, getSegmentRange(s.Network.Timing, file.First).End))
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return err
			}
			if !isOverlapping {
				if err := s.checkChunkContent(directory, file); !errors.Is(err, durablefile.ErrCorrupt) {
					return err
				}
			}
			return directory.removeChunkFile(file)
		})
	}
	return group.Wait()
}

// checkChunkContent returns durablefile.ErrCorrupt unless the file of positions is what a chunkWriter writes for its frontier and entries.
func (s *Store) checkChunkContent(directory *chunkDirectory, positions Range) error {
	path, format := directory.getChunkPath(positions), s.State.GetLogFormat()
	mismatch := fmt.Errorf("%w: the index of %s does not follow from its entries", durablefile.ErrCorrupt, path)
	// No hash covers the times of protocol version 1.
	if positions.First < format.UntimedEntryCount || positions.First >= positions.End || positions.End > min(s.getLedgerSize(), getSegmentRange(s.Network.Timing, positions.First).End) {
		return fmt.Errorf("%w: the ledger cannot prove the range of %s", durablefile.ErrCorrupt, path)
	}
	opened, err := openChunk(s.FS, path, s.Network.GenesisHash, positions)
	if err != nil {
		return err
	}
	file, err := s.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	entries, err := opened.readFrames(0, uint64(int64(len(content))-opened.framesOffset))
	if err != nil {
		return err
	}
	if len(opened.frontier) != bits.OnesCount64(positions.First) || (directory == &s.chunks && countWholeEntries(entries) < len(entries)) {
		return mismatch
	}
	for index, entry := range entries {
		if entry.Position != positions.First+uint64(index) {
			return mismatch
		}
	}
	writer := newChunkWriter(s.Network.GenesisHash, format, positions.First, opened.frontier)
	writer.addEntries(entries)
	var expected bytes.Buffer
	if err := writer.writeContent(&expected); err != nil {
		return err
	} else if !bytes.Equal(expected.Bytes(), content) {
		return mismatch
	}
	return nil
}

func (d *chunkDirectory) removeChunkFile(positions Range) error {
	if err := d.fs.Remove(d.getChunkPath(positions)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return durablefile.SyncDirectory(d.fs, d.getSegmentPath(positions.First))
}
