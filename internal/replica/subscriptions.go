package replica

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

func (h *peerHandler) openSubscriptions(config Config, send func(protocol.Envelope)) {
	shared := subscription.Config{
		Network: h.network, Self: h.self, GetTime: h.driver.GetTime, Send: send, CountDrop: h.driver.CountDrop,
		RunAfter: func(delay time.Duration, run func()) { h.driver.StartTimer(delay, run) },
	}
	h.subscriptionServer = subscription.NewServer(shared)
	h.subscriptionClient = subscription.NewClient(subscription.ClientConfig{
		Config: shared, Peers: config.Core.Peers, DeliverBlock: h.deliverBlock, AnnounceBlock: h.announceBlock, Registerer: config.Registerer,
		DeliverCertificate: func(from protocol.MemberIndex, certificate *protocol.Certificate) error {
			return h.verifyAndDeliver(from, finality.NewCertificateMessage(certificate))
		},
	})
}

// isSubscriber never changes from true to false, because the replica then stops with ErrRoleGained.
func (h *peerHandler) isSubscriber() bool { return h.network.GetCurrentEpoch().IsSubscriber(h.self) }

func (h *peerHandler) getMember() protocol.MemberIndex {
	return h.network.GetPeerEpoch().GetOwner(h.self)
}

// handleSubscriptionMessage is the only path on which a filtered block reaches Consensus.
func (h *peerHandler) handleSubscriptionMessage(from protocol.MemberIndex, message protocol.Message) error {
	if request, isRequest := message.(*subscription.Request); isRequest {
		h.subscriptionServer.HandleRequest(from, request)
		return nil
	}
	response, isResponse := message.(*catchup.FilteredBlockResponse)
	if !h.isSubscriber() && (!isResponse || !h.isRequestedHistory(response)) { // The sender may have addressed this node's previous run.
		h.driver.CountDrop(dropUnrequested)
		return nil
	}
	if isResponse {
		return h.handleFilteredResponse(from, response)
	}
	return h.subscriptionClient.HandleMessage(from, message)
}

// isRequestedHistory reports whether response has a block of a holder's latest request for filtered blocks, all of which are finalized.
func (h *peerHandler) isRequestedHistory(response *catchup.FilteredBlockResponse) bool {
	request := h.filteredHistoryRequest.Load()
	return request != nil && response.IsCertifiedAncestor && slices.Contains(request.Hashes, response.Hash)
}

func (h *peerHandler) handleFilteredResponse(from protocol.MemberIndex, response *catchup.FilteredBlockResponse) error {
	if err := h.network.Verify(response.Header); err != nil {
		return err
	}
	if !response.IsCertifiedAncestor && !h.admitResponseSize(from, response.Header) {
		return nil
	}
	block := response.DecodeBody()
	if block != nil && response.IsCertifiedAncestor && h.findRestoredEnvelope != nil && !block.HasEnvelopesOf(h.getMember()) {
		block = block.AttachEnvelopes(h.findRestoredEnvelope)
	}
	switch isPartial := block != nil && !block.HasEnvelopesOf(h.getMember()); {
	case isPartial && response.IsCertifiedAncestor:
		h.deliverMessage(from, &catchup.PartialBlockResponse{CertifiedBlockResponse: catchup.CertifiedBlockResponse{Block: block}})
	case isPartial || block == nil:
		h.driver.CountDrop(subscription.DropInvalidBody)
		h.deliverMessage(from, &catchup.Unavailable{Hashes: []protocol.Hash{response.Hash}})
	case response.IsCertifiedAncestor:
		h.deliverMessage(from, &catchup.CertifiedBlockResponse{Block: block})
	default:
		h.deliverBlock(from, block)
	}
	return nil
}

// filterRequest makes a subscriber's request for blocks ask for filtered ones. It returns any other message as it is.
func (h *peerHandler) filterRequest(message protocol.Message) protocol.Message {
	request, isBlockRequest := message.(*catchup.BlockRequest)
	if isBlockRequest && request.IsFiltered {
		h.filteredHistoryRequest.Store(request)
	}
	if !isBlockRequest || !h.isSubscriber() {
		return message
	}
	filtered := *request
	filtered.IsFiltered, filtered.Member = true, h.getMember()
	return &filtered
}

// updateSubscriptions reports a step of Consensus. An own block is forwarded by Replica.PublishBlock, once it is synced.
func (h *peerHandler) updateSubscriptions(output *consensus.Output, isLagging bool) {
	isSubscriber := h.isSubscriber()
	if isSubscriber {
		h.subscriptionClient.StartOrUpdate(!isLagging)
	}
	for _, block := range output.AcceptedBlocks {
		if isSubscriber {
			h.subscriptionClient.AddBlock(block.Header)
		} else if block.Producer != h.self {
			h.subscriptionServer.AddAcceptedBlock(block)
		}
	}
	for _, certificate := range output.Certificates {
		if isSubscriber {
			h.subscriptionClient.AddCertificate(certificate)
		} else {
			h.subscriptionServer.AddCertificate(certificate)
		}
	}
}
