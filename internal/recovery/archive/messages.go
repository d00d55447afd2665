package archive

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// The message types. Each request is followed by the type of its response, and each payload starts with the request's ID.
const (
	typeInventoryRequest = protocol.FirstArchiveMessageType + iota
	typeInventory
	typePageRequest
	typePage
	typeDescendantsRequest
	typeDescendants
)

// MessageTypes lists the types that the archive handles. Release 0.3.0 handles none.
var MessageTypes = []protocol.MessageType{typeInventoryRequest, typeInventory, typePageRequest, typePage, typeDescendantsRequest, typeDescendants}

const (
	// A page ends with the entry that brings it to basePageSizeBytes << its request's sizeShift.
	basePageSizeBytes = 256 << 10
	maxSizeShift      = 3
	maxPageEntryCount = 4096
	maxPageHashCount  = 3 * 64 // Per level, one subtree before the entries and two after them.
	// maxInventoryRangeCount covers a share of 400 members for 25 years at 100 billion entries. A node omits further ranges.
	maxInventoryRangeCount = 1 << 17
)

// body is a request or a response without its ID.
type body interface{ appendTo(buffer []byte) []byte }

// message implements protocol.Message.
type message struct {
	protocol.Unsigned
	messageType protocol.MessageType
	id          uint64
	body        body
}

func (m *message) GetType() protocol.MessageType { return m.messageType }

func (m *message) AppendTo(buffer []byte) []byte {
	return m.body.appendTo(codec.AppendUint(buffer, m.id))
}

func readMessage(messageType protocol.MessageType, reader *codec.Reader) *message {
	result := &message{messageType: messageType, id: reader.ReadUint("request ID")}
	switch messageType {
	case typeInventoryRequest:
		result.body = inventoryRequest{}
	case typeInventory:
		result.body = inventory{protocol.ReadHash(reader), reader.ReadBool("keeps all"), readRanges(reader, maxInventoryRangeCount)}
	case typePageRequest:
		request := pageRequest{ledgerSize: reader.ReadBounded("ledger size", protocol.MaxPosition)}
		request.End = reader.ReadBounded("end position", request.ledgerSize)
		request.First, request.isCore = reader.ReadBounded("first position", request.End), reader.ReadBool("is core")
		request.sizeShift = reader.ReadBounded("size shift", maxSizeShift)
		result.body = request
	case typePage:
		result.body = page{statestore.ProvenPage{
			Hashes:  codec.ReadList(reader, "hash count", maxPageHashCount, protocol.ReadHash),
			Entries: codec.ReadList(reader, "entry count", maxPageEntryCount, memberhistory.ReadEntry),
		}}
	case typeDescendantsRequest:
		level := reader.ReadBounded("level", 62)
		result.body = descendantsRequest{int(level), reader.ReadBounded("index", 1<<(62-level))}
	case typeDescendants:
		result.body = descendants(codec.ReadList(reader, "hash count", 1<<maxDescendantDepth, protocol.ReadHash))
	default:
		reader.Fail("unknown message type %d", messageType)
	}
	return result
}

type inventoryRequest struct{}

func (inventoryRequest) appendTo(buffer []byte) []byte { return buffer }

// inventory is a node's claim of the entries that it holds durably and whole.
type inventory struct {
	assignmentHash protocol.Hash
	keepsAll       bool
	held           Ranges
}

func (i inventory) appendTo(buffer []byte) []byte {
	return i.held.appendTo(codec.AppendBool(i.assignmentHash.AppendTo(buffer), i.keepsAll))
}

// pageRequest asks for the first entries of a range, proven in the ledger of ledgerSize entries.
type pageRequest struct {
	// Range, if it is empty, asks a party for its whole entry at First without a proof. Release 0.4.0 responds with an empty page.
	Range
	ledgerSize uint64
	// isCore asks for the entries without their detachable envelopes. Otherwise all must be whole.
	isCore    bool
	sizeShift uint64
}

func (r pageRequest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.ledgerSize), r.End), r.First)
	return codec.AppendUint(codec.AppendBool(buffer, r.isCore), r.sizeShift)
}

// page is empty if the node lacks the first entry or the proof.
type page struct{ statestore.ProvenPage }

func (p page) appendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendList(buffer, p.Hashes, protocol.Hash.AppendTo), p.Entries, memberhistory.AppendEntry)
}

// descendantsRequest asks for the result of upperTree.listDescendants.
type descendantsRequest struct {
	level int
	index uint64
}

func (r descendantsRequest) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, uint64(r.level)), r.index)
}

type descendants []protocol.Hash

func (d descendants) appendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, d, protocol.Hash.AppendTo)
}
