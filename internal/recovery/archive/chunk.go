package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// A chunk is an immutable file with consecutive whole entries of one segment. Its first frame is the index. Each
// further frame has the entries up to the next multiple of frameEntryCount.
const (
	chunkFormatVersion = 1
	frameEntryCount    = 1 << ledger.StoredMerkleLevel
	// A chunk is built in memory. It ends at a multiple of chunkEntryCount, or once it has maxChunkSizeBytes.
	chunkEntryCount   = 1 << 15
	maxChunkSizeBytes = 32 << 20
)

type chunkIndex struct {
	genesisHash protocol.Hash
	Range
	// frontier has the roots of the subtrees before First.
	frontier []protocol.Hash
	// nodes has the Merkle nodes from ledger.StoredMerkleLevel up that end in the chunk, in the order of their completion.
	nodes []protocol.Hash
	// frameEnds has the offset after each frame of entries, relative to the first.
	frameEnds []uint64
	// memberOffsets has for each party the encoded distances between the positions of its entries, starting at First.
	memberOffsets map[protocol.MemberIndex][]byte
}

func (c *chunkIndex) appendTo(buffer []byte) []byte {
	buffer = c.genesisHash.AppendTo(codec.AppendUint(buffer, uint64(chunkFormatVersion)))
	buffer = codec.AppendUint(codec.AppendUint(buffer, c.First), c.End)
	buffer = codec.AppendList(codec.AppendList(buffer, c.frontier, protocol.Hash.AppendTo), c.nodes, protocol.Hash.AppendTo)
	buffer = codec.AppendList(buffer, c.frameEnds, func(offset uint64, buffer []byte) []byte { return codec.AppendUint(buffer, offset) })
	return codec.AppendList(buffer, slices.Sorted(maps.Keys(c.memberOffsets)), func(member protocol.MemberIndex, buffer []byte) []byte {
		return codec.AppendBytes(codec.AppendUint(buffer, member), c.memberOffsets[member])
	})
}

func readChunkIndex(reader *codec.Reader) chunkIndex {
	if version := reader.ReadUint("chunk format version"); version != chunkFormatVersion {
		reader.Fail("the chunk format version is %d, expected %d", version, chunkFormatVersion)
	}
	index := chunkIndex{
		genesisHash: protocol.ReadHash(reader), Range: Range{reader.ReadUint("first position"), reader.ReadUint("end position")},
		frontier: codec.ReadList(reader, "frontier size", 64, protocol.ReadHash), nodes: codec.ReadList(reader, "node count", chunkEntryCount, protocol.ReadHash),
		frameEnds:     codec.ReadList(reader, "frame count", chunkEntryCount, func(reader *codec.Reader) uint64 { return reader.ReadUint("frame end") }),
		memberOffsets: map[protocol.MemberIndex][]byte{},
	}
	for range reader.ReadCount("member count", 2*chunkEntryCount) {
		member := protocol.MemberIndex(reader.ReadBounded("member", math.MaxUint16))
		index.memberOffsets[member] = reader.ReadBytes("member offsets", math.MaxInt)
	}
	return index
}

// findStoredNode returns a node that is on the frontier or in nodes.
func (c *chunkIndex) findStoredNode(level int, index uint64) (_ protocol.Hash, isFound bool) {
	if end := (index + 1) << level; end > c.First && end <= c.End && level >= ledger.StoredMerkleLevel {
		return c.nodes[tlog.StoredHashIndex(level-ledger.StoredMerkleLevel, int64(index))-tlog.StoredHashCount(int64(c.First/frameEntryCount))], true
	} else if c.First>>level == index+1 && index%2 == 0 {
		return c.frontier[bits.OnesCount64(index)], true
	}
	return protocol.Hash{}, false
}

// listPositions returns the positions of the entries of member in ascending order.
func (c *chunkIndex) listPositions(member protocol.MemberIndex) (positions []uint64) {
	position := c.First
	for reader := codec.NewReader(c.memberOffsets[member]); reader.HasMore(); {
		position += reader.ReadUint("member offset")
		positions = append(positions, position)
	}
	return positions
}

// logBuilder extends a Merkle log.
type logBuilder struct{ frontier []protocol.Hash }

// appendNode appends node, which starts where the log ends, and calls visit, unless nil, with each ancestor that it completes.
func (b *logBuilder) appendNode(node ledger.MerkleNode, visit func(ledger.MerkleNode)) {
	for node.Index%2 == 1 {
		last := len(b.frontier) - 1
		node, b.frontier = ledger.MerkleNode{Level: node.Level + 1, Index: node.Index / 2, Hash: ledger.HashChildren(b.frontier[last], node.Hash)}, b.frontier[:last]
		if visit != nil {
			visit(node)
		}
	}
	b.frontier = append(b.frontier, node.Hash)
}

// verifyPage checks that page has consecutive entries from first on, which give root in the ledger of ledgerSize entries.
func verifyPage(page statestore.ProvenPage, format protocol.LogFormat, first, ledgerSize uint64, root protocol.Hash) error {
	end := first + uint64(len(page.Entries))
	beforeCount, after := bits.OnesCount64(first), statestore.ListSubtrees(end, ledgerSize)
	if end == first || end > ledgerSize || len(page.Hashes) != beforeCount+len(after) {
		return fmt.Errorf("%w: it has %d entries and %d hashes from position %d in ledger size %d", statestore.ErrInvalidPage, len(page.Entries), len(page.Hashes), first, ledgerSize)
	}
	log := logBuilder{slices.Clone(page.Hashes[:beforeCount])}
	for index, entry := range page.Entries {
		if expected := first + uint64(index); entry.Position != expected {
			return fmt.Errorf("%w: entry %d has position %d, expected %d", statestore.ErrInvalidPage, index, entry.Position, expected)
		}
		log.appendNode(ledger.MerkleNode{Index: entry.Position, Hash: entry.ComputeLeafHash(format)}, nil)
	}
	for index, node := range after {
		node.Hash = page.Hashes[beforeCount+index]
		log.appendNode(node, nil)
	}
	if actual := ledger.ComputeLogRoot(log.frontier); actual != root {
		return fmt.Errorf("%w: it gives the log root %s at ledger size %d, expected %s", statestore.ErrInvalidPage, actual, ledgerSize, root)
	}
	return nil
}

// chunkWriter builds one chunk in memory.
type chunkWriter struct {
	chunkIndex
	format        protocol.LogFormat
	log           logBuilder
	frames        bytes.Buffer
	openFrame     []byte
	lastPositions map[protocol.MemberIndex]uint64 // Relative to First.
}

func newChunkWriter(genesisHash protocol.Hash, format protocol.LogFormat, first uint64, frontier []protocol.Hash) *chunkWriter {
	return &chunkWriter{
		chunkIndex: chunkIndex{genesisHash: genesisHash, Range: Range{first, first}, frontier: frontier, memberOffsets: map[protocol.MemberIndex][]byte{}},
		format:     format, log: logBuilder{slices.Clone(frontier)}, lastPositions: map[protocol.MemberIndex]uint64{},
	}
}

func (w *chunkWriter) isFull() bool { return w.frames.Len() >= maxChunkSizeBytes }

// addEntries appends entries, which are whole and start at End.
func (w *chunkWriter) addEntries(entries []ledger.Entry) {
	addNode := func(node ledger.MerkleNode) {
		if node.Level >= ledger.StoredMerkleLevel {
			w.nodes = append(w.nodes, node.Hash)
		}
	}
	for _, entry := range entries {
		w.log.appendNode(ledger.MerkleNode{Index: entry.Position, Hash: entry.ComputeLeafHash(w.format)}, addNode)
		first, second := ledger.GetParties(entry.Operation)
		if w.addParty(first); second != first {
			w.addParty(second)
		}
		w.openFrame = memberhistory.AppendEntry(entry, w.openFrame)
		if w.End++; w.End%frameEntryCount == 0 {
			w.closeFrame()
		}
	}
}

func (w *chunkWriter) addParty(member protocol.MemberIndex) {
	offset := w.End - w.First
	w.memberOffsets[member], w.lastPositions[member] = codec.AppendUint(w.memberOffsets[member], offset-w.lastPositions[member]), offset
}

func (w *chunkWriter) closeFrame() {
	if len(w.openFrame) > 0 {
		_ = durablefile.WriteFrame(&w.frames, w.openFrame) // A bytes.Buffer returns no error.
		w.frameEnds, w.openFrame = append(w.frameEnds, uint64(w.frames.Len())), w.openFrame[:0]
	}
}

func (w *chunkWriter) writeFile(fs vfs.FS, path string) error {
	return durablefile.ReplaceInBackground(context.Background(), fs, path, w.writeContent)
}

func (w *chunkWriter) writeContent(file io.Writer) error {
	w.closeFrame()
	if err := durablefile.WriteFrame(file, w.appendTo(nil)); err != nil {
		return err
	}
	_, err := file.Write(w.frames.Bytes())
	return err
}

// chunk reads one file. It holds no descriptor.
type chunk struct {
	chunkIndex
	fs           vfs.FS
	path         string
	framesOffset int64
	// lastFrame serves the leaves of one proof.
	lastFrame atomic.Pointer[[]ledger.Entry]
}

func openChunk(fs vfs.FS, path string, genesisHash protocol.Hash, expected Range) (*chunk, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	input := io.NewSectionReader(file, 0, math.MaxInt64)
	payload, err := durablefile.ReadFrame(input, nil)
	if err != nil {
		return nil, err
	}
	opened := &chunk{fs: fs, path: path}
	if opened.chunkIndex, err = codec.Decode(payload, readChunkIndex); err != nil {
		return nil, fmt.Errorf("%w: %w", durablefile.ErrCorrupt, err)
	}
	if opened.genesisHash != genesisHash || opened.Range != expected {
		return nil, fmt.Errorf("%w: the chunk has the range %v of genesis %s, expected %v of %s", durablefile.ErrCorrupt, opened.Range, opened.genesisHash, expected, genesisHash)
	}
	opened.framesOffset, err = input.Seek(0, io.SeekCurrent)
	return opened, err
}

// readEntries returns the entries from first on, up to end or about maxReadSizeBytes. The caller must not modify them.
func (c *chunk) readEntries(first, end uint64) ([]ledger.Entry, error) {
	const maxReadSizeBytes = 128 << 10
	end = min(end, c.End)
	entries := c.lastFrame.Load()
	if entries == nil || first < (*entries)[0].Position || end > (*entries)[0].Position+uint64(len(*entries)) {
		frameNumber, offset := first/frameEntryCount-c.First/frameEntryCount, uint64(0)
		if frameNumber > 0 {
			offset = c.frameEnds[frameNumber-1]
		}
		frameEnds := c.frameEnds[frameNumber : (end-1)/frameEntryCount-c.First/frameEntryCount+1]
		lastIndex, _ := slices.BinarySearch(frameEnds, offset+maxReadSizeBytes)
		decoded, err := c.readFrames(offset, frameEnds[min(lastIndex, len(frameEnds)-1)])
		if err != nil {
			return nil, err
		}
		if expected := max(c.First, first-first%frameEntryCount); len(decoded) == 0 || decoded[0].Position != expected {
			return nil, fmt.Errorf("%w: the frame at offset %d does not start with position %d", durablefile.ErrCorrupt, offset, expected)
		}
		if entries = &decoded; len(decoded) <= frameEntryCount {
			c.lastFrame.Store(entries)
		}
	}
	start := (*entries)[0].Position
	return slices.Clone((*entries)[first-start : min(end-start, uint64(len(*entries)))]), nil
}

func (c *chunk) readFrames(offset, endOffset uint64) (entries []ledger.Entry, _ error) {
	file, err := c.fs.Open(c.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded := make([]byte, endOffset-offset)
	if _, err := file.ReadAt(encoded, c.framesOffset+int64(offset)); err != nil {
		return nil, durablefile.ClassifyReadError(err)
	}
	for input := bytes.NewReader(encoded); input.Len() > 0; {
		payload, err := durablefile.ReadFrame(input, nil)
		if err != nil {
			return nil, err
		}
		reader := codec.NewReader(payload)
		for reader.HasMore() {
			entries = append(entries, memberhistory.ReadEntry(reader))
		}
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("%w: %w", durablefile.ErrCorrupt, err)
		}
	}
	return entries, nil
}
