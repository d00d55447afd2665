package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/platform/transport"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
)

func (n *node) newSignerTracker() *signerhealth.Tracker {
	return &signerhealth.Tracker{Self: n.self, StartTime: time.Now(), GetConnection: func(peer protocol.MemberIndex) (bool, bool) {
		capabilities, _ := n.transport.GetCapabilities(peer)
		// Reports must not keep an occasional connection open.
		return n.isReachable(peer) && n.transport.IsKeptConnected(peer), capabilities.MessageTypes.Contains(signerhealth.TypeReport)
	}}
}

// runSignerReports samples this node and, while it is a signer, reports to its connected peers.
// A change of its own state or of the recipients is reported at once, because the governance guard relies on it.
func (n *node) runSignerReports(ctx context.Context) error {
	var reportedAt time.Time
	var wasVoting bool
	var informedPeers []protocol.MemberIndex
	return consumeQueue(ctx, time.Tick(signerhealth.SampleInterval), func(now time.Time) error {
		report := &signerhealth.Report{
			IsVoting:  n.status.Load().core.Voting.Mode == finality.ModeVoting && n.GetStatus().State != client.NodeSyncing,
			FinalSlot: n.state.GetHead().Checkpoint.Slot,
		}
		n.signerTracker.RecordOwnState(report.IsVoting, report.FinalSlot)
		epoch := n.network.GetCurrentEpoch()
		if !epoch.IsSigner(n.self) {
			return nil
		}
		report.Failures, _ = n.signerTracker.AssessSigners(now, epoch.Signers)
		connectedPeers := slices.DeleteFunc(slices.Clone(n.network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool {
			isLive, handlesReports := n.signerTracker.GetConnection(peer)
			return peer == n.self || !isLive || !handlesReports
		})
		if now.Sub(reportedAt) >= signerhealth.ReportInterval || report.IsVoting != wasVoting {
			reportedAt, wasVoting, informedPeers = now, report.IsVoting, nil
		}
		recipients := slices.DeleteFunc(slices.Clone(connectedPeers), func(peer protocol.MemberIndex) bool {
			_, isInformed := slices.BinarySearch(informedPeers, peer)
			return isInformed
		})
		informedPeers = connectedPeers
		n.transport.Send(transport.LaneControl, protocol.Envelope{Recipients: recipients, Message: report})
		return nil
	})
}

func (n *node) handleSignerReport(sender protocol.MemberIndex, payload []byte) error {
	if !n.network.GetCurrentEpoch().IsSigner(sender) {
		return nil
	}
	report, err := codec.Decode(payload, signerhealth.ReadReport)
	if err != nil {
		return fmt.Errorf("decode a signer's report: %w", err)
	}
	n.signerTracker.RecordReport(time.Now(), sender, report)
	return nil
}

// GetSignerHealth implements api.NodeView.
func (n *node) GetSignerHealth() client.SignerHealth {
	epoch := n.network.GetCurrentEpoch()
	failures, unknownCount := n.signerTracker.AssessSigners(time.Now(), epoch.Signers)
	health := client.SignerHealth{UnknownCount: unknownCount}
	for _, failure := range failures {
		health.Failed = append(health.Failed, client.FailedSigner{Member: epoch.GetMemberName(failure.Signer), Cause: failure.Cause.String()})
	}
	if unknownCount == 0 {
		health.ToleratedFailureCount = new(len(epoch.Signers) - len(failures) - epoch.Quorum)
	}
	return health
}
