package governancecommands

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

// Member 2 moves its node after the command has signed the deciding vote for a move of member 3.
func TestCommandSignsARejectedDecidingVoteAgain(t *testing.T) {
	for name, unreachableMembers := range map[string][]protocol.MemberIndex{"safe": nil, "unsafe": {2}} {
		t.Run(name, func(t *testing.T) {
			ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(4, 4, 4))
			node, move := ledger.Nodes[0], governance.Update{Address: "127.0.0.1:100"}
			change := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: move}}}
			for member := range protocol.MemberIndex(2) {
				ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{1}, 0))
			}
			moveNode := sync.OnceFunc(func() {
				ledger.CommitOperations(governance.Action{Type: governance.ActionUpdate, Update: &move}.BuildOperation(2, protocol.OperationID{1}, 0))
				node.SetUnreachable(unreachableMembers...)
				ledger.StartFinalizing()
			})
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPost {
					moveNode()
				}
				node.Handler.ServeHTTP(writer, request)
			}))
			defer server.Close()
			keyFile := filepath.Join(t.TempDir(), "administration.key")
			require.NoError(t, config.WriteKey(keyFile, config.PurposeAdministration, protocoltest.GetSeed(3, "administration")))
			t.Setenv("LINDQVIST_API_TOKEN", node.Token)
			var output bytes.Buffer
			command := NewCommand()
			command.SetOut(&output)
			command.SetErr(&output)
			command.SetArgs([]string{"vote", "--api-url", server.URL, "--key", keyFile, change.ComputeHash().String()})
			if err := command.ExecuteContext(t.Context()); unreachableMembers == nil {
				require.NoError(t, err)
				require.Contains(t, output.String(), "it was enacted")
			} else {
				require.ErrorContains(t, err, "2 of 4 signers would be available")
			}
		})
	}
}
