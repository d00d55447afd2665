package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/platform/transport"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

const (
	typeTokens = protocol.FirstTokenMessageType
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

func (n *node) openTokens() (err error) {
	n.tokens, err = tokenstore.Open(tokenstore.Config{
		FS: vfs.Default, Directory: n.TokensDirectory, RootSecret: n.APIToken, GetTime: n.clock.GetTime,
		GetLedgerTime: func() time.Time { return n.network.GetSlotTime(n.state.GetHead().Checkpoint.Slot) },
		CountNodes:    n.newNodeCounter(),
	})
	metrics := promauto.With(n.registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_tokens", Help: "Named tokens, including revoked ones."},
		func() float64 { return float64(n.tokens.CountTokens()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_waiting_approvals", Help: "Payments that wait for a second token's approval."},
		func() float64 { return float64(n.tokens.CountWaitingApprovals()) })
	return err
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

// runTokenReplication sends the tokens and approvals to the member's other nodes.
func (n *node) runTokenReplication(ctx context.Context) error {
	var sentVersion uint64
	var sentAt time.Time
	for {
		peers, version, interval := n.listTokenPeers(), n.tokens.GetVersion(), tokenPollInterval
		if len(peers) == 0 {
			interval = tokenResendInterval
		} else if version != sentVersion || time.Since(sentAt) >= tokenResendInterval {
			parts, err := n.tokens.ExportState()
			if err != nil {
				return err
			}
			for _, part := range parts {
				n.transport.Send(transport.LaneHistory, protocol.Envelope{Recipients: peers, Message: tokenMessage{part: part}})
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
func (n *node) handleTokenFrame(from protocol.MemberIndex, payload []byte) error {
	if !slices.Contains(n.listTokenPeers(), from) {
		driver{n}.CountDrop("foreign_tokens")
		return nil
	}
	return n.tokens.ImportState(payload)
}
