package devnet

import (
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDemoDoesNotWaitForAnAcceptance(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizing()
	debtor, creditor := ledger.Nodes[0], ledger.Nodes[1]
	creditorClient, err := client.New(client.Config{Node: client.Endpoint{URL: creditor.URL, Token: creditor.Token}})
	if err != nil {
		t.Fatal(err)
	}
	policy := client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "require_acceptance"}
	_, err = creditorClient.SetAccountPolicy(t.Context(), policy, client.Options{Wait: true})
	if err != nil {
		t.Fatal(err)
	}

	var devnet Devnet
	devnet.Nodes = []Node{{Member: "member-000", APIURL: debtor.URL, APIToken: debtor.Token}}
	var output strings.Builder
	err = devnet.runDemo(t.Context(), &output, []exampleTransfer{{TransferRequest: client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: demoAmount, Currency: "USD",
	}}})
	if err != nil || !strings.Contains(output.String(), "reserved") {
		t.Errorf("expected the status reserved, actual output %q and error %v", output.String(), err)
	}
}
