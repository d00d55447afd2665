package clientcommands

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a node's state, checkpoint, DAG and peers",
		Long:  "Show a node's state, checkpoint, DAG and peers. The exit status is non-zero unless the node is ready.",
		Args:  cobra.NoArgs,
	}
	environment := newEnvironment(command)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		status, err := apiClient.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if err := environment.printResult(command, &status, describeStatus(&status)); err != nil {
			return err
		}
		if status.State != client.NodeReady {
			return fmt.Errorf("the node is %s: %s", status.State, status.Reason)
		}
		return nil
	})
	command.AddCommand(&cobra.Command{Use: "peers", Short: "List the node's peer connections", Args: cobra.NoArgs, RunE: environment.withClient(environment.showPeers)})
	return command
}

func describeStatus(status *client.StatusReport) []field {
	submissions := "accepted"
	if status.IsRefusingSubmissions || status.State == client.NodeSyncing {
		submissions = "refused"
	} else if status.PaymentProblem != "" {
		submissions = "this node cannot pay: " + status.PaymentProblem
	}
	finality, dag := &status.Finality, &status.DAG
	signers := fmt.Sprintf("%d of %d reachable, quorum %d", finality.ReachableSignerCount, finality.SignerCount, finality.Quorum)
	if finality.SignerState == "observing" && finality.SignerReason == "" {
		signers += " (this node is no signer, so it connects to only some)"
	}
	fields := []field{
		{"Member", status.Member},
		{"State", string(status.State)},
		{"Reason", status.Reason},
		{"Submissions", submissions},
		{"Checkpoint", formatCheckpoint(status.Checkpoint)},
		{"Checkpoint age", status.Time.Sub(status.Checkpoint.Time).Round(time.Millisecond).String()},
		{"Log root", status.Checkpoint.LogRoot},
		{"Finality", fmt.Sprintf("epoch %d, view %d, notarized slot %d; %d skipped views, %d nominator turns",
			finality.Epoch, finality.View, finality.NotarizedSlot, finality.SkippedViewCount, finality.TieBreakViewCount)},
		{"Signers", signers},
		{"Failed signers", formatSignerHealth(status.Signers)},
		{"Low balances", strings.Join(status.LowBalanceAccounts, ", ")},
		{"This signer", strings.TrimSuffix(finality.SignerState+": "+finality.SignerReason, ": ")},
		{"DAG", fmt.Sprintf("blue score %d, %d tips, %d of %d blocks red, %d tentative operations", dag.BlueScore, dag.TipCount, dag.RedBlockCount, dag.BlockCount, dag.TentativeOperationCount)},
		{"Peers", fmt.Sprintf("%d of %d connected", status.Peers.ConnectedCount, status.Peers.TotalCount)},
		{"Clock offset", fmt.Sprintf("%d ms (positive if this node's clock is behind)", status.ClockOffsetMs)},
	}
	if archive := status.Archive; archive != nil && len(archive.Ranges) > 0 {
		fields = append(fields, field{"Archive", fmt.Sprintf("each range has at least %d of %d keepers, %d required; %d entries to download",
			archive.Ranges[0].KeeperCount, archive.KeeperCount, archive.RequiredKeeperCount, archive.MissingEntryCount)})
	}
	fields = append(fields, describeGovernanceHealth(&status.Governance)...)
	for _, warning := range status.Warnings {
		fields = append(fields, field{"Warning", warning})
	}
	for _, evidence := range status.Evidence {
		fields = append(fields, field{"Equivocation", fmt.Sprintf("%s signed conflicting %ss: %s", evidence.Member, evidence.Kind, evidence.Detail)})
	}
	return fields
}

func (e *environment) showPeers(command *cobra.Command, apiClient *client.Client, _ []string) error {
	peers, err := apiClient.GetPeers(command.Context())
	if err != nil {
		return err
	}
	if e.isJSON {
		return printJSON(command.OutOrStdout(), &client.PeerList{Peers: peers})
	}
	rows := [][]string{{"MEMBER", "REGION", "ADDRESS", "CONNECTION"}}
	for _, peer := range peers {
		connection := strings.TrimSuffix("disconnected: "+peer.LastError, ": ")
		if peer.IsConnected {
			connection = fmt.Sprintf("round trip %.1f ms, clock offset %d ms", peer.RoundTripTimeMs, peer.ClockOffsetMs)
			connection += map[string]string{"datagrams": ", over UDP", "tcp_fallback": ", over TCP because UDP is blocked"}[peer.Path]
		}
		rows = append(rows, []string{peer.Member, peer.Region, peer.Address, connection})
	}
	return printTable(command.OutOrStdout(), rows)
}

func describeGovernanceHealth(health *client.GovernanceHealth) []field {
	if health.ActiveMemberCount == 0 { // The node is of an earlier release.
		return nil
	}
	text := fmt.Sprintf("a proposal needs %d of %d members; unreachable: %s; ",
		health.RequiredVoteCount, health.ActiveMemberCount, cmp.Or(strings.Join(health.UnreachableMembers, ", "), "none"))
	if health.ToleratedLossCount < 0 {
		text += fmt.Sprintf("%d of them must return", -health.ToleratedLossCount)
	} else {
		text += fmt.Sprintf("%d more may be lost", health.ToleratedLossCount)
	}
	if health.UnknownCount > 0 {
		text += fmt.Sprintf(" (%d not probed yet)", health.UnknownCount)
	}
	fields := []field{{"Governance", text}}
	for _, proposal := range health.UnvotedProposals {
		fields = append(fields, field{"Not voted on", fmt.Sprintf("proposal %s by %s, with %d of %d votes, expires at %s",
			proposal.Hash, proposal.Proposer, proposal.VoteCount, health.RequiredVoteCount, formatTime(proposal.ExpiresAt))})
	}
	return fields
}

func formatSignerHealth(health client.SignerHealth) string {
	var names []string
	for _, failed := range health.Failed {
		names = append(names, fmt.Sprintf("%s (%s)", failed.Member, failed.Cause))
	}
	text := strings.Join(names, ", ")
	switch count := health.ToleratedFailureCount; {
	case count == nil:
		return strings.TrimPrefix(text+"; the state of some signers is unknown", "; ")
	case *count < 0:
		return fmt.Sprintf("%s; finality needs %d of them", text, -*count)
	default:
		return fmt.Sprintf("%s; %d more may fail", cmp.Or(text, "none"), *count)
	}
}
