package catchup

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits on serving, so that it never takes the CPU and bandwidth that votes need.
const (
	bulkBytesPerSecond        = 32 << 20 // For all peers together.
	recentBytesPerSecond      = 24 << 20 // For all peers together.
	headersPerSecond          = 16 << 10 // For all peers together.
	peerRecentBytesPerSecond  = 3 << 20
	peerLookupsPerSecond      = 4096 // Disk look-ups that one peer may cause.
	targetSegmentSizeBytes    = 8 << 20
	targetSegmentHeaderCount  = 512
	minResponseCostBytes      = 16 << 10
	allPeers                  = protocol.MemberIndex(protocol.MaxMemberCount) // The key of a shared bucket.
	servingBurst              = time.Second
	chainSearchCostLookups    = 64
	maxHistoryResponseHeaders = 2048
	// At halfRateQueueDelay, a node serves certified blocks in bulk at half the rate, and at twice that delay at a third.
	// A quorum holds those blocks, so the requests move to peers with spare CPU time.
	halfRateQueueDelay = 20 * time.Millisecond
)

// ChainLink describes one block of the final selected chain.
type ChainLink struct {
	Slot        protocol.Slot
	Blocks      []protocol.Hash       // Its mergeset in execution order, then itself.
	Certificate *protocol.Certificate // Its finalization, if it was finalized directly.
}

// Source is the stored data that a Server sends. An absent item is nil without an error.
type Source interface {
	ReadHeader(protocol.Hash) (*protocol.Header, error)
	// ReadEncodedBlock returns the block as Block.AppendTo encodes it. A filtered block is absent.
	ReadEncodedBlock(protocol.Hash) ([]byte, error)
	// ReadStoredBlock returns a whole or a filtered block.
	ReadStoredBlock(protocol.Hash) (*protocol.Block, error)
	ReadCertificate(protocol.View) (*protocol.Certificate, error)
	// GetChainRange returns the lowest and highest heights that ReadChainLink accepts.
	GetChainRange() (firstHeight, lastHeight uint64)
	ReadChainLink(height uint64) (ChainLink, error)
}

// ServingConditions say how much a node can spare for its peers.
type ServingConditions struct {
	// QueueDelay is how long messages wait for the node.
	QueueDelay time.Duration
	// HasRole is set for a signer or producer. Finality waits for it, so it serves at most half of the bulk rate.
	HasRole bool
	Uplink  protocol.Uplink
}

// Server responds to requests from a Source within rate limits. It is not safe for concurrent use.
type Server struct {
	source                          Source
	peerBytes, lookups              memberBudget
	bulkBytes, recentBytes, headers fairBudget
	uplink                          uplinkBudget
	// finalSlot is that of the chain link at finalHeight.
	finalHeight uint64
	finalSlot   protocol.Slot
	// Conditions are updated by the caller.
	Conditions ServingConditions
	// RefusedCount counts the requests and blocks that a rate limit refused.
	RefusedCount uint64
}

// NewServer returns a server of source.
func NewServer(source Source) *Server {
	return &Server{
		source:      source,
		uplink:      newUplinkBudget(),
		bulkBytes:   newFairBudget(bulkBytesPerSecond, bulkBytesPerSecond/4),
		recentBytes: newFairBudget(recentBytesPerSecond, recentBytesPerSecond/2),
		headers:     newFairBudget(headersPerSecond, headersPerSecond/2),
		peerBytes:   newMemberBudget(peerRecentBytesPerSecond, servingBurst),
		lookups:     newMemberBudget(peerLookupsPerSecond, servingBurst),
	}
}

// IsRequest reports whether a message is for a Server instead of a Fetcher.
func IsRequest(messageType protocol.MessageType) bool {
	return messageType == typeBlockRequest || messageType == TypeFilteredBlockRequest ||
		messageType == typeHeaderRequest || messageType == typeAnchorRequest || messageType == typeHistoryRequest
}

// HandleRequest returns the responses to request. An error is a local storage error.
func (s *Server) HandleRequest(now time.Time, from protocol.MemberIndex, request protocol.Message) ([]protocol.Message, error) {
	readsHeaders := request.GetType() == typeHeaderRequest || request.GetType() == typeHistoryRequest
	if !s.lookups.trySpend(now, from, 16) || (readsHeaders && !s.headers.trySpend(now, from, 1)) {
		s.RefusedCount++
		return nil, nil
	}
	switch request := request.(type) {
	case *BlockRequest:
		return s.serveBlocks(now, from, request)
	case *HeaderRequest:
		response, err := s.serveHeaders(request.Hashes, request.MinSlot)
		if len(response.Headers) == 0 {
			return []protocol.Message{&Unavailable{Hashes: request.Hashes}}, err
		}
		s.lookups.forceSpend(now, from, len(response.Headers))
		s.headers.addCost(now, from, len(response.Headers))
		return []protocol.Message{response}, err
	case *AnchorRequest:
		certificate, err := s.source.ReadCertificate(request.View)
		if certificate == nil {
			return nil, err
		}
		return []protocol.Message{&AnchorResponse{certificate}}, nil
	case *HistoryRequest:
		response, headerCount, err := s.serveHistory(request.AfterSlot)
		s.lookups.forceSpend(now, from, chainSearchCostLookups+2*headerCount)
		s.headers.addCost(now, from, headerCount)
		return []protocol.Message{response}, err
	}
	return nil, nil
}

func (s *Server) serveBlocks(now time.Time, from protocol.MemberIndex, request *BlockRequest) ([]protocol.Message, error) {
	var responses []protocol.Message
	var unavailable []protocol.Hash
	s.lookups.forceSpend(now, from, len(request.Hashes))
	if err := s.updateFinalSlot(); err != nil {
		return nil, err
	}
	for _, hash := range request.Hashes {
		if s.uplink.isInTransit(now, from, hash) {
			continue
		}
		header, err := s.source.ReadHeader(hash)
		if err != nil {
			return nil, err
		}
		var response protocol.Message
		if header != nil && s.trySpendOnBlock(now, from, request, header) {
			if response, err = s.buildBlockResponse(request, hash); err != nil {
				return nil, err
			}
		}
		if response == nil {
			unavailable = append(unavailable, hash)
		} else {
			s.uplink.recordResponse(now, from, hash, request.getCostBytes(header), s.Conditions.Uplink)
			responses = append(responses, response)
		}
	}
	if len(unavailable) > 0 {
		responses = append(responses, &Unavailable{Hashes: unavailable})
	}
	return responses, nil
}

func (s *Server) updateFinalSlot() error {
	firstHeight, lastHeight := s.source.GetChainRange()
	if lastHeight < firstHeight || lastHeight == s.finalHeight {
		return nil
	}
	link, err := s.source.ReadChainLink(lastHeight)
	s.finalHeight, s.finalSlot = lastHeight, link.Slot
	return err
}

// trySpendOnBlock charges the bulk budget for a block that finality has passed, whatever the request claims.
func (s *Server) trySpendOnBlock(now time.Time, from protocol.MemberIndex, request *BlockRequest, header *protocol.Header) bool {
	sizeBytes := max(request.getCostBytes(header), minResponseCostBytes)
	if !request.IsBulk && header.Slot > s.finalSlot {
		return s.trySpendBytes(now, from, false, sizeBytes, 0)
	}
	extraBytes := 0
	if request.IsCertifiedAncestor {
		// The cap keeps one block that is served after a pause from blocking the next ones for minutes.
		extraBytes = min(sizeBytes*int(s.Conditions.QueueDelay.Milliseconds())/int(halfRateQueueDelay.Milliseconds()), bulkBytesPerSecond)
	}
	if s.Conditions.HasRole {
		extraBytes = max(extraBytes, sizeBytes)
	}
	return s.trySpendBytes(now, from, true, sizeBytes, extraBytes)
}

// trySpendBytes charges extraBytes, which take no time on the uplink, only to the bulk rate.
func (s *Server) trySpendBytes(now time.Time, from protocol.MemberIndex, isBulk bool, sizeBytes, extraBytes int) bool {
	var isAllowed bool
	if isBulk {
		isAllowed = s.bulkBytes.trySpend(now, from, sizeBytes+extraBytes)
	} else {
		isAllowed = s.peerBytes.trySpend(now, from, sizeBytes) && s.recentBytes.trySpend(now, from, sizeBytes)
	}
	if isAllowed = isAllowed && s.uplink.trySpend(now, from, isBulk, sizeBytes, s.Conditions.Uplink); !isAllowed {
		s.RefusedCount++
	}
	return isAllowed
}

// serveHeaders walks from hashes toward genesis, highest slot first.
func (s *Server) serveHeaders(hashes []protocol.Hash, minSlot protocol.Slot) (*HeaderResponse, error) {
	response := &HeaderResponse{}
	isVisited := map[protocol.Hash]bool{}
	var frontier []*protocol.Header // In ascending slot order.
	for {
		for _, hash := range hashes {
			if isVisited[hash] {
				continue
			}
			isVisited[hash] = true
			header, err := s.source.ReadHeader(hash)
			if err != nil {
				return response, err
			}
			if header != nil {
				index, _ := slices.BinarySearchFunc(frontier, header, func(a, b *protocol.Header) int { return cmp.Compare(a.Slot, b.Slot) })
				frontier = slices.Insert(frontier, index, header)
			}
		}
		if len(frontier) == 0 || len(response.Headers) == maxResponseHeaderCount {
			return response, nil
		}
		header := frontier[len(frontier)-1]
		if header.Slot < minSlot && len(response.Headers) > 0 {
			return response, nil
		}
		frontier, hashes = frontier[:len(frontier)-1], header.Parents
		response.Headers = append(response.Headers, header)
	}
}

// serveHistory cuts the chain after afterSlot into segments at the first finalization past the target size.
func (s *Server) serveHistory(afterSlot protocol.Slot) (response *HistoryResponse, headerCount int, err error) {
	response = &HistoryResponse{}
	height, lastHeight, err := s.findHeightAfter(afterSlot)
	var segment Segment
	for sizeBytes := 0; err == nil && height <= lastHeight; height++ {
		link, err := s.source.ReadChainLink(height)
		if err != nil {
			return response, headerCount, err
		}
		for _, hash := range link.Blocks {
			header, err := s.source.ReadHeader(hash)
			if header == nil {
				return response, headerCount, err
			}
			segment.Headers = append(segment.Headers, header)
			sizeBytes += int(header.BodySizeBytes)
			headerCount++
		}
		if segment.Certificate = link.Certificate; segment.Certificate == nil {
			continue
		}
		isLast := height == lastHeight || segment.Certificate.Checkpoint.EndsEpoch()
		if isLast || sizeBytes >= targetSegmentSizeBytes || len(segment.Headers) >= targetSegmentHeaderCount {
			response.Segments = append(response.Segments, segment)
			segment, sizeBytes = Segment{}, 0
			if isLast || len(response.Segments) == maxSegmentCount || headerCount >= maxHistoryResponseHeaders {
				break
			}
		}
	}
	return response, headerCount, err
}

// findHeightAfter returns the lowest height whose slot exceeds slot, and the highest height.
func (s *Server) findHeightAfter(slot protocol.Slot) (height, lastHeight uint64, err error) {
	firstHeight, lastHeight := s.source.GetChainRange()
	isAfter := func(height uint64) bool {
		link, readErr := s.source.ReadChainLink(height)
		err = cmp.Or(err, readErr)
		return link.Slot > slot
	}
	// During a stall every node polls for history that nobody has, so that case reads one link.
	if lastHeight < firstHeight || !isAfter(lastHeight) {
		return lastHeight + 1, lastHeight, err
	}
	offset := sort.Search(int(lastHeight-firstHeight), func(offset int) bool { return isAfter(firstHeight + uint64(offset)) })
	return firstHeight + uint64(offset), lastHeight, err
}
