package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

func (n *node) newSignerTracker() *signerhealth.Tracker {
	return &signerhealth.Tracker{Self: n.self, StartTime: time.Now(), IsConnected: func(peer protocol.MemberIndex) bool {
		// Reports must not keep an occasional connection open.
		return n.isReachable(peer) && n.transport.IsKeptConnected(peer)
	}}
}

// runSignerReports samples this node and, while it is a signer, reports to its connected peers.
// A change of its own state, of the failures or of the recipients is reported at once, because the governance guard relies on it.
func (n *node) runSignerReports(ctx context.Context) error {
	var reportedAt time.Time
	var previous signerhealth.Report
	var wasPaused bool
	var informedPeers []protocol.MemberIndex
	return consumeQueue(ctx, time.Tick(signerhealth.SampleInterval), func(time.Time) error {
		now := time.Now() // A tick that a pause delayed has an earlier time.
		// The first report after a pause has an outdated slot, so the next sample replaces it.
		isReportOutdated := wasPaused
		wasPaused = n.signerTracker.RecordSampleTime(now)
		report := &signerhealth.Report{
			IsVoting:  n.isVoting(n.status.Load()) && n.GetStatus().State != client.NodeSyncing,
			FinalSlot: n.state.GetHead().Checkpoint.Slot,
		}
		n.signerTracker.RecordOwnState(report.IsVoting, report.FinalSlot)
		epoch := n.network.GetCurrentEpoch()
		if !epoch.IsSigner(n.self) {
			return nil
		}
		if head := n.state.GetHead(); head.Configuration.Number > 0 { // The guard needs a report from within the epoch.
			endSlot := n.state.GetEpochEndSlot(head.Configuration.Number - 1)
			isReportOutdated = isReportOutdated || (previous.FinalSlot <= endSlot && report.FinalSlot > endSlot)
		}
		report.Failures, _ = n.signerTracker.AssessSigners(now, epoch.Signers)
		connectedPeers := slices.DeleteFunc(slices.Clone(n.network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool {
			return peer == n.self || !n.signerTracker.IsConnected(peer)
		})
		if now.Sub(reportedAt) >= signerhealth.ReportInterval || isReportOutdated || report.IsVoting != previous.IsVoting || !slices.Equal(report.Failures, previous.Failures) {
			reportedAt, previous, informedPeers = now, *report, nil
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
	summary := n.signerTracker.SummarizeSigners(time.Now(), epoch.Signers, epoch.Quorum, n.state.GetHead().Checkpoint.Slot)
	health := client.SignerHealth{UnknownCount: summary.UnknownCount}
	for _, failure := range summary.Failures {
		health.Failed = append(health.Failed, client.FailedSigner{Member: epoch.GetMemberName(failure.Signer), Cause: failure.Cause.String()})
	}
	if summary.UnknownCount == 0 {
		health.ToleratedFailureCount = &summary.ToleratedCount
	}
	return health
}
