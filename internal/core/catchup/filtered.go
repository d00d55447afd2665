package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	// From minAnyPeerAttemptCount on, one in anyPeerAttemptInterval bulk requests for a block may go to a subscriber.
	// After the promotion of a secondary node, the machine with an epoch's whole blocks has the index of one.
	minAnyPeerAttemptCount = 8
	anyPeerAttemptInterval = 2
	// Serving a filtered block reads all of it and sends the core, so it costs the core and 1/envelopeCostDivisor of the remainder.
	envelopeCostDivisor = 4
)

// getHolderEpoch returns the epoch whose holders have the blocks that this node needs next. While all nodes are
// holders, that is the latest one, which includes the members that were admitted since.
func (p *peerSelector) getHolderEpoch() *protocol.Epoch {
	if latest := p.network.GetPeerEpoch(); !latest.IsVersion4() {
		return latest
	}
	return p.network.GetCurrentEpoch()
}

// chooseAnyPeer returns a random other peer, whether or not it is connected.
func (p *peerSelector) chooseAnyPeer() protocol.MemberIndex {
	others := slices.DeleteFunc(slices.Clone(p.network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool { return peer == p.self })
	return others[p.random.IntN(len(others))]
}

// SetTransitTime postpones the requests by the time for which a subscriber's blocks may be on their way.
func (f *Fetcher) SetTransitTime(transitTime time.Duration) { f.transitTime = transitTime }

func (f *Fetcher) isSubscriber() bool { return f.Network.GetCurrentEpoch().IsSubscriber(f.Self) }

// getResponseSizeBytes returns the size of a block as this node receives it, without its member's envelopes if it is filtered.
func (f *Fetcher) getResponseSizeBytes(header *protocol.Header) int {
	if f.isSubscriber() {
		return header.GetCoreSizeBytes()
	}
	return int(header.BodySizeBytes)
}

// getCostBytes returns what the response with a block counts toward the limits of a Server.
func (m *BlockRequest) getCostBytes(header *protocol.Header) int {
	if m.IsFiltered {
		return header.GetCoreSizeBytes() + int(header.DetachedSizeBytes)/envelopeCostDivisor
	}
	return int(header.BodySizeBytes)
}

// FilteredBlockResponse responds to a BlockRequest with IsFiltered. The requester checks it, and passes it
// to its Fetcher as a BlockResponse, a CertifiedBlockResponse or a PartialBlockResponse.
type FilteredBlockResponse struct {
	protocol.FilteredBlock
	IsCertifiedAncestor bool
	// IsBulk is that of the request. It is not encoded.
	IsBulk bool
}

// GetType implements protocol.Message.
func (*FilteredBlockResponse) GetType() protocol.MessageType { return TypeFilteredBlockResponse }

// AppendTo implements protocol.Message.
func (m *FilteredBlockResponse) AppendTo(buffer []byte) []byte {
	return m.FilteredBlock.AppendTo(codec.AppendBool(buffer, m.IsCertifiedAncestor))
}

// OperationFinder is a Source that can have an envelope outside its block, as a subscriber does in its archive.
type OperationFinder interface {
	// FindOperation returns the final operation with key, or nil.
	FindOperation(key protocol.OperationKey) *protocol.Operation
}

// buildBlockResponse returns nil unless the source has every envelope that request asks for, or request is for old finalized blocks,
// whose envelopes may be lost. Release 0.4.0 takes a block without them as Unavailable.
func (s *Server) buildBlockResponse(request *BlockRequest, hash protocol.Hash) (protocol.Message, error) {
	if !request.IsFiltered {
		encoded, err := s.source.ReadEncodedBlock(hash)
		if encoded == nil {
			return nil, err
		}
		return &EncodedBlockResponse{Request: request, Encoded: encoded}, nil
	}
	block, err := s.source.ReadStoredBlock(hash)
	if finder, canFind := s.source.(OperationFinder); canFind && block != nil && request.IsBulk && !block.HasEnvelopesOf(request.Member) {
		block = cmp.Or(block.CopyWithEnvelopesOf(request.Member, finder.FindOperation), block)
	}
	if block == nil || (!block.HasEnvelopesOf(request.Member) && (!request.IsBulk || !request.IsCertifiedAncestor)) {
		return nil, err
	}
	filtered := protocol.FilteredBlock{Header: block.Header, Body: protocol.NewBlockFilter(block).AppendBody(nil, request.Member)}
	return &FilteredBlockResponse{filtered, request.IsCertifiedAncestor, request.IsBulk}, nil
}
