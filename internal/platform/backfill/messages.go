package backfill

import (
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/memberhistory"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types. Release 0.1.0 handles neither.
const (
	TypeRequest = protocol.FirstBackfillMessageType + iota
	TypeResponse
)

const (
	maxPageEntryCount = 4096
	maxPageHashCount  = 3 * 64 // Per level, one subtree before the entries and two after them.
)

// Request asks about the entries in [FirstPosition, EndPosition).
type Request struct {
	protocol.Unsigned
	ID                         uint64
	FirstPosition, EndPosition uint64
	// LedgerSize asks for the last of those entries, proven in the ledger of that size. Zero asks for the
	// hash of all their slots.
	LedgerSize uint64
}

// Response has the page or the slot hash of the Request with its ID, or neither if the node lacks the entries.
type Response struct {
	protocol.Unsigned
	ID       uint64
	SlotHash protocol.Hash
	Page     statestore.ProvenPage
}

// GetType implements protocol.Message.
func (*Request) GetType() protocol.MessageType { return TypeRequest }

// GetType implements protocol.Message.
func (*Response) GetType() protocol.MessageType { return TypeResponse }

// AppendTo implements protocol.Message.
func (m *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, m.ID), m.EndPosition)
	return codec.AppendUint(codec.AppendUint(buffer, m.EndPosition-m.FirstPosition), m.LedgerSize)
}

func readRequest(reader *codec.Reader) *Request {
	request := &Request{ID: reader.ReadUint("request ID"), EndPosition: reader.ReadUint("end position")}
	request.FirstPosition = request.EndPosition - reader.ReadBounded("entry count", min(maxPageEntryCount, request.EndPosition))
	request.LedgerSize = reader.ReadUint("ledger size")
	return request
}

// AppendTo implements protocol.Message.
func (m *Response) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(m.SlotHash.AppendTo(codec.AppendUint(buffer, m.ID)), m.Page.Hashes, protocol.Hash.AppendTo)
	return codec.AppendList(buffer, m.Page.Entries, memberhistory.AppendEntry)
}

func readResponse(reader *codec.Reader) *Response {
	return &Response{ID: reader.ReadUint("request ID"), SlotHash: protocol.ReadHash(reader), Page: statestore.ProvenPage{
		Hashes:  codec.ReadList(reader, "hash count", maxPageHashCount, protocol.ReadHash),
		Entries: codec.ReadList(reader, "entry count", maxPageEntryCount, memberhistory.ReadEntry),
	}}
}
