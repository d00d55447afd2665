package administration_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func TestReadinessNeedsTheMembersOwnNodeAbleToSign(t *testing.T) {
	state := &administration.State{Current: &protocoltest.NewFixture(5, 4, 4).Genesis.Configuration}
	action := governance.Action{Type: governance.ActionReady, Change: &governance.Change{Roles: []governance.Roles{{Member: "member-004", IsSigner: true}}}}
	state.Node = client.GovernanceNode{Member: "member-004"}
	if err := state.CheckNode(4, action); err != nil {
		t.Fatal(err)
	}
	for expected, node := range map[string]client.GovernanceNode{
		"the node cannot sign: the vote log was lost": {Member: "member-004", SigningProblem: "the vote log was lost"},
		`through the node of "member-000"`:            {Member: "member-000"},
	} {
		state.Node = node
		if err := state.CheckNode(4, action); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}
