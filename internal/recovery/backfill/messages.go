package backfill

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// The message types. Release 0.1.0 handles none, and 0.2.0 the first two.
const (
	TypeRequest = protocol.FirstBackfillMessageType + iota
	TypeResponse
	// TypeCertificateRequest is a Request for the finalizations around its entries.
	TypeCertificateRequest
)

const (
	maxPageEntryCount = 4096
	maxPageHashCount  = 3 * 64 // Per level, one subtree before the entries and two after them.
	// maxCertificateCount keeps a response below maxPageSizeBytes with 400 signers. The server may exceed it by one.
	maxCertificateCount = 100
)

// Request asks about the entries in [FirstPosition, EndPosition).
type Request struct {
	protocol.Unsigned
	ID                         uint64
	FirstPosition, EndPosition uint64
	// LedgerSize asks for the last of those entries, proven in the ledger of that size. Zero asks for the
	// hash of all their slots.
	LedgerSize uint64
	// isForCertificates selects TypeCertificateRequest.
	isForCertificates bool
}

// Response has the page or the slot hash of the Request with its ID, or neither if the node lacks the entries.
type Response struct {
	protocol.Unsigned
	ID       uint64
	SlotHash protocol.Hash
	Page     statestore.ProvenPage
	// Certificates responds to TypeCertificateRequest. The encoding omits an empty list.
	Certificates []*protocol.Certificate
}

// GetType implements protocol.Message.
func (m *Request) GetType() protocol.MessageType {
	if m.isForCertificates {
		return TypeCertificateRequest
	}
	return TypeRequest
}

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
	if buffer = codec.AppendList(buffer, m.Page.Entries, memberhistory.AppendEntry); len(m.Certificates) == 0 {
		return buffer
	}
	return codec.AppendList(buffer, m.Certificates, (*protocol.Certificate).AppendTo)
}

func readResponse(reader *codec.Reader) *Response {
	response := &Response{ID: reader.ReadUint("request ID"), SlotHash: protocol.ReadHash(reader), Page: statestore.ProvenPage{
		Hashes:  codec.ReadList(reader, "hash count", maxPageHashCount, protocol.ReadHash),
		Entries: codec.ReadList(reader, "entry count", maxPageEntryCount, memberhistory.ReadEntry),
	}}
	if reader.HasMore() {
		response.Certificates = codec.ReadList(reader, "certificate count", maxCertificateCount+1, protocol.ReadCertificate)
	}
	return response
}
