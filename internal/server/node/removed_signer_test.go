package node

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// withholdLastFinalization wraps send, and drops the finalize votes and certificates of an epoch's end, and all history.
func withholdLastFinalization(self protocol.MemberIndex, send func(protocol.Envelope)) func(protocol.Envelope) {
	endsEpoch := func(statement protocol.Statement) bool {
		return statement.Kind == protocol.VoteFinalize && statement.Checkpoint.EndsEpoch()
	}
	return func(envelope protocol.Envelope) {
		switch message := envelope.Message.(type) {
		case *finality.VoteMessage:
			if slices.Contains(envelope.Recipients, self) { // A signer counts its own votes when it receives them.
				send(protocol.NewEnvelope(self, message))
			}
			votes := slices.DeleteFunc(slices.Clone(message.Votes), func(vote protocol.Vote) bool { return endsEpoch(vote.Statement) })
			if envelope.Message = (&finality.VoteMessage{Votes: votes}); len(votes) == 0 {
				return
			}
		case *finality.CertificateMessage:
			if slices.ContainsFunc(message.Certificates, func(certificate *protocol.Certificate) bool { return endsEpoch(certificate.Statement) }) {
				return
			}
		case *catchup.HistoryResponse:
			return
		}
		send(envelope)
	}
}

// The removed signer and one of the four that remain stop before their last votes have reached a peer.
func TestKnownIssueOfARemovedSignerThatStopsEarlyStillShows(t *testing.T) {
	testtier.RequireFull(t)
	const signerCount, crashed, removed = 5, 3, 4
	c := startFixtureCluster(t, protocoltest.NewFixture(signerCount, signerCount, signerCount), func(member protocol.MemberIndex, config *Config) {
		if config.StallTimeout = testTimeout / 2; member >= crashed {
			config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
				return withholdLastFinalization(member, send)
			}
		}
	})
	removal := &governance.Change{Remove: []string{c.nodes[removed].config.Member}}
	c.submitVotes(removed, governance.ActionPropose, removal, 0, 1, 2)
	c.submitVotes(removed, governance.ActionReady, removal, 0, 1, 2, 3)
	c.submitVotes(removed, governance.ActionPropose, removal, 3) // Only those two commit the deciding vote.
	c.nodes[removed].waitUntil(t, "the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	for _, withholding := range c.nodes[crashed:] {
		withholding.stopNode()
	}
	var epoch uint32
	c.nodes[0].waitUntil(t, "a stall or the next epoch", func(status client.StatusReport) bool {
		epoch = status.Checkpoint.Epoch
		return status.State == client.NodeStalled || epoch > 0
	})
	testtier.RequireKnownIssue(t, "removed-signer-stopped-early-stalls-ledger", epoch == 0)

	config := c.nodes[removed].config
	config.Hooks.WrapSend = nil
	c.startNode(removed, config)
	c.nodes[0].waitUntil(t, "finality in the next epoch", func(status client.StatusReport) bool {
		return status.Checkpoint.Epoch == 1 && status.State == client.NodeReady
	})
}
