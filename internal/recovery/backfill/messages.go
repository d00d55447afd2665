package backfill

import (
	"cmp"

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
	// TypeMemberRequest is a Request for only the entries of the sender's member. It needs protocol version 4.
	TypeMemberRequest
	// TypeMemberResponse is a Response with a NextPosition.
	TypeMemberResponse
)

const (
	maxPageEntryCount = 4096
	maxPageHashCount  = 3 * 64 // Per level, one subtree before the entries and two after them.
	// maxCertificateCount keeps a response below maxPageSizeBytes with 400 signers. The server may exceed it by one.
	maxCertificateCount = 100

	// maxMemberRangeSize bounds the entries that a source without an index scans for one request.
	maxMemberRangeSize = 1 << 18
	// A member's page has at most maxPageEntryCount entries, and ends once they have fullMemberPageSizeBytes.
	fullMemberPageSizeBytes = 1 << 20
	// maxMemberPageHashCount is above the 6 hashes per entry that a full page needs in maxMemberRangeSize positions.
	maxMemberPageHashCount = 8 * maxPageEntryCount
)

// Request asks about the entries in [FirstPosition, EndPosition).
type Request struct {
	protocol.Unsigned
	ID                         uint64
	FirstPosition, EndPosition uint64
	// LedgerSize asks for the last of those entries, proven in the ledger of that size. Zero asks for the
	// hash of all their slots, or in a TypeMemberRequest for proofs in a stored checkpoint, which release 0.4.0 refuses.
	LedgerSize uint64
	// KnownCount, in a TypeMemberRequest, is the number of entries in the range that the sender has already.
	KnownCount  uint64
	messageType protocol.MessageType // Zero selects TypeRequest.
}

// Response has the page or the slot hash of the Request with its ID, or neither if the node lacks the entries.
type Response struct {
	protocol.Unsigned
	ID       uint64
	SlotHash protocol.Hash
	Page     statestore.ProvenPage
	// Certificates responds to TypeCertificateRequest, or has the stored checkpoint of a member's page. The encoding omits an empty list.
	Certificates []*protocol.Certificate
	// NextPosition responds to TypeMemberRequest. Page is then a statestore.MemberPage of the positions before it. It is empty
	// if the node has no more than KnownCount entries. IsPartial is set if the node may lack one.
	NextPosition uint64
	IsPartial    bool
}

// GetType implements protocol.Message.
func (m *Request) GetType() protocol.MessageType { return cmp.Or(m.messageType, TypeRequest) }

// GetType implements protocol.Message.
func (m *Response) GetType() protocol.MessageType {
	if m.NextPosition != 0 {
		return TypeMemberResponse
	}
	return TypeResponse
}

// AppendTo implements protocol.Message.
func (m *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, m.ID), m.EndPosition)
	if buffer = codec.AppendUint(codec.AppendUint(buffer, m.EndPosition-m.FirstPosition), m.LedgerSize); m.messageType != TypeMemberRequest {
		return buffer
	}
	return codec.AppendUint(buffer, m.KnownCount)
}

func readRequest(reader *codec.Reader, messageType protocol.MessageType) *Request {
	request := &Request{messageType: messageType, ID: reader.ReadUint("request ID"), EndPosition: reader.ReadUint("end position")}
	maxRangeSize := uint64(maxPageEntryCount)
	if messageType == TypeMemberRequest {
		maxRangeSize = maxMemberRangeSize
	}
	request.FirstPosition = request.EndPosition - reader.ReadBounded("entry count", min(maxRangeSize, request.EndPosition))
	if request.LedgerSize = reader.ReadUint("ledger size"); messageType == TypeMemberRequest {
		request.KnownCount = reader.ReadUint("known count")
	}
	return request
}

// AppendTo implements protocol.Message.
func (m *Response) AppendTo(buffer []byte) []byte {
	if buffer = codec.AppendUint(buffer, m.ID); m.NextPosition != 0 {
		buffer = codec.AppendBool(codec.AppendUint(buffer, m.NextPosition), m.IsPartial)
	} else {
		buffer = m.SlotHash.AppendTo(buffer)
	}
	buffer = codec.AppendList(buffer, m.Page.Hashes, protocol.Hash.AppendTo)
	if buffer = codec.AppendList(buffer, m.Page.Entries, memberhistory.AppendEntry); len(m.Certificates) == 0 {
		return buffer
	}
	return codec.AppendList(buffer, m.Certificates, (*protocol.Certificate).AppendTo)
}

func readPage(reader *codec.Reader, maxHashCount int) statestore.ProvenPage {
	return statestore.ProvenPage{
		Hashes:  codec.ReadList(reader, "hash count", maxHashCount, protocol.ReadHash),
		Entries: codec.ReadList(reader, "entry count", maxPageEntryCount, memberhistory.ReadEntry),
	}
}

func readMemberResponse(reader *codec.Reader) *Response {
	response := &Response{
		ID: reader.ReadUint("request ID"), NextPosition: reader.ReadUint("next position"), IsPartial: reader.ReadBool("is partial"),
		Page: readPage(reader, maxMemberPageHashCount),
	}
	if reader.HasMore() {
		response.Certificates = codec.ReadList(reader, "certificate count", 1, protocol.ReadCertificate)
	}
	return response
}

func readResponse(reader *codec.Reader) *Response {
	response := &Response{ID: reader.ReadUint("request ID"), SlotHash: protocol.ReadHash(reader), Page: readPage(reader, maxPageHashCount)}
	if reader.HasMore() {
		response.Certificates = codec.ReadList(reader, "certificate count", maxCertificateCount+1, protocol.ReadCertificate)
	}
	return response
}
