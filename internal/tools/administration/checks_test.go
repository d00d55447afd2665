package administration_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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

func TestPromotionNeedsASecondaryThatCouldSign(t *testing.T) {
	state := &administration.State{Current: &protocoltest.NewFixture(4, 4, 4).Genesis.Configuration}
	state.Current.Members = append(state.Current.Members, new(state.Current.Members[0].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})))
	action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{PromoteSecondary: 1}}
	state.Node = client.GovernanceNode{Member: "member-000", Secondary: "member-000/1"}
	require.NoError(t, state.CheckNode(0, action))
	state.Node.PromotionProblem = "the vote log was lost"
	require.ErrorContains(t, state.CheckNode(0, action), state.Node.PromotionProblem)
	state.Node = client.GovernanceNode{Member: "member-000"} // As for a repeat at the promoted node.
	require.ErrorContains(t, state.CheckNode(0, action), "another would demote it")
}

func TestAwaitLaterCheckpointOutlastsTheCheckpointOfTheState(t *testing.T) {
	var requestCount atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"checkpoint":{"slot":%d}}`, requestCount.Add(1))
	}))
	defer server.Close()
	node, err := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}})
	require.NoError(t, err)
	state := &administration.State{}
	state.Checkpoint.Slot = 2
	require.NoError(t, state.AwaitLaterCheckpoint(t.Context(), node))
	require.EqualValues(t, 3, requestCount.Load())
}
