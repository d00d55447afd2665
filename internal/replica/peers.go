package replica

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
	"github.com/lindqvist-cooperative/ledger/internal/replica/votefilter"
)

// The reasons that Driver.CountDrop receives. They are metric labels.
const (
	dropUnrequested    = "unrequested"
	dropSignatureLimit = "signature_limit"
	dropUnknownEpoch   = "unknown_epoch"
	dropDuplicateBlock = "duplicate_block"
	dropOversized      = "oversized"
)

// peerHandler decodes and verifies peers' messages, in parallel and outside Consensus. It is safe for
// concurrent use.
type peerHandler struct {
	network     *protocol.Network
	self        protocol.MemberIndex
	driver      Driver
	logger      *slog.Logger
	allowances  allowances
	voteFilter  *votefilter.Filter
	voteBatcher *votefilter.Batcher
	broadcaster *broadcast.Broadcaster
	repairer    *repair.Repairer
	deferred    *deferredFrames
	// next is the handler of the replica that has replaced this one.
	next atomic.Pointer[peerHandler]

	blockVerifier      blockVerifier
	subscriptionServer *subscription.Server
	subscriptionClient *subscription.Client
	// filteredHistoryRequest is the latest request of a holder for filtered blocks, or nil.
	filteredHistoryRequest atomic.Pointer[catchup.BlockRequest]
	// findRestoredEnvelope is that of Config.
	findRestoredEnvelope func(*protocol.Operation) []byte
}

func newPeerHandler(config Config, send func(protocol.Envelope)) *peerHandler {
	network, driver := config.Core.Network, config.Driver
	h := &peerHandler{
		network: network, self: config.Core.Self, driver: driver, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		allowances: allowances{network: network, byPeer: map[protocol.MemberIndex]*peerAllowance{}},
		voteFilter: votefilter.New(network, protocol.VerifyAll), deferred: newDeferredFrames(), findRestoredEnvelope: config.FindRestoredEnvelope,
		blockVerifier: blockVerifier{network: network, sampleSecret: config.SampleSecret, forgedBlocks: map[protocol.MemberIndex][]protocol.Hash{}},
	}
	h.voteBatcher = votefilter.NewBatcher(votefilter.BatcherConfig{
		Filter: h.voteFilter, Deliver: h.deliverMessage, RunAfter: func(delay time.Duration, run func()) { driver.StartTimer(delay, run) },
	})
	h.broadcaster = broadcast.New(broadcast.Config{
		Network: network, Self: h.self, Signer: config.Core.Signer, Peers: config.Core.Peers, Send: send,
		GetTime: driver.GetTime, StartTimer: driver.StartTimer, Coder: config.Coder, RunReconstruction: config.RunReconstruction,
		Deliver: h.deliverBroadcastBlock, Announce: h.announceBlock, Registerer: config.Registerer, Logger: h.logger,
	})
	h.repairer = repair.New(repair.Config{
		Network: network, Self: h.self, Peers: config.Core.Peers, GetTime: driver.GetTime, Send: send,
		ReadBlock: func(hash protocol.Hash) (*protocol.Block, error) { return config.Core.Blocks.ReadBlock(hash) },
		StartTask: func(run func()) { driver.StartTimer(0, run) }, RunCoding: config.RunReconstruction,
		Deliver: func(block *protocol.Block, holders []protocol.MemberIndex) {
			h.deliverHeldBlock(holders[0], block, holders, nil)
		},
		CountDrop: driver.CountDrop, Coder: config.RepairCoder, Registerer: config.Registerer,
	})
	h.openSubscriptions(config, send)
	return h
}

func (h *peerHandler) handleFrame(arrivalTime time.Time, from protocol.MemberIndex, frame Frame) error {
	epoch := h.network.GetCurrentEpoch()
	isFetch := frame.GetType().GetRange() == protocol.FirstFetchMessageType
	if isFetch && !catchup.IsRequest(frame.GetType()) {
		isExpected := h.allowances.consumeResponse(from)
		if !isExpected {
			h.driver.CountDrop(dropUnrequested)
			return nil
		}
	}
	message, err := decodeFrame(frame, epoch)
	if errors.Is(err, submission.ErrOversized) { // The sender may be in an epoch with higher limits.
		h.driver.CountDrop(dropOversized)
		return nil
	} else if err != nil {
		return err
	}
	err = h.handleMessage(from, message)
	switch {
	case !errors.Is(err, protocol.ErrUnknownEpoch):
		return err
	case isFetch: // The request is repeated.
		h.driver.CountDrop(dropUnknownEpoch)
	default:
		h.deferFrame(from, deferredFrame{frame, arrivalTime}, epoch)
	}
	return nil
}

func (h *peerHandler) handleMessage(from protocol.MemberIndex, message protocol.Message) error {
	switch message.GetType().GetRange() {
	case protocol.FirstBroadcastMessageType:
		if h.isSubscriber() { // A Byzantine producer could otherwise make it fetch what no holder has accepted.
			h.driver.CountDrop(dropUnrequested)
			return nil
		}
		return h.broadcaster.HandleMessage(from, message)
	case protocol.FirstSubscriptionMessageType:
		return h.handleSubscriptionMessage(from, message)
	case protocol.FirstRepairMessageType:
		return h.repairer.HandleMessage(from, message)
	case protocol.FirstFinalityMessageType:
		return h.verifyWithinLimit(from, message, h.allowances.getAllowance(from).votes)
	case protocol.FirstSubmissionMessageType:
		if batches, hasBatches := message.(*submission.BatchMessage); hasBatches && !batches.IsRelevantTo(h.network.GetCurrentEpoch(), h.self) {
			return nil
		}
		return h.verifyWithinLimit(from, message, h.allowances.getAllowance(from).batches)
	}
	return h.handleFetchMessage(from, message)
}

func (h *peerHandler) handleFetchMessage(from protocol.MemberIndex, message protocol.Message) error {
	if catchup.IsRequest(message.GetType()) {
		h.driver.EnqueueRequest(from, message)
		return nil
	}
	if message.GetType() == catchup.TypeFilteredBlockResponse {
		return h.handleSubscriptionMessage(from, message)
	}
	response, isBlock := message.(*catchup.BlockResponse)
	if !isBlock {
		return h.verifyAndDeliver(from, message)
	}
	// Anyone can sign a header for a slot that is not theirs, so check it before blaming the block.
	if err := h.network.Verify(response.Header); err != nil {
		return err
	}
	if h.admitResponseSize(from, response.Header) {
		h.deliverBlock(from, response.Block)
	}
	return nil
}

// admitResponseSize limits the uncertified bodies that are probably too large. Each would take a verification and a write before the DAG refuses it.
func (h *peerHandler) admitResponseSize(from protocol.MemberIndex, header *protocol.Header) bool {
	limiter := h.allowances.getAllowance(from).excessBytes
	excessBytes := int(header.BodySizeBytes) - h.broadcaster.GetPlausibleLimits(h.network.GetCurrentEpoch()).SizeBytes
	isAdmitted := excessBytes <= 0 || limiter.AllowN(h.driver.GetTime(), min(excessBytes, limiter.Burst()))
	if !isAdmitted {
		h.driver.CountDrop(dropOversized)
	}
	return isAdmitted
}

// verifyWithinLimit drops message if limiter does not cover its signatures.
func (h *peerHandler) verifyWithinLimit(from protocol.MemberIndex, message protocol.Message, limiter *rate.Limiter) error {
	checks := protocol.SignatureChecks{Network: h.network}
	if err := h.voteFilter.RemoveKnownCertificates(message).CollectSignatures(&checks); err != nil {
		return err
	}
	isAllowed := limiter.AllowN(h.driver.GetTime(), min(max(1, checks.GetCount()), limiter.Burst()))
	if !isAllowed {
		h.driver.CountDrop(dropSignatureLimit)
		return nil
	}
	return h.verifyAndDeliver(from, message)
}

// verifyAndDeliver passes message to Consensus if its signatures are valid.
func (h *peerHandler) verifyAndDeliver(from protocol.MemberIndex, message protocol.Message) error {
	if votes, isVotes := message.(*finality.VoteMessage); isVotes {
		return h.voteBatcher.AddVotes(from, votes)
	}
	messages := []protocol.Message{message}
	if err := h.voteFilter.VerifyAll(messages)[0]; err != nil {
		return err
	}
	if message, hasCertificates := messages[0].(*finality.CertificateMessage); hasCertificates {
		for _, certificate := range message.Certificates {
			h.subscriptionServer.AddCertificate(certificate)
		}
	}
	h.deliverMessage(from, messages[0])
	return nil
}

func (h *peerHandler) deliverBlock(from protocol.MemberIndex, block *protocol.Block) {
	h.deliverHeldBlock(from, block, nil, nil)
}

func (h *peerHandler) deliverBroadcastBlock(from protocol.MemberIndex, block *protocol.Block) {
	h.deliverHeldBlock(from, block, nil, h.subscriptionServer.AddReceivedBlock)
}

// deliverHeldBlock verifies a block whose header is verified. An invalid one is its producer's fault.
// forward, unless nil, receives a valid one before Consensus, whose queue may be full.
func (h *peerHandler) deliverHeldBlock(from protocol.MemberIndex, block *protocol.Block, holders []protocol.MemberIndex, forward func(*protocol.Block)) {
	receivedAt := h.driver.GetTime()
	if h.driver.HasRecentBlock(block.Hash) {
		h.driver.CountDrop(dropDuplicateBlock)
	} else if err := h.blockVerifier.verifyBlock(block, h.getMember()); err != nil {
		h.logger.Debug("invalid block", "producer", block.Producer, "slot", block.Slot, "error", err)
		h.driver.EnqueuePeerEvent(consensus.InvalidBlockEvent{Hash: block.Hash})
		return
	} else if forward != nil {
		forward(block)
	}
	h.driver.EnqueuePeerEvent(consensus.MessageEvent{From: from, Message: protocol.AssumeVerified(&catchup.BlockResponse{Block: block}), ReceivedAt: receivedAt, Holders: holders})
}

func (h *peerHandler) announceBlock(from protocol.MemberIndex, header *protocol.Header) {
	h.deliverMessage(from, &catchup.HeaderResponse{Headers: []*protocol.Header{header}})
}

func (h *peerHandler) deliverMessage(from protocol.MemberIndex, verified protocol.Message) {
	h.driver.EnqueuePeerEvent(consensus.MessageEvent{From: from, Message: protocol.AssumeVerified(verified), ReceivedAt: h.driver.GetTime()})
}
