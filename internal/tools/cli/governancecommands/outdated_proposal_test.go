package governancecommands

import (
	"fmt"
	"io"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// Members 0 and 3 have voted for the outdated proposal, and member 3, its proposer, does not withdraw it.
func TestChangeOfAnOutdatedProposalIsEnactedWithNewVotesOnly(t *testing.T) {
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			fixture := protocoltest.NewFixture(4, 4, 4)
			fixture.Genesis.Configuration.ProtocolVersion = version
			ledger := apitest.NewLedgerFrom(t, 1, fixture)
			commitProposal := func(weight uint16, members ...protocol.MemberIndex) {
				change := &governance.Change{QuotaWeights: []governance.QuotaWeight{{Member: "member-001", Weight: weight}}}
				for _, member := range members {
					ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{byte(weight)}, 0))
				}
			}
			commitProposal(3, 3, 0)
			commitProposal(2, 0, 1, 2)
			ledger.StartFinalizing()
			node := ledger.Nodes[0]
			server := httptest.NewServer(node.Handler)
			defer server.Close()
			t.Setenv("LINDQVIST_API_TOKEN", node.Token)
			for member, expectedWeight := range []int{2, 2, 3} {
				keyFile := filepath.Join(t.TempDir(), "administration.key")
				require.NoError(t, config.WriteKey(keyFile, config.PurposeAdministration, protocoltest.GetSeed(protocol.MemberIndex(member), "administration")))
				command := NewCommand()
				command.SetOut(io.Discard)
				command.SetArgs([]string{"propose", "--api-url", server.URL, "--key", keyFile, "--quota-weight", "member-001=3"})
				require.NoError(t, command.ExecuteContext(t.Context()))
				state, err := administration.FetchState(t.Context(), node.Client)
				require.NoError(t, err)
				require.EqualValues(t, expectedWeight, state.Current.Members[1].QuotaWeight, "after the vote of member %d", member)
			}
		})
	}
}
