package snapshot

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// keptSnapshotCount lets a download finish while the next snapshot is taken.
const keptSnapshotCount = 2

// chunkWriter cuts the parts of one snapshot into chunks. It keeps its first error.
type chunkWriter struct {
	ctx       context.Context
	directory Directory
	yield     func() error
	buffer    []byte
	err       error
}

func (w *chunkWriter) writeChunk(data []byte) protocol.Hash {
	hash := sha256.Sum256(data)
	if w.err == nil {
		w.err = errors.Join(w.directory.writeChunk(w.ctx, hash, data), w.yield())
	}
	return hash
}

// flushBuffer appends the buffer as a chunk to hashes if it has at least minSizeBytes.
func (w *chunkWriter) flushBuffer(hashes []protocol.Hash, minSizeBytes int) []protocol.Hash {
	if len(w.buffer) >= minSizeBytes {
		hashes, w.buffer = append(hashes, w.writeChunk(w.buffer)), w.buffer[:0]
	}
	return hashes
}

// recreateDirectory forgets the snapshots whose directory was deleted, and creates it again.
func (s *Service) recreateDirectory() error {
	path := s.Directory.getPath(chunkDirectoryName)
	if _, err := s.Directory.FS.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.Logger.Warn("the stored snapshots were deleted; pruning continues after the next one", "directory", s.Directory.Path)
	s.snapshots.Store(new([]Descriptor))
	return durablefile.CreateDirectory(s.Directory.FS, path)
}

// takeSnapshot writes capture and drops the oldest snapshot.
func (s *Service) takeSnapshot(ctx context.Context, capture *statestore.Capture) error {
	defer capture.Release()
	if err := s.recreateDirectory(); err != nil {
		return err
	}
	startTime, descriptors := time.Now(), s.GetSnapshots()
	if len(descriptors) > 0 && capture.Height <= descriptors[len(descriptors)-1].Height {
		return nil // The capture waited while replaceLostSnapshots downloaded this height or a later one.
	}
	keepsRemoval := capture.IsRemoval && capture.Configuration.IsSigner(s.Self)
	isKept := capture.IsSnapshotPoint || (s.IsStateUnconfirmed() && capture.Configuration.Members[s.State.GetSelf()].State == protocol.MemberRemoved)
	if !isKept && !keepsRemoval {
		return nil
	}
	writer := &chunkWriter{ctx: ctx, directory: s.Directory, yield: newPacer(ctx)}
	content, err := s.writeContent(writer, capture)
	if err == nil && keepsRemoval {
		err = s.keepRemovalSnapshot(ctx, capture, *content)
	}
	if err == nil && isKept {
		descriptor := Descriptor{writer.writeChunk(content.appendTo(nil)), capture.Height, capture.Configuration.Number, capture.Checkpoint}
		if err = writer.err; err == nil {
			descriptors = append(s.selectPreviousSnapshots(descriptors), descriptor)
			s.snapshots.Store(&descriptors)
			s.Logger.Info("took a snapshot", "height", capture.Height, "ledger_size", capture.Checkpoint.LedgerSize, "manifest", descriptor.Manifest, "duration", time.Since(startTime))
		}
	}
	return errors.Join(err, s.Directory.keepSnapshots(descriptors))
}

// selectPreviousSnapshots returns those of descriptors that stay beside a new snapshot. A signer keeps the latest that a quorum has
// attested, and so the blocks after it, because a signer that returns in a stall can install no other.
func (s *Service) selectPreviousSnapshots(descriptors []Descriptor) []Descriptor {
	index := slices.IndexFunc(descriptors, func(snapshot Descriptor) bool { return snapshot.Height == s.attestedHeight })
	if index < 0 || !s.Network.GetCurrentEpoch().IsSigner(s.Self) {
		index = max(0, len(descriptors)+1-keptSnapshotCount)
	}
	return slices.Clone(descriptors[index:min(len(descriptors), index+keptSnapshotCount-1)])
}

// writeContent writes the accounts first, because the capture holds memory until they are read.
func (s *Service) writeContent(w *chunkWriter, capture *statestore.Capture) (*manifest, error) {
	content := &manifest{summary: capture.AppendTo(nil)}
	for frame := range capture.IterateAccounts(targetChunkSizeBytes) {
		if content.accounts = append(content.accounts, w.writeChunk(frame)); w.err != nil {
			return nil, w.err
		}
	}
	for frame := range capture.Records.IterateFrames(targetChunkSizeBytes) {
		content.keyedState = append(content.keyedState, w.writeChunk(frame))
	}
	references, err := capture.ReadReferences()
	if err != nil {
		return nil, err
	}
	for _, reference := range references {
		w.buffer = appendReference(w.buffer, reference)
		content.references = w.flushBuffer(content.references, targetChunkSizeBytes)
	}
	content.references = w.flushBuffer(content.references, 1)
	checkpoint := capture.Checkpoint
	if err := s.Blocks.ScanPast(checkpoint.Block, checkpoint.Slot, getRetentionSlot(s.Network.Timing, checkpoint.Slot), func(header *protocol.Header, record []byte) error {
		w.buffer = dagRecord{header, record}.appendTo(w.buffer)
		content.records = w.flushBuffer(content.records, targetChunkSizeBytes)
		return errors.Join(w.err, w.yield())
	}); err != nil {
		return nil, err
	}
	content.records = w.flushBuffer(content.records, 1)
	if capture.IsSnapshotPoint {
		content.keys, err = s.writeKeys(w, capture)
	}
	return content, cmp.Or(err, w.err)
}

// writeKeys returns the chunks of the duplicate window, and writes those after the previous snapshot.
func (s *Service) writeKeys(w *chunkWriter, capture *statestore.Capture) ([]keyChunk, error) {
	chunks, afterHeight, err := s.findReusableKeys(capture)
	if err != nil {
		return nil, err
	}
	var current keyChunk
	keyCount := 0
	finishChunk := func() {
		if keyCount > 0 && current.lastSlot >= capture.GetWindowStart() {
			current.hash = w.writeChunk(w.buffer)
			chunks = append(chunks, current)
		}
		keyCount, w.buffer = 0, w.buffer[:0]
	}
	err = capture.ScanKeys(afterHeight, func(block statestore.ConsumedKeys, isSnapshotPoint bool) error {
		for keys, position := block.Keys, block.FirstPosition; len(keys) > 0; {
			if current.lastSlot = block.Slot; keyCount == 0 {
				current.firstPosition = position
			}
			count := min(len(keys), chunkKeyCount-keyCount)
			w.buffer, keys, position = appendKeys(w.buffer, block.Slot, position, keys[:count]), keys[count:], position+uint64(count)
			if keyCount += count; keyCount == chunkKeyCount {
				finishChunk()
			}
		}
		if isSnapshotPoint {
			finishChunk()
		}
		return errors.Join(w.err, w.yield())
	})
	return slices.DeleteFunc(chunks, func(chunk keyChunk) bool { return chunk.lastSlot < capture.GetWindowStart() }), err
}

// findReusableKeys returns existing key chunks, and the height after which the others start.
func (s *Service) findReusableKeys(capture *statestore.Capture) (chunks []keyChunk, afterHeight uint64, err error) {
	for _, previous := range slices.Backward(s.GetSnapshots()) {
		if content, err := s.Directory.readManifest(previous); err == nil && previous.Height >= s.State.GetCoverage().BaseHeight {
			return content.keys, previous.Height, nil
		}
	}
	afterHeight, err = capture.FindPointBeforeWindow()
	return nil, afterHeight, err
}
