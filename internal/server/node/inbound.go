package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/votefilter"
)

// Limits on the signature checks that one peer can cause without being asked.
const (
	votesPerSecond        = 100
	certificatesPerSecond = 16
	minBatchesPerSecond   = 500
	signatureBurst        = 4 * time.Second
	// maxExpectedResponses bounds the credit that unanswered requests leave with a peer.
	maxExpectedResponses = 512
)

// peerAllowance is what one peer may still make this node verify.
type peerAllowance struct {
	epoch             *protocol.Epoch // The limits derive from it.
	votes, batches    *rate.Limiter
	expectedResponses *atomic.Int32
}

// inbound decodes and verifies peers' messages on their connections' goroutines, in parallel and
// outside the core.
type inbound struct {
	*node
	voteFilter  *votefilter.Filter
	voteBatcher *votefilter.Batcher
	deferred    *deferredFrames
	mutex       sync.Mutex
	allowances  map[protocol.MemberIndex]*peerAllowance
}

func newInbound(n *node) *inbound {
	i := &inbound{node: n, voteFilter: votefilter.New(n.network, protocol.VerifyAll), deferred: newDeferredFrames(), allowances: map[protocol.MemberIndex]*peerAllowance{}}
	i.voteBatcher = votefilter.NewBatcher(votefilter.BatcherConfig{
		Filter: i.voteFilter, Deliver: i.deliverMessage, RunAfter: func(delay time.Duration, run func()) { time.AfterFunc(delay, run) },
	})
	return i
}

func (i *inbound) getAllowance(peer protocol.MemberIndex) *peerAllowance {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	epoch, previous := i.network.GetCurrentEpoch(), i.allowances[peer]
	if previous != nil && previous.epoch == epoch {
		return previous
	}
	// A peer may fill half of each block that this node produces.
	parameters := &epoch.Parameters
	batchesPerSecond := parameters.MaxBlockSignatures * parameters.ProducersPerSlot * 1000 / (2 * len(epoch.Producers) * int(i.network.Timing.SlotMs))
	allowance := &peerAllowance{
		epoch: epoch, expectedResponses: &atomic.Int32{},
		votes:   newSignatureLimiter(votesPerSecond+certificatesPerSecond*epoch.Quorum, 0),
		batches: newSignatureLimiter(max(batchesPerSecond, minBatchesPerSecond), parameters.MaxBlockSignatures),
	}
	if previous != nil {
		allowance.expectedResponses = previous.expectedResponses
	}
	i.allowances[peer] = allowance
	return allowance
}

func newSignatureLimiter(signaturesPerSecond, minBurst int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(signaturesPerSecond), max(minBurst, signaturesPerSecond*int(signatureBurst/time.Second)))
}

// expectResponses lets the recipients of a catch-up request send its responses.
func (i *inbound) expectResponses(envelope protocol.Envelope) {
	if !catchup.IsRequest(envelope.Message.GetType()) {
		return
	}
	responseCount := 1
	if request, isBlockRequest := envelope.Message.(*catchup.BlockRequest); isBlockRequest {
		responseCount = len(request.Hashes)
	}
	for _, peer := range envelope.Recipients {
		if expected := i.getAllowance(peer).expectedResponses; expected.Load() < maxExpectedResponses {
			expected.Add(int32(responseCount))
		}
	}
}

// handleFrame processes one frame. An error closes the connection.
func (i *inbound) handleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	switch messageType.GetRange() {
	case protocol.FirstBroadcastMessageType:
		return i.broadcaster.HandleMessage(from, messageType, payload)
	case protocol.FirstFinalityMessageType:
		message, err := voterelay.DecodeMessage(messageType, payload)
		if err != nil {
			return err
		}
		if err = i.verifyAndDeliver(from, message, i.getAllowance(from).votes); errors.Is(err, protocol.ErrUnknownEpoch) {
			i.deferFrame(from, messageType, payload)
			return nil
		}
		return err
	case protocol.FirstSubmissionMessageType:
		message, err := submission.DecodeMessage(messageType, payload)
		if err != nil || !i.network.GetCurrentEpoch().IsProducer(i.self) {
			return err
		}
		return i.verifyAndDeliver(from, message, i.getAllowance(from).batches)
	case protocol.FirstSnapshotMessageType:
		return i.snapshots.HandleFrame(from, messageType, payload)
	case protocol.FirstFetchMessageType:
		return i.handleFetchFrame(from, messageType, payload)
	}
	return fmt.Errorf("message type %d is undefined", messageType)
}

func (i *inbound) handleFetchFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	if !catchup.IsRequest(messageType) {
		if expected := i.getAllowance(from).expectedResponses; expected.Add(-1) < 0 {
			expected.Add(1)
			i.countDrop("unrequested")
			return nil
		}
	}
	message, err := catchup.DecodeMessage(messageType, payload)
	if err != nil {
		return err
	}
	if response, isBlock := message.(*catchup.BlockResponse); isBlock {
		// Anyone can sign a header for a slot that is not theirs, so check it before blaming the block.
		if err := i.network.Verify(response.Header); err != nil {
			return i.filterVerificationError(err)
		}
		i.deliverBlock(from, response.Block)
		return nil
	}
	if !catchup.IsRequest(messageType) {
		return i.filterVerificationError(i.verifyAndDeliver(from, message, nil))
	}
	select {
	case i.requests <- peerRequest{from, message}:
	default:
		i.countDrop("request_queue_full")
	}
	return nil
}

// verifyAndDeliver passes message to the core if its signatures are valid and within limiter, if any.
func (i *inbound) verifyAndDeliver(from protocol.MemberIndex, message protocol.Message, limiter *rate.Limiter) error {
	checks := protocol.SignatureChecks{Network: i.network}
	if err := i.voteFilter.RemoveKnownCertificates(message).CollectSignatures(&checks); err != nil {
		return err
	}
	if limiter != nil && !limiter.AllowN(time.Now(), min(max(1, checks.GetCount()), limiter.Burst())) {
		i.countDrop("signature_limit")
		return nil
	}
	if votes, isVotes := message.(*finality.VoteMessage); isVotes {
		return i.voteBatcher.AddVotes(from, votes)
	}
	messages := []protocol.Message{message}
	if err := i.voteFilter.VerifyAll(messages)[0]; err != nil {
		return err
	}
	i.deliverMessage(from, messages[0])
	return nil
}

// filterVerificationError drops a message of a later epoch without blaming its sender.
func (i *inbound) filterVerificationError(err error) error {
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		i.countDrop("unknown_epoch")
		return nil
	}
	return err
}

// deliverBlock verifies a block whose header is verified. An invalid one is its producer's fault.
func (i *inbound) deliverBlock(from protocol.MemberIndex, block *protocol.Block) {
	if i.blocks.GetCachedBlock(block.Hash) != nil {
		i.countDrop("duplicate_block")
	} else if err := i.network.Verify(block); err != nil {
		i.Logger.Debug("invalid block", "producer", block.Producer, "slot", block.Slot, "error", err)
		enqueueValue(i.node, i.events, consensus.Event(consensus.InvalidBlockEvent{Hash: block.Hash}))
		return
	}
	i.deliverMessage(from, &catchup.BlockResponse{Block: block})
}

func (i *inbound) announceBlock(from protocol.MemberIndex, header *protocol.Header) {
	i.deliverMessage(from, &catchup.HeaderResponse{Headers: []*protocol.Header{header}})
}

func (i *inbound) deliverMessage(from protocol.MemberIndex, verified protocol.Message) {
	enqueueValue(i.node, i.events, consensus.Event(consensus.MessageEvent{From: from, Message: protocol.AssumeVerified(verified)}))
}

func (i *inbound) countDrop(reason string) { i.metrics.droppedMessages.WithLabelValues(reason).Inc() }
