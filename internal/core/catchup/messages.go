// Package catchup obtains the blocks and certificates that broadcast did not deliver, from one
// missing parent to hours of finalized history, and responds to other nodes' requests for them.
//
// Headers come first: each is authenticated by the hash in a child or a certificate. Bodies then
// download from several peers in parallel, straight to the block store. The package is
// deterministic.
//
// Each fetch is charged to the peer whose block or nomination cites the missing block. A peer has a budget of imported
// equivocations, each block a window of concurrent searches for unknown parents, and each producer a download rate for old
// bodies. An honest producer must never cite more than these limits let the others fetch.
//
// For a recent block, a few members per region ask the nodes that produced, cited or voted for it, and the rest of the
// region asks those members, because one holder cannot serve hundreds of copies.
package catchup

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Limits of the messages.
const (
	maxRequestHashCount    = 64
	maxResponseHeaderCount = 512
	maxSegmentCount        = 8
	maxSegmentHeaderCount  = 1 << 15
)

const (
	typeBlockRequest = protocol.FirstFetchMessageType + iota
	typeBlockResponse
	typeCertifiedBlockResponse
	typeUnavailable
	typeHeaderRequest
	typeHeaderResponse
	typeAnchorRequest
	typeAnchorResponse
	typeHistoryRequest
	typeHistoryResponse
)

// The types of a BlockRequest with IsFiltered, and of its response. They are sent only in protocol version 4.
const (
	TypeFilteredBlockRequest = typeHistoryResponse + 1 + iota
	TypeFilteredBlockResponse
)

// BlockRequest asks for one response per block, or Unavailable.
type BlockRequest struct {
	protocol.Unsigned
	Hashes []protocol.Hash
	// IsCertifiedAncestor asks for CertifiedBlockResponse instead of BlockResponse.
	IsCertifiedAncestor bool
	// IsBulk marks old blocks, which the server sends at a lower priority and a limited rate.
	IsBulk bool
	// IsFiltered asks for FilteredBlockResponse, with the envelopes of Member.
	IsFiltered bool
	Member     protocol.MemberIndex
}

// BlockResponse carries a block whose signatures are verified. Broadcast delivers blocks as this type too.
type BlockResponse struct{ *protocol.Block }

// CertifiedBlockResponse carries a block without signature checks. It is accepted only for a hash in
// the past of a certified block, whose signatures a quorum has checked.
type CertifiedBlockResponse struct {
	protocol.Unsigned
	Block *protocol.Block
}

// EncodedBlockResponse is how a Server sends a stored block without decoding it. The receiver
// decodes it as a CertifiedBlockResponse or a BlockResponse.
type EncodedBlockResponse struct {
	protocol.Unsigned
	Request *BlockRequest
	Encoded []byte
}

// Unavailable lists requested hashes that the server lacks or has no capacity to send.
type Unavailable struct {
	protocol.Unsigned
	Hashes []protocol.Hash
}

// HeaderRequest asks for the headers of blocks and of their nearest ancestors.
type HeaderRequest struct {
	protocol.Unsigned
	Hashes []protocol.Hash
	// MinSlot ends the response, after its first header, at the first header below that slot.
	MinSlot protocol.Slot
}

// HeaderResponse lists headers, children before parents. Broadcast announces a block with it too.
type HeaderResponse struct{ Headers []*protocol.Header }

// AnchorRequest asks for the certificate behind a block's anchor.
type AnchorRequest struct {
	protocol.Unsigned
	View protocol.View
}

// AnchorResponse carries a notarization or finalization.
type AnchorResponse struct{ *protocol.Certificate }

// HistoryRequest asks for the finalized segments that follow the chain block in AfterSlot.
type HistoryRequest struct {
	protocol.Unsigned
	AfterSlot protocol.Slot
}

// Segment is a range of the final order that ends at a finalization.
type Segment struct {
	Certificate *protocol.Certificate
	Headers     []*protocol.Header // In execution order.
}

// HistoryResponse lists consecutive segments of one epoch. It is empty if the server has none.
type HistoryResponse struct{ Segments []Segment }

// GetType implements protocol.Message.
func (m *BlockRequest) GetType() protocol.MessageType {
	if m.IsFiltered {
		return TypeFilteredBlockRequest
	}
	return typeBlockRequest
}

// GetType implements protocol.Message.
func (*BlockResponse) GetType() protocol.MessageType { return typeBlockResponse }

// GetType implements protocol.Message.
func (*CertifiedBlockResponse) GetType() protocol.MessageType { return typeCertifiedBlockResponse }

// GetType implements protocol.Message.
func (m *EncodedBlockResponse) GetType() protocol.MessageType {
	if m.Request.IsCertifiedAncestor {
		return typeCertifiedBlockResponse
	}
	return typeBlockResponse
}

// GetType implements protocol.Message.
func (*Unavailable) GetType() protocol.MessageType { return typeUnavailable }

// GetType implements protocol.Message.
func (*HeaderRequest) GetType() protocol.MessageType { return typeHeaderRequest }

// GetType implements protocol.Message.
func (*HeaderResponse) GetType() protocol.MessageType { return typeHeaderResponse }

// GetType implements protocol.Message.
func (*AnchorRequest) GetType() protocol.MessageType { return typeAnchorRequest }

// GetType implements protocol.Message.
func (*AnchorResponse) GetType() protocol.MessageType { return typeAnchorResponse }

// GetType implements protocol.Message.
func (*HistoryRequest) GetType() protocol.MessageType { return typeHistoryRequest }

// GetType implements protocol.Message.
func (*HistoryResponse) GetType() protocol.MessageType { return typeHistoryResponse }

// AppendTo implements protocol.Message.
func (m *BlockRequest) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(appendHashes(buffer, m.Hashes), m.IsCertifiedAncestor), m.IsBulk)
	if m.IsFiltered {
		return codec.AppendUint(buffer, m.Member)
	}
	return buffer
}

// AppendTo implements protocol.Message.
func (m *CertifiedBlockResponse) AppendTo(buffer []byte) []byte { return m.Block.AppendTo(buffer) }

// AppendTo implements protocol.Message.
func (m *EncodedBlockResponse) AppendTo(buffer []byte) []byte { return append(buffer, m.Encoded...) }

// AppendTo implements protocol.Message.
func (m *Unavailable) AppendTo(buffer []byte) []byte { return appendHashes(buffer, m.Hashes) }

// AppendTo implements protocol.Message.
func (m *HeaderRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(appendHashes(buffer, m.Hashes), m.MinSlot)
}

// AppendTo implements protocol.Message.
func (m *HeaderResponse) AppendTo(buffer []byte) []byte { return appendHeaders(buffer, m.Headers) }

// AppendTo implements protocol.Message.
func (m *AnchorRequest) AppendTo(buffer []byte) []byte { return m.View.AppendTo(buffer) }

// AppendTo implements protocol.Message.
func (m *HistoryRequest) AppendTo(buffer []byte) []byte { return codec.AppendUint(buffer, m.AfterSlot) }

// AppendTo implements protocol.Message.
func (m *HistoryResponse) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, m.Segments, func(segment Segment, buffer []byte) []byte {
		return appendHeaders(segment.Certificate.AppendTo(buffer), segment.Headers)
	})
}

// CollectSignatures implements protocol.Signed.
func (m *HeaderResponse) CollectSignatures(checks *protocol.SignatureChecks) error {
	for _, header := range m.Headers {
		if err := header.CollectSignatures(checks); err != nil {
			return err
		}
	}
	return nil
}

// CollectSignatures implements protocol.Signed. The certificates authenticate the headers.
func (m *HistoryResponse) CollectSignatures(checks *protocol.SignatureChecks) error {
	for _, segment := range m.Segments {
		if err := segment.Certificate.CollectSignatures(checks); err != nil {
			return err
		}
	}
	return nil
}

// DecodeMessage decodes a message of this package's range.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(messageType, payload, readMessage)
}

func readMessage(messageType protocol.MessageType, reader *codec.Reader) protocol.Message {
	switch messageType {
	case typeBlockRequest, TypeFilteredBlockRequest:
		request := &BlockRequest{Hashes: readHashes(reader), IsCertifiedAncestor: reader.ReadBool("certified ancestor flag"), IsBulk: reader.ReadBool("bulk flag")}
		if messageType == TypeFilteredBlockRequest {
			request.IsFiltered, request.Member = true, protocol.ReadMemberIndex(reader)
		}
		return request
	case TypeFilteredBlockResponse:
		return &FilteredBlockResponse{IsCertifiedAncestor: reader.ReadBool("certified ancestor flag"), FilteredBlock: protocol.ReadUndecodedBlock(reader)}
	case typeBlockResponse:
		return &BlockResponse{protocol.ReadBlock(reader)}
	case typeCertifiedBlockResponse:
		return &CertifiedBlockResponse{Block: protocol.ReadBlock(reader)}
	case typeUnavailable:
		return &Unavailable{Hashes: readHashes(reader)}
	case typeHeaderRequest:
		return &HeaderRequest{Hashes: readHashes(reader), MinSlot: protocol.ReadSlot(reader)}
	case typeHeaderResponse:
		return &HeaderResponse{codec.ReadList(reader, "header count", maxResponseHeaderCount, protocol.ReadHeader)}
	case typeAnchorRequest:
		return &AnchorRequest{View: protocol.ReadView(reader)}
	case typeAnchorResponse:
		return &AnchorResponse{protocol.ReadCertificate(reader)}
	case typeHistoryRequest:
		return &HistoryRequest{AfterSlot: protocol.ReadSlot(reader)}
	case typeHistoryResponse:
		return &HistoryResponse{codec.ReadList(reader, "segment count", maxSegmentCount, readSegment)}
	}
	reader.Fail("undefined message type")
	return nil
}

func readSegment(reader *codec.Reader) Segment {
	return Segment{protocol.ReadCertificate(reader), codec.ReadList(reader, "header count", maxSegmentHeaderCount, protocol.ReadHeader)}
}

func appendHashes(buffer []byte, hashes []protocol.Hash) []byte {
	return codec.AppendList(buffer, hashes, protocol.Hash.AppendTo)
}

func readHashes(reader *codec.Reader) []protocol.Hash {
	return codec.ReadList(reader, "hash count", maxRequestHashCount, protocol.ReadHash)
}

func appendHeaders(buffer []byte, headers []*protocol.Header) []byte {
	return codec.AppendList(buffer, headers, (*protocol.Header).AppendTo)
}
