package snapshot

import (
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	formatVersion = 1
	// targetChunkSizeBytes and chunkKeyCount decide where chunks end, so they are part of the format.
	targetChunkSizeBytes = 1 << 20
	chunkKeyCount        = 1 << 16
)

// Descriptor identifies a snapshot. It is comparable, and equal on all honest nodes.
type Descriptor struct {
	Manifest   protocol.Hash // The SHA-256 of the manifest, which is stored as a chunk.
	Height     uint64
	Epoch      uint32 // The epoch of the next chain block.
	Checkpoint protocol.Checkpoint
}

func (d Descriptor) appendTo(buffer []byte) []byte {
	return d.Checkpoint.AppendTo(codec.AppendUint(codec.AppendUint(d.Manifest.AppendTo(buffer), d.Height), d.Epoch))
}

func readDescriptor(reader *codec.Reader) Descriptor {
	return Descriptor{protocol.ReadHash(reader), reader.ReadUint("height"), readEpochNumber(reader), protocol.ReadCheckpoint(reader)}
}

func readDescriptors(reader *codec.Reader) []Descriptor {
	return codec.ReadList(reader, "snapshot count", keptSnapshotCount, readDescriptor)
}

func readEpochNumber(reader *codec.Reader) uint32 {
	return uint32(reader.ReadBounded("epoch", math.MaxInt32))
}

// keyChunk lists the operation keys of consecutive positions. No chunk spans a snapshot point, so a
// snapshot shares all but its newest with the previous one.
type keyChunk struct {
	hash          protocol.Hash
	firstPosition uint64
	lastSlot      protocol.Slot
}

// manifest lists the chunks of a snapshot by their SHA-256.
type manifest struct {
	summary    []byte
	keys       []keyChunk      // The duplicate window.
	references []protocol.Hash // The chain blocks that a batch may cite, in ascending order.
	records    []protocol.Hash // The headers and GHOSTDAG data of the retained past.
	accounts   []protocol.Hash
	keyedState []protocol.Hash // The frames of ledger.Records. The encoding omits an empty list.
}

func (m *manifest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendBytes(codec.AppendUint(buffer, formatVersion), m.summary), m.keys, func(chunk keyChunk, buffer []byte) []byte {
		return codec.AppendUint(codec.AppendUint(chunk.hash.AppendTo(buffer), chunk.firstPosition), chunk.lastSlot)
	})
	for _, hashes := range [][]protocol.Hash{m.references, m.records, m.accounts} {
		buffer = codec.AppendList(buffer, hashes, protocol.Hash.AppendTo)
	}
	if len(m.keyedState) > 0 {
		buffer = codec.AppendList(buffer, m.keyedState, protocol.Hash.AppendTo)
	}
	return buffer
}

func readManifest(reader *codec.Reader) *manifest {
	if version := reader.ReadUint("format version"); version != formatVersion {
		reader.Fail("format version is %d, expected %d", version, formatVersion)
	}
	readHashes := func() []protocol.Hash { return codec.ReadList(reader, "chunk count", math.MaxInt, protocol.ReadHash) }
	content := &manifest{
		summary: reader.ReadBytes("summary size", math.MaxInt),
		keys: codec.ReadList(reader, "key chunk count", math.MaxInt, func(reader *codec.Reader) keyChunk {
			return keyChunk{protocol.ReadHash(reader), reader.ReadUint("first position"), protocol.ReadSlot(reader)}
		}),
		references: readHashes(), records: readHashes(), accounts: readHashes(),
	}
	if reader.HasMore() {
		content.keyedState = readHashes()
	}
	return content
}

// listChunks puts the key chunks first: they stay valid if a download has to switch to a later snapshot.
func (m *manifest) listChunks() (hashes []protocol.Hash) {
	for _, chunk := range m.keys {
		hashes = append(hashes, chunk.hash)
	}
	return slices.Concat(hashes, m.references, m.records, m.accounts, m.keyedState)
}

func appendKeys(buffer []byte, slot protocol.Slot, firstPosition uint64, keys []protocol.OperationKey) []byte {
	return codec.AppendList(codec.AppendUint(codec.AppendUint(buffer, slot), firstPosition), keys, func(key protocol.OperationKey, buffer []byte) []byte {
		return append(codec.AppendUint(buffer, key.Member), key.ID[:]...)
	})
}

func readKeys(reader *codec.Reader) statestore.ConsumedKeys {
	return statestore.ConsumedKeys{
		Slot: protocol.ReadSlot(reader), FirstPosition: reader.ReadUint("first position"),
		Keys: codec.ReadList(reader, "key count", chunkKeyCount, func(reader *codec.Reader) (key protocol.OperationKey) {
			key.Member = protocol.ReadMemberIndex(reader)
			reader.ReadInto(key.ID[:])
			return key
		}),
	}
}

func appendReference(buffer []byte, reference protocol.Reference) []byte {
	return reference.Block.AppendTo(codec.AppendUint(buffer, reference.Slot))
}

func readReference(reader *codec.Reader) protocol.Reference {
	return protocol.Reference{Slot: protocol.ReadSlot(reader), Block: protocol.ReadHash(reader)}
}

// dagRecord is a block without its body.
type dagRecord struct {
	header *protocol.Header
	record []byte
}

func (r dagRecord) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(r.header.AppendTo(buffer), r.record)
}

func readDAGRecord(reader *codec.Reader) dagRecord {
	return dagRecord{protocol.ReadHeader(reader), reader.ReadBytes("record size", math.MaxInt32)}
}
