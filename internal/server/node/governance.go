package node

import (
	"cmp"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
)

const (
	// reachabilityTimeout is how long CheckAvailability waits for dials before it refuses a change.
	reachabilityTimeout = 3 * time.Second
	// signerReportTimeout is how long it waits for the next report of a connected signer that does not vote.
	signerReportTimeout      = signerhealth.ReportInterval + 2*signerhealth.SampleInterval
	reachabilityPollInterval = 50 * time.Millisecond
)

// CheckAvailability implements api.NodeView. The guard tolerates a shortfall that the ledger already has, so
// outdated reports would weaken it. The change must therefore also pass by the connections alone, and keep a quorum.
func (n *node) CheckAvailability(current, next *protocol.Configuration) error {
	if next.ProtocolVersion > protocol.LatestVersion+1 {
		return fmt.Errorf("protocol_version is %d, but this node implements version %d: upgrade it first", next.ProtocolVersion, protocol.LatestVersion)
	}
	if err := n.checkRemovals(current, next); err != nil {
		return err
	}
	// A node keeps connections to only some members, so it dials the others before it refuses.
	if err := n.retryCheck(reachabilityTimeout, func() error { return governance.CheckAvailability(current, next, n.isAvailable) }); err != nil {
		return err
	}
	startTime := time.Now()
	return n.retryCheck(signerReportTimeout, func() error {
		nonVoters := n.signerTracker.ListNonVoters(time.Now(), n.network.GetCurrentEpoch().Signers)
		nonVoters = slices.Concat(nonVoters, n.listUnconfirmedSigners(), n.pollOutdatedFutureSigners(current, next, startTime))
		isVoting := func(member protocol.MemberIndex, protocolVersion uint32) bool {
			return n.isAvailable(member, protocolVersion) && !slices.Contains(nonVoters, member)
		}
		return cmp.Or(governance.CheckAvailability(current, next, isVoting), governance.CheckQuorum(current, next, isVoting))
	})
}

// listUnconfirmedSigners returns the signers whose node or key an epoch has replaced since their latest report.
// It searches the epochs of the last signerhealth.MaxReportAge, beyond which a report counts as missing anyway.
func (n *node) listUnconfirmedSigners() (signers []protocol.MemberIndex) {
	for previous, next := range n.iterateRecentTransitions(signerhealth.MaxReportAge) {
		for _, signer := range governance.ListReplacedSigners(previous, next) {
			if n.signerTracker.IsReportOutdated(signer, n.state.GetEpochEndSlot(previous.Number)) {
				signers = append(signers, signer)
			}
		}
	}
	return signers
}

// pollOutdatedFutureSigners returns the connected members that become signers in next, and have not shown since startTime that they have
// reached current. Such a node cannot recover a lost vote log before next starts, and needs a quorum of the other signers afterwards.
func (n *node) pollOutdatedFutureSigners(current, next *protocol.Configuration, startTime time.Time) []protocol.MemberIndex {
	var futureSigners []protocol.MemberIndex
	for member := range protocol.MemberIndex(len(current.Members)) {
		if next.IsSigner(member) && !current.IsSigner(member) && member != n.self && n.isReachable(member) {
			futureSigners = append(futureSigners, member)
		}
	}
	return n.snapshots.PollPeersBeforeEpoch(futureSigners, current.Number, startTime)
}

// checkRemovals gives the keepers one merge depth to copy each epoch's last entries from its signers, and then requires that they have.
func (n *node) checkRemovals(current, next *protocol.Configuration) error {
	err := governance.CheckRemovals(current, current, next)
	for previous := range n.iterateRecentTransitions(time.Duration(n.network.Timing.MergeDepthMs) * time.Millisecond) {
		if previous.Number < current.Number {
			err = cmp.Or(err, governance.CheckRemovals(previous, current, next))
		}
	}
	if err != nil {
		return err
	}
	return n.archive.CheckRemovals(current, next)
}

// iterateRecentTransitions yields each epoch that ended at most maxAge before the head, with its successor, from the latest on.
func (n *node) iterateRecentTransitions(maxAge time.Duration) iter.Seq2[*protocol.Configuration, *protocol.Configuration] {
	return func(yield func(previous, next *protocol.Configuration) bool) {
		head := n.state.GetHead()
		earliestTime := n.network.GetSlotTime(head.Checkpoint.Slot).Add(-maxAge)
		for next := head.Configuration; next.Number > 0; {
			previous, err := n.network.GetEpoch(next.Number - 1)
			if err != nil || n.network.GetSlotTime(n.state.GetEpochEndSlot(previous.Number)).Before(earliestTime) || !yield(previous.Configuration, next) {
				return
			}
			next = previous.Configuration
		}
	}
}

// retryCheck repeats check, and dials the unconnected peers, until it succeeds or timeout has passed.
func (n *node) retryCheck(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(reachabilityPollInterval) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		n.transport.DialUnconnectedPeers()
	}
}

// isAvailable implements governance.Availability by the connection and the advertised version, also for this node.
func (n *node) isAvailable(member protocol.MemberIndex, protocolVersion uint32) bool {
	capabilities, _ := n.transport.GetCapabilities(member)
	return n.isReachable(member) && capabilities.ProtocolVersion >= protocolVersion
}

// describeGovernanceNode tells an administrator whether a rotation or a signer's role is safe for this node.
func (n *node) describeGovernanceNode() client.GovernanceNode {
	description := client.GovernanceNode{Keys: n.Keys.listPublicKeys(), HasPaymentKey: n.Keys.hasPaymentKey(), SigningProblem: n.findSigningProblem()}
	for _, signer := range n.Keys.ExternalPayment {
		if key := signer.GetPublicKey(); n.submissions.CheckKey(key) != nil {
			description.Keys = slices.DeleteFunc(description.Keys, func(listed string) bool { return listed == key.String() })
		}
	}
	if n.isSecondary() {
		description.Secondary = n.network.GetPeerEpoch().GetMemberName(n.self)
		description.PromotionProblem, description.SigningProblem = description.SigningProblem, "it is a secondary node, and only the member's primary signs"
	}
	return description
}

// listPublicKeys returns the public half of every loaded key, in hexadecimal.
func (k *Keys) listPublicKeys() (publicKeys []string) {
	for _, signer := range k.ListBackupSigners() {
		publicKeys = append(publicKeys, signer.GetPublicKey().String())
	}
	for _, seed := range k.Memo {
		if key, err := ecdh.X25519().NewPrivateKey(seed[:]); err == nil {
			publicKeys = append(publicKeys, hex.EncodeToString(key.PublicKey().Bytes()))
		}
	}
	return publicKeys
}

// findSigningProblem disregards that the node may be a secondary.
func (n *node) findSigningProblem() string {
	status, key := n.GetStatus(), n.network.GetCurrentEpoch().GetMemberKeys(n.self).Consensus
	switch {
	case status.State != client.NodeReady:
		return fmt.Sprintf("the node is %s: %s", status.State, status.Reason)
	case !n.Keys.hasConsensusKey(key):
		return fmt.Sprintf("the node lacks the registered consensus key %s", key)
	case n.status.Load().core.Voting.NeedsRecovery:
		return "the vote log was lost, so the node votes only after a quorum of other signers has replied to it"
	}
	return ""
}
