package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// epochProofInterval is below the time for which an overridden signer waits for replies.
	epochProofInterval = time.Second
	// maxEpochProofCount bounds the proof sessions of one interval. The signers also follow each other's epochs.
	maxEpochProofCount = 4
)

// proofReceiver implements transport.ProofReceiver.
type proofReceiver struct{ *node }

// GetProvenEpochCount accepts a proof only at a signer that is syncing although it reaches a quorum. Any other node learns
// the epochs from its peers or an epochs file, so retired keys cannot give it a ledger without being a peer.
func (r proofReceiver) GetProvenEpochCount() (count uint32, isAccepted bool) {
	epoch := r.network.GetPeerEpoch()
	reachable := slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool {
		_, isLive := r.transport.GetRoundTripTime(signer)
		return signer != r.self && !isLive
	})
	return r.snapshots.GetVerifiedEpochCount(), epoch.IsSigner(r.self) && len(reachable) >= epoch.Quorum && r.GetStatus().State == client.NodeSyncing
}

// HandleEpochProof implements transport.ProofReceiver.
func (r proofReceiver) HandleEpochProof(messageType protocol.MessageType, payload []byte) error {
	return r.snapshots.HandleEpochProof(messageType, payload)
}

// runEpochProofs sends the stored epochs to the peers that refuse this node, while it is syncing.
func (n *node) runEpochProofs(ctx context.Context) error {
	for ticks := time.Tick(epochProofInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if n.network.GetCurrentEpoch().Number == 0 || n.GetStatus().State != client.NodeSyncing {
			continue
		}
		refusing := slices.DeleteFunc(slices.Clone(n.network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool { return !n.transport.IsRefusedBy(peer) })
		if len(refusing) > 0 {
			n.transport.DialUnconnectedSigners(maxEpochProofCount) // A subscriber keeps connections only to producers.
		}
		rand.Shuffle(len(refusing), func(left, right int) { refusing[left], refusing[right] = refusing[right], refusing[left] })
		var sessions sync.WaitGroup
		for _, peer := range refusing[:min(len(refusing), maxEpochProofCount)] {
			sessions.Go(func() {
				if err := n.transport.SendEpochProof(ctx, peer, n.snapshots.BuildEpochProof); err != nil {
					n.Logger.Debug("a peer that refuses this node took no proof of its epochs", "peer", peer, "error", err)
				}
			})
		}
		sessions.Wait()
	}
}

// findEpochEnd implements consensus.Config.FindEpochEnd.
func (n *node) findEpochEnd(number uint32) *protocol.Certificate {
	if transitions := n.state.GetTransitions(); uint64(number) < uint64(len(transitions)) {
		return transitions[number].Certificate
	}
	return nil
}
