package operatorcommands_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestTokenAppliesToAllNodesOfAMemberAndSurvivesALostDisk(t *testing.T) {
	testtier.RequireFull(t)
	testtier.AvoidMidnight()
	ledger, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 4, SecondaryCount: 1}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, ledger.Stop()) })
	var nodes []*runningNode
	for _, description := range ledger.Nodes {
		nodes = append(nodes, startNode(t, filepath.Join(ledger.Directory, description.GetName())))
	}
	const primary, secondary = 0, 4
	nodes[secondary].selectInRole("member-000/1")
	token, err := nodes[primary].CreateToken(t.Context(), client.TokenRequest{
		Name: "payroll", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "20", ApprovalThreshold: "9"}},
	})
	devnettest.RequireNoError(t, err)
	waitForOutcome := func(index int, id, amount, expectedCode string) {
		node := devnettest.NewClient(t, devnet.Node{APIURL: ledger.Nodes[index].APIURL, APIToken: token.Secret}, nil)
		transfer := client.TransferRequest{ID: id, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD"}
		devnettest.WaitUntil(t, "the code "+expectedCode+" for "+amount, func() bool {
			_, err := node.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
			if err == nil && expectedCode != "" {
				t.Fatalf("node %d paid %s, expected %s", index, amount, expectedCode)
			}
			return err == nil || client.HasCode(err, expectedCode)
		})
	}
	id := uuid.NewString()
	waitForOutcome(primary, id, "10", client.CodeApprovalRequired)
	approvals, err := nodes[primary].ListApprovals(t.Context())
	devnettest.RequireNoError(t, err)
	_, err = nodes[primary].DecideApproval(t.Context(), approvals[0].ID, client.ApprovalApproved)
	devnettest.RequireNoError(t, err)
	waitForOutcome(secondary, id, "10", "")
	waitForOutcome(primary, uuid.NewString(), "9", "")

	nodes[secondary].stopNode()
	devnettest.RequireNoError(t, os.RemoveAll(ledger.Nodes[secondary].DataDirectory))
	nodes[secondary] = startNode(t, nodes[secondary].directory)
	waitForOutcome(secondary, uuid.NewString(), "1", client.CodeLimitExceeded)
	waitForOutcome(secondary, id, "10", "")
	_, err = nodes[secondary].RevokeToken(t.Context(), "payroll")
	devnettest.RequireNoError(t, err)
	waitForOutcome(primary, uuid.NewString(), "2", client.CodeUnauthenticated)
}
