package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
)

// statusSnapshot is the core's status as other goroutines see it.
type statusSnapshot struct {
	takenAt time.Time
	// takenAtUnixMs is the wall clock's reading, which also advances while the host is suspended.
	takenAtUnixMs int64
	core          consensus.Status
	report        api.NodeStatus
	// committedAt is when the ledger was first seen at committedHeight.
	committedAt     time.Time
	committedHeight uint64
	connectivity    connectivity
	// membershipProblems is computed once for each epoch.
	epoch              *protocol.Epoch
	membershipProblems []string
	accountPool        ledger.AccountPoolUsage
}

// getAge needs both clocks: the monotonic one stops during a suspend, and the wall clock can step back.
func (s *statusSnapshot) getAge(now time.Time) time.Duration {
	return max(now.Sub(s.takenAt), now.Sub(time.UnixMilli(s.takenAtUnixMs)))
}

func (n *node) publishStatus(now time.Time) {
	status := n.replica.Load().Consensus.GetStatus(n.clock.GetTime())
	status = n.restrictOutdatedStatus(now, status)
	snapshot, previous := &statusSnapshot{takenAt: now, takenAtUnixMs: now.UnixMilli(), epoch: n.network.GetCurrentEpoch()}, n.status.Load()
	if previous != nil && previous.epoch == snapshot.epoch {
		snapshot.membershipProblems = previous.membershipProblems
	} else if int(n.member) < len(snapshot.epoch.Members) {
		snapshot.membershipProblems = listMembershipProblems(snapshot.epoch.Members[n.member], &n.Keys)
		if int(n.self) < len(snapshot.epoch.Members) {
			snapshot.membershipProblems = append(snapshot.membershipProblems, listProducerProblems(snapshot.epoch.Members[n.self], &n.Keys)...)
		}
	}
	snapshot.committedAt, snapshot.committedHeight = now, n.state.GetHead().Height
	if previous != nil && previous.committedHeight == snapshot.committedHeight {
		snapshot.committedAt = previous.committedAt
	}
	if int(n.member) < len(n.state.GetHead().Configuration.Members) {
		snapshot.accountPool = n.state.GetHead().GetAccountPoolUsage(n.member)
	}
	if previous != nil {
		snapshot.connectivity = previous.connectivity
	}
	snapshot.connectivity = n.measureConnectivity(snapshot.connectivity)
	checkpointTime := n.network.GetSlotTime(n.state.GetHead().Checkpoint.Slot)
	reason := snapshot.connectivity.diagnoseCutOff(now.Sub(snapshot.committedAt), checkpointTime)
	if snapshot.connectivity.isCutOff = reason != ""; snapshot.connectivity.isCutOff && status.State != consensus.StateSyncing {
		status.State, status.Reason, status.RefusesSubmissions = consensus.StateStalled, reason, status.RefusesSubmissions || !n.IgnoresStalls
	}
	// A node that is syncing may be in an epoch in which an earlier node with its number was removed.
	if members := snapshot.epoch.Members; status.State != consensus.StateSyncing && int(n.self) < len(members) &&
		members[n.self].State == protocol.MemberRemoved && members[n.member].State != protocol.MemberRemoved {
		status.State, status.Reason, status.RefusesSubmissions = consensus.StateStalled, "this secondary node has left the ledger; use another node of the member", true
	}
	status = restrictReadOnlyStatus(status, snapshot.epoch)
	snapshot.core, snapshot.report = status, n.buildReport(status, n.clock.GetWallClockOffset(), snapshot.connectivity.isCutOff)
	if status.State == consensus.StateReady { // A node that is behind may be in an epoch with replaced keys.
		snapshot.report.Warnings = slices.Concat(snapshot.report.Warnings, snapshot.membershipProblems, snapshot.connectivity.listWarnings(),
			listAccountPoolWarnings(snapshot.accountPool))
	}
	if n.status.Store(snapshot); previous != nil && previous.core.State != status.State {
		n.Logger.Info("state changed", "state", status.State, "reason", snapshot.report.Reason)
	}
}

func (n *node) buildReport(status consensus.Status, clockOffset time.Duration, isCutOff bool) api.NodeStatus {
	epoch, voting := n.network.GetCurrentEpoch(), &status.Voting
	peers := slices.DeleteFunc(slices.Clone(n.network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool { return peer == n.self })
	report := api.NodeStatus{
		State: client.NodeState(status.State), Reason: status.Reason, IsRefusingSubmissions: status.RefusesSubmissions,
		ClockOffsetMs: clockOffset.Milliseconds(),
		DAG: client.DAGStatus{
			SelectedTip: status.Tip.String(), SelectedTipSlot: uint64(status.TipSlot), BlueScore: status.BlueScore, TipCount: status.TipCount,
			OrphanCount: status.Fetching.PendingCount, BlockCount: status.Statistics.AcceptedBlockCount, RedBlockCount: status.Statistics.RedBlockCount,
			ReorganizationCount: status.Statistics.ReorganizationCount, TentativeOperationCount: status.Unfinalized.Operations,
		},
		Finality: client.FinalityStatus{
			Epoch: voting.View.Epoch, View: voting.ViewNumber, NotarizedSlot: uint64(voting.NotarizedSlot), TieBreakViewCount: voting.Statistics.TieBreakViewCount,
			SkippedViewCount: voting.Statistics.SkippedViewCount, SignerState: voting.Mode.String(), SignerReason: voting.Reason,
			SignerCount: voting.SignerCount, ReachableSignerCount: n.countReachable(epoch.Signers), Quorum: voting.Quorum,
		},
		Peers:    client.PeerCounts{ConnectedCount: n.countReachable(peers), TotalCount: len(peers)},
		Evidence: listEvidence(epoch, status),
	}
	observed := observations{isSigner: epoch.IsSigner(n.self), tipAge: n.getSlotAge(status.TipSlot), isReadOnly: epoch.IsReadOnly(), isCutOff: isCutOff}
	observed.isRemoved = int(n.self) < len(epoch.Members) && epoch.Members[n.self].State == protocol.MemberRemoved
	for _, signer := range epoch.Signers {
		if observed.isSigner && !n.isReachable(signer) {
			observed.unreachableSigners = append(observed.unreachableSigners, epoch.Members[signer].Name)
		}
	}
	observed.hasEverConnected = n.hasEverConnected()
	addDiagnosis(&report, observed)
	report.Warnings = append(report.Warnings, n.listStorageWarnings()...)
	return report
}

// isReachable reports whether member is this node or has a live connection to it.
func (n *node) isReachable(member protocol.MemberIndex) bool {
	_, isLive := n.transport.GetRoundTripTime(member)
	return isLive || member == n.self
}

func (n *node) countReachable(members []protocol.MemberIndex) (count int) {
	for _, member := range members {
		if n.isReachable(member) {
			count++
		}
	}
	return count
}

func listEvidence(epoch *protocol.Epoch, status consensus.Status) []client.Equivocation {
	evidence := []client.Equivocation{}
	for _, blocks := range status.Equivocations {
		evidence = append(evidence, client.Equivocation{Member: epoch.Members[blocks.Header.Producer].Name, Kind: "block",
			Detail: fmt.Sprintf("slot %d has the blocks %s and %s", blocks.Header.Slot, blocks.OtherHash, blocks.Header.Hash)})
	}
	for _, votes := range status.Voting.Evidence {
		evidence = append(evidence, client.Equivocation{Member: epoch.Members[votes.First.Signer].Name, Kind: "vote",
			Detail: fmt.Sprintf("view %s has the %s vote %x and the %s vote %x", votes.First.View,
				votes.First.Kind, votes.First.AppendTo(nil), votes.Second.Kind, votes.Second.AppendTo(nil))})
	}
	return evidence
}

// GetStatus implements api.NodeView.
func (n *node) GetStatus() api.NodeStatus {
	snapshot := n.status.Load()
	report := snapshot.report
	if fault := n.findBlockedLog(); fault != nil {
		if report.Warnings = append(slices.Clip(report.Warnings), fault.Error()); snapshot.epoch.IsSigner(n.self) {
			report.Finality.SignerState, report.Finality.SignerReason = "blocked", fault.Error()
		}
	}
	// Until it reaches the proven end of its epoch, the node's ledger may be the work of retired keys.
	if proven := n.network.GetProvenEpochs(); proven != nil && proven.Last.Number > snapshot.epoch.Number && report.State != client.NodeSyncing && !n.isMemberRemovedIn(snapshot.epoch) {
		report.State, report.IsRefusingSubmissions = client.NodeSyncing, true
		report.Reason = strings.TrimSuffix(fmt.Sprintf("catching up from epoch %d to epoch %d; %s", snapshot.epoch.Number, proven.Last.Number, report.Reason), "; ")
	}
	if n.snapshots.IsStateUnconfirmed() {
		report.State, report.IsRefusingSubmissions = client.NodeSyncing, true
		report.Reason = strings.TrimSuffix("waiting for the signers to attest the state of an unauthenticated backup; "+report.Reason, "; ")
	}
	if activity := n.snapshots.GetActivity(); activity != "" && report.State != client.NodeReady {
		if number := snapshot.epoch.Number; n.network.IsBeforeProvenEpoch(number) {
			activity = strings.TrimSuffix(fmt.Sprintf("catching up from epoch %d to epoch %d; %s; %s", number, n.network.GetPeerEpoch().Number, activity, diagnoseVoting(&report)), "; ")
		}
		report.State, report.Reason, report.IsRefusingSubmissions = client.NodeSyncing, activity, true
		if report.Peers.ConnectedCount == 0 {
			report.Reason += "; " + describeMissingPeers(n.hasEverConnected())
		}
	}
	if age := snapshot.getAge(time.Now()); age > replica.PauseThreshold {
		report.State, report.IsRefusingSubmissions = client.NodeSyncing, true
		report.Reason = fmt.Sprintf("consensus has not run for %s: the process or its disk was paused", age.Round(time.Second))
	}
	return report
}

// HasCaughtUp implements api.NodeView. Retired keys can sign a recent checkpoint, and an unauthenticated backup can hold any state.
func (n *node) HasCaughtUp() bool {
	snapshot := n.status.Load()
	return snapshot.core.HasCaughtUp && !n.network.IsBeforeProvenEpoch(snapshot.epoch.Number) && !n.snapshots.IsStateUnconfirmed()
}

// GetPeers implements api.NodeView.
func (n *node) GetPeers() []api.PeerStatus {
	var peers []api.PeerStatus
	for _, peer := range n.transport.GetPeers() {
		member := n.network.GetPeerEpoch().Members[peer.Member]
		capabilities, _ := n.transport.GetCapabilities(peer.Member)
		peers = append(peers, api.PeerStatus{
			Member: member.Name, Region: member.Region, Address: member.Address, IsConnected: peer.IsLive, LastError: peer.LastError,
			RoundTripTimeMs: float64(peer.RoundTripTime) / float64(time.Millisecond), ClockOffsetMs: peer.ClockOffset.Milliseconds(), ProtocolVersion: capabilities.ProtocolVersion,
			Path: string(peer.Path),
		})
	}
	return peers
}

// GetTentativeChain implements api.NodeView.
func (n *node) GetTentativeChain() []*ledger.Diff { return *n.tentativeChain.Load() }
