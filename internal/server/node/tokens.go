package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

const (
	typeTokens     = protocol.FirstTokenMessageType
	typeTokenProof = typeTokens + 1
	// A change of the tokens is sent within tokenPollInterval. Delivery is best effort, so all of them
	// are sent again after tokenResendInterval.
	tokenPollInterval   = 50 * time.Millisecond
	tokenResendInterval = 2 * time.Second
)

// tokenMessage is one part of tokenstore.Store.ExportState.
type tokenMessage struct {
	protocol.Unsigned
	part []byte
}

func (tokenMessage) GetType() protocol.MessageType   { return typeTokens }
func (m tokenMessage) AppendTo(buffer []byte) []byte { return append(buffer, m.part...) }

// tokenProofMessage is the result of tokenstore.Store.ExportProof.
type tokenProofMessage struct {
	protocol.Unsigned
	proof protocol.Hash
}

func (tokenProofMessage) GetType() protocol.MessageType   { return typeTokenProof }
func (m tokenProofMessage) AppendTo(buffer []byte) []byte { return m.proof.AppendTo(buffer) }

func (n *node) openTokens() error {
	keyring, err := memo.NewKeyring(n.network, n.member, n.Keys.Memo)
	if err != nil {
		return err
	}
	n.tokens, err = tokenstore.Open(tokenstore.Config{
		FS: vfs.Default, Directory: n.TokensDirectory, RootSecret: n.APIToken, GetTime: n.clock.GetTime,
		GetLedgerTime: func() time.Time { return n.network.GetSlotTime(n.state.GetHead().Checkpoint.Slot) },
		IsCurrent: func() bool {
			return n.status.Load() != nil && n.GetStatus().State == client.NodeReady && !n.network.IsFinalityBehind(n.clock.GetTime(), n.state.GetHead().Checkpoint.Slot)
		},
		MaxLifetime:   time.Duration(n.network.Timing.MaxLifetimeMs) * time.Millisecond,
		IdentityKey:   protocol.NewSigner(n.Keys.Identity).GetPublicKey(),
		HasPaymentKey: n.Keys.hasPaymentKey(),
		HasOutcome:    func(key protocol.OperationKey) bool { return n.state.HasPermanentOutcome(key) },
		CountRecentNodes: func(ledgerSize uint64, since time.Time) int {
			return n.state.CountRecentNodes(n.network, n.member, ledgerSize, since)
		},
		FindRegistrationTime: n.findRegistrationTime,
		ListFormerPeers:      n.listFormerTokenPeerKeys,
		CountNodes:           n.newNodeCounter(), ListPeers: n.listTokenPeerKeys, ComputeProof: keyring.ComputeNodeProof,
	})
	metrics := promauto.With(n.registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_tokens", Help: "Named tokens, including revoked ones."},
		func() float64 { return float64(n.tokens.CountTokens()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_waiting_approvals", Help: "Payments that wait for a second token's approval."},
		func() float64 { return float64(n.tokens.CountWaitingApprovals(n.state.HasPermanentOutcome)) })
	return err
}

// findRegistrationTime implements tokenstore.Config.FindRegistrationTime. A rotation of the identity key is no registration.
func (n *node) findRegistrationTime() time.Time {
	current := n.network.GetCurrentEpoch()
	identityKey := current.GetMemberKeys(n.self).Identity
	number, _ := n.network.FindSigningKeyEpoch(n.Member, identityKey, current.Number+1)
	if number == 0 || int(number) > len(n.state.GetTransitions()) {
		return time.Time{}
	}
	previous, _ := n.network.GetEpoch(number - 1) // Every earlier epoch is known.
	registration, _ := n.network.GetEpoch(number)
	for _, index := range registration.ListNodes(n.member) {
		wasActive := int(index) < len(previous.Members) && previous.Members[index].State != protocol.MemberRemoved
		if !wasActive && registration.GetMemberKeys(index).Identity == identityKey {
			return n.network.GetSlotTime(n.state.GetEpochEndSlot(number - 1))
		}
	}
	return time.Time{}
}

// newNodeCounter returns a function that counts the member's nodes. It scans the members once per epoch, not per request.
func (n *node) newNodeCounter() func() int {
	type nodeCount struct {
		epoch *protocol.Epoch
		count int
	}
	var latest atomic.Pointer[nodeCount]
	return func() int {
		cached, epoch := latest.Load(), n.network.GetCurrentEpoch()
		if cached == nil || cached.epoch != epoch {
			cached = &nodeCount{epoch, len(epoch.ListNodes(n.member))}
			latest.Store(cached)
		}
		return cached.count
	}
}

// listTokenPeers returns the member's other nodes that are not removed.
func (n *node) listTokenPeers() []protocol.MemberIndex {
	epoch := n.network.GetPeerEpoch()
	return slices.DeleteFunc(epoch.ListNodes(n.member), func(peer protocol.MemberIndex) bool {
		return peer == n.self || epoch.Members[peer].State == protocol.MemberRemoved
	})
}

func (n *node) getIdentityKey(node protocol.MemberIndex) protocol.PublicKey {
	return n.network.GetPeerEpoch().GetMemberKeys(node).Identity
}

func (n *node) listTokenPeerKeys() (keys []protocol.PublicKey) {
	for _, peer := range n.listTokenPeers() {
		keys = append(keys, n.getIdentityKey(peer))
	}
	return keys
}

// listFormerTokenPeerKeys implements tokenstore.Config.ListFormerPeers. The ledger does not distinguish the rotation of
// another node's identity key from the replacement of its machine.
func (n *node) listFormerTokenPeerKeys(since time.Time) (keys []protocol.PublicKey) {
	activeKeys, loadedKeys := n.network.GetPeerEpoch().ListIdentityKeys(n.member), n.Keys.listPublicKeys()
	for number := int(n.network.GetCurrentEpoch().Number); number >= 0; number-- {
		if number < len(n.state.GetTransitions()) && n.network.GetSlotTime(n.state.GetEpochEndSlot(uint32(number))).Before(since) {
			break
		}
		epoch, _ := n.network.GetEpoch(uint32(number)) // Every earlier epoch is known.
		keys = append(keys, epoch.ListIdentityKeys(n.member)...)
	}
	return slices.DeleteFunc(keys, func(key protocol.PublicKey) bool {
		return slices.Contains(activeKeys, key) || slices.Contains(loadedKeys, key.String())
	})
}

// isTrustedTokenPeer reports whether peer, a node of the member, may exchange tokens. An administration key that
// has been replaced may have been stolen, so a node that it registered must prove that it holds the memo key.
func (n *node) isTrustedTokenPeer(peer protocol.MemberIndex) bool {
	epoch, identityKey := n.network.GetPeerEpoch(), n.getIdentityKey(peer)
	name := epoch.GetMemberName(n.member)
	registration, isRegistered := n.network.FindSigningKeyEpoch(name, identityKey, epoch.Number+1)
	replacement, isKnown := n.network.FindSigningKeyEpoch(name, epoch.GetMemberKeys(n.member).Administration, epoch.Number+1)
	return (isRegistered && isKnown && registration >= replacement) || n.tokens.IsPeerProven(identityKey)
}

// sendTokens sends this node's proof to peers, and its tokens and approvals to those that it trusts. isCurrent must precede peers.
func (n *node) sendTokens(isCurrent bool, peers []protocol.MemberIndex) error {
	if proof, err := n.tokens.ExportProof(n.getIdentityKey(n.self)); err == nil { // The status warns of a missing memo key.
		n.transport.Send(transport.LaneHistory, protocol.Envelope{Recipients: peers, Message: tokenProofMessage{proof: proof}})
	}
	exportState := n.tokens.ExportStateWhileBehind
	if isCurrent {
		exportState = n.tokens.ExportState
	}
	parts, err := exportState()
	trustedPeers := slices.DeleteFunc(slices.Clone(peers), func(peer protocol.MemberIndex) bool { return !n.isTrustedTokenPeer(peer) })
	if err != nil || len(trustedPeers) == 0 {
		return err
	}
	for _, part := range parts {
		n.transport.Send(transport.LaneHistory, protocol.Envelope{Recipients: trustedPeers, Message: tokenMessage{part: part}})
	}
	return nil
}

// importDeferredTokens takes what arrived while the node was behind, from the nodes that it still trusts. It must be current.
func (n *node) importDeferredTokens() {
	var senders []protocol.PublicKey
	for _, peer := range n.listTokenPeers() {
		if n.isTrustedTokenPeer(peer) {
			senders = append(senders, n.getIdentityKey(peer))
		}
	}
	n.tokens.ImportDeferred(senders) // The next export stores them.
}

// runTokenReplication sends the tokens and approvals to the member's other nodes.
func (n *node) runTokenReplication(ctx context.Context) error {
	var sentVersion uint64
	var sentAt time.Time
	for {
		n.tokens.ConfirmTime()
		isCurrent := n.tokens.IsCurrent()
		if isCurrent && n.tokens.HasDeferredState() {
			n.importDeferredTokens()
		}
		peers, version, interval := n.listTokenPeers(), n.tokens.GetVersion(), tokenPollInterval
		if len(peers) == 0 {
			interval = tokenResendInterval
		} else if version != sentVersion || time.Since(sentAt) >= tokenResendInterval {
			if err := n.sendTokens(isCurrent, peers); err != nil {
				return err
			}
			sentVersion, sentAt = version, time.Now()
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
	}
}

// handleTokenFrame ignores any sender but a node of the same member, which may be in a later epoch.
func (n *node) handleTokenFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	isCurrent := n.tokens.IsCurrent() // It precedes the epoch's checks, which it vouches for.
	isPeer := slices.Contains(n.listTokenPeers(), from)
	switch {
	case isPeer && messageType == typeTokenProof:
		proof, err := codec.Decode(payload, protocol.ReadHash)
		if err == nil {
			n.tokens.ImportProof(n.getIdentityKey(from), proof)
		}
		return err
	case isPeer && isCurrent && n.isTrustedTokenPeer(from):
		return n.tokens.ImportState(n.getIdentityKey(from), payload)
	case isPeer && n.isTrustedTokenPeer(from):
		return n.tokens.ImportStateWhileBehind(n.getIdentityKey(from), payload)
	case isPeer && isCurrent:
		return n.tokens.ImportRestrictions(payload)
	case isPeer:
		return nil // It may have been removed, and sends everything again within tokenResendInterval.
	}
	n.countDrop("foreign_tokens")
	return nil
}
