package node

import (
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

func TestSigningProblemNamesItsCause(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	for _, test := range []struct {
		state         client.NodeState
		keyOwner      protocol.MemberIndex
		needsRecovery bool
		expected      string
	}{
		{state: client.NodeReady},
		{state: client.NodeReady, needsRecovery: true, expected: "the vote log was lost"},
		{state: client.NodeReady, keyOwner: 1, expected: "lacks the registered consensus key"},
		{state: client.NodeSyncing, expected: "the node is syncing"},
	} {
		n, now := &node{network: network, snapshots: &snapshot.Service{}}, time.Now()
		n.Keys.Consensus = protocoltest.GetSeed(test.keyOwner, "consensus")
		status := &statusSnapshot{takenAt: now, takenAtUnixMs: now.UnixMilli()}
		status.report.State, status.core.Voting.NeedsRecovery = test.state, test.needsRecovery
		n.status.Store(status)
		if actual := n.describeGovernanceNode().SigningProblem; !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%+v: signing problem %q", test, actual)
		}
	}
}
