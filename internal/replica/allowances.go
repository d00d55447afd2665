package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits on the signature checks that one peer can cause without being asked.
const (
	votesPerSecond        = 100
	certificatesPerSecond = 16
	minBatchesPerSecond   = 500
	signatureBurst        = 4 * time.Second
	// maxExpectedResponses bounds the credit that pending requests leave with a peer.
	maxExpectedResponses = 512
	// A peer's responses may exceed the plausible size of a block by excessBytesPerSecond, after one block of any size.
	excessBytesPerSecond = 1 << 20
)

// peerAllowance is what one peer may still make this node verify.
type peerAllowance struct {
	epoch             *protocol.Epoch // The limits derive from it.
	votes, batches    *rate.Limiter
	excessBytes       *rate.Limiter
	expectedResponses *atomic.Int32
}

// allowances holds each peer's allowance. It is safe for concurrent use.
type allowances struct {
	network *protocol.Network
	mutex   sync.Mutex
	byPeer  map[protocol.MemberIndex]*peerAllowance
}

func (a *allowances) getAllowance(peer protocol.MemberIndex) *peerAllowance {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	epoch, previous := a.network.GetCurrentEpoch(), a.byPeer[peer]
	if previous != nil && previous.epoch == epoch {
		return previous
	}
	// A peer may fill half of each block that this node produces.
	maxSignatureCount := epoch.GetBlockLimits(a.network.Timing).SignatureCount
	batchesPerSecond := maxSignatureCount * epoch.Parameters.ProducersPerSlot * 1000 / (2 * len(epoch.Producers) * int(a.network.Timing.SlotMs))
	allowance := &peerAllowance{
		epoch: epoch, expectedResponses: &atomic.Int32{}, excessBytes: rate.NewLimiter(excessBytesPerSecond, epoch.GetGrownBlockLimits(a.network.Timing, protocol.MaxBlockGrowthPercent).SizeBytes),
		votes:   newSignatureLimiter(votesPerSecond+certificatesPerSecond*epoch.Quorum, 0),
		batches: newSignatureLimiter(max(batchesPerSecond, minBatchesPerSecond), maxSignatureCount),
	}
	if previous != nil {
		allowance.expectedResponses = previous.expectedResponses
	}
	a.byPeer[peer] = allowance
	return allowance
}

func newSignatureLimiter(signaturesPerSecond, minBurst int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(signaturesPerSecond), max(minBurst, signaturesPerSecond*int(signatureBurst/time.Second)))
}

// expectResponses lets the recipients of a catch-up request send its responses.
func (a *allowances) expectResponses(envelope protocol.Envelope) {
	if !catchup.IsRequest(envelope.Message.GetType()) {
		return
	}
	responseCount := 1
	if request, isBlockRequest := envelope.Message.(*catchup.BlockRequest); isBlockRequest {
		responseCount = len(request.Hashes)
	}
	for _, peer := range envelope.Recipients {
		if expected := a.getAllowance(peer).expectedResponses; expected.Load() < maxExpectedResponses {
			expected.Add(int32(responseCount))
		}
	}
}

// consumeResponse spends one of the responses that peer may send, and reports whether there was one.
func (a *allowances) consumeResponse(peer protocol.MemberIndex) bool {
	expected := a.getAllowance(peer).expectedResponses
	remainingCount := expected.Add(-1)
	if remainingCount < 0 {
		expected.Add(1)
	}
	return remainingCount >= 0
}
