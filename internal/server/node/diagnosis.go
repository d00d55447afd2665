package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxTolerableClockOffset is the offset from the peers' clocks beyond which the status reports it.
	maxTolerableClockOffset = time.Second
	// maxListedSignerCount keeps a reason to a few lines.
	maxListedSignerCount = 5
)

// observations holds what a diagnosis needs beyond the status report.
type observations struct {
	// unreachableSigners is empty unless isSigner: only a signer keeps a connection to every signer.
	isSigner           bool
	unreachableSigners []string
	tipAge             time.Duration
	isRemoved          bool
	hasEverConnected   bool
	isReadOnly         bool // The state is then client.NodeStalled even if finality advances.
	isCutOff           bool // Likewise.
}

// addDiagnosis explains the likely causes in the reason of a node that is not ready, and in the
// warnings of one that is.
func addDiagnosis(report *client.NodeStatus, observed observations) {
	var findings []string
	for _, finding := range []string{diagnoseConnections(report, observed), diagnoseVoting(report), diagnoseClock(report)} {
		if finding != "" {
			findings = append(findings, finding)
		}
	}
	if report.State == client.NodeReady {
		report.Warnings = findings
	} else {
		report.Reason = strings.Join(append([]string{report.Reason}, findings...), "; ")
	}
}

func diagnoseConnections(report *client.NodeStatus, observed observations) string {
	finality := &report.Finality
	describeSigners := func(consequence string) string {
		return fmt.Sprintf("%d of %d signers are reachable, %s (unreachable: %s)",
			finality.ReachableSignerCount, finality.SignerCount, consequence, listNames(observed.unreachableSigners))
	}
	switch {
	case observed.isRemoved:
		return "this node or this member was removed from the ledger, so its peers refuse it; if it was registered again, set epochs_file to a new export"
	case report.Peers.ConnectedCount == 0:
		return describeMissingPeers(observed.hasEverConnected)
	case observed.isSigner && finality.ReachableSignerCount < finality.Quorum:
		return describeSigners(fmt.Sprintf("and a checkpoint needs %d", finality.Quorum))
	case report.State == client.NodeReady && observed.isSigner && finality.ReachableSignerCount == finality.Quorum:
		return describeSigners("so finality stalls if one more fails")
	case report.State != client.NodeStalled, observed.isReadOnly, observed.isCutOff:
		return ""
	case observed.tipAge > protocol.MaxFinalityLag:
		return fmt.Sprintf("the newest block is %s old, so no producer is running or reachable", observed.tipAge.Round(time.Second))
	case observed.isSigner:
		return "blocks arrive and enough signers are reachable, so too few of them vote: ask their operators for their status"
	}
	return "blocks arrive, so too few signers are running, reachable or voting: the status of a signer's node says which"
}

// hasEverConnected reports whether any peer has completed a handshake since the start.
func (n *node) hasEverConnected() bool {
	return slices.ContainsFunc(n.network.GetPeerEpoch().Peers, func(peer protocol.MemberIndex) bool {
		_, isKnown := n.transport.GetCapabilities(peer)
		return isKnown && peer != n.self
	})
}

// describeMissingPeers names epochs_file unless a connection has shown that the known addresses and keys are current.
func describeMissingPeers(hasEverConnected bool) string {
	const networkAdvice = "check this node's network, and the errors in 'lindqvist status peers'"
	if hasEverConnected {
		return "no peer is reachable: " + networkAdvice
	}
	return "no peer is reachable with the addresses and identity keys that this node knows: " +
		"if the members have changed theirs, set epochs_file to an export from a running node; otherwise " + networkAdvice
}

func diagnoseVoting(report *client.NodeStatus) string {
	if report.Finality.SignerReason == "" {
		return ""
	}
	return "this signer does not vote: " + report.Finality.SignerReason
}

func diagnoseClock(report *client.NodeStatus) string {
	offset, direction := time.Duration(report.ClockOffsetMs)*time.Millisecond, "behind"
	if offset.Abs() <= maxTolerableClockOffset {
		return ""
	}
	if offset < 0 {
		direction = "ahead of"
	}
	return fmt.Sprintf("this node's clock is %s %s its peers' clocks: synchronize it", offset.Abs(), direction)
}

// listMembershipProblems returns why a node with keys cannot pay or read new memos as member.
func listMembershipProblems(member *protocol.Member, keys *Keys) (problems []string) {
	if member.State == protocol.MemberSuspended {
		problems = append(problems, "this member is suspended, so it cannot pay, be paid or vote")
	}
	loadedKeys, memoKey := keys.listPublicKeys(), member.Keys.Memo[len(member.Keys.Memo)-1]
	if member.Keys.Payment == (protocol.PublicKey{}) {
		problems = append(problems, "the payment key is revoked, so this member cannot pay until 'lindqvist governance update' sets a new one")
	} else if keys.hasPaymentKey() && !slices.Contains(loadedKeys, member.Keys.Payment.String()) {
		problems = append(problems, fmt.Sprintf("the node lacks the registered payment key %s, so it cannot sign transfers", member.Keys.Payment))
	}
	if !slices.Contains(loadedKeys, memoKey.String()) {
		problems = append(problems, fmt.Sprintf("the node lacks the registered memo key %s, so it cannot decrypt new memos", memoKey))
	}
	return problems
}

// listProducerProblems returns why a node with keys cannot produce as self. A signer's own diagnosis names that key.
func listProducerProblems(self *protocol.Member, keys *Keys) []string {
	if !self.IsProducer || self.IsSigner || keys.hasConsensusKey(self.Keys.Consensus) {
		return nil
	}
	return []string{fmt.Sprintf("the node lacks the registered consensus key %s, so it cannot produce blocks", self.Keys.Consensus)}
}

func listNames(names []string) string {
	if len(names) <= maxListedSignerCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedSignerCount], ", "), len(names)-maxListedSignerCount)
}
