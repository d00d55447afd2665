package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCommandsDecideRecallAndReturn(t *testing.T) {
	const original, recallID = " member-000/" + transferID, "8a562c67-ca16-48ba-b074-000000000002"
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	selectNode := func(index int) {
		startProxy(t, ledger.Nodes[index].Handler.ServeHTTP)
		t.Setenv("LINDQVIST_API_TOKEN", ledger.Nodes[index].Token)
	}
	selectNode(1)
	expectOutput(t, "account policy usd --incoming require_acceptance --decision-timeout 1h", "final")
	expectOutput(t, "account usd", "require_acceptance within 1h")
	selectNode(0)
	expectOutput(t, "transfer --from usd --to member-001/usd --currency USD --amount 100 --memo Ada --no-wait --id "+transferID, transferID)
	ledger.WaitUntilStatus(ledger.Nodes[0], transferID, client.StatusReserved)
	selectNode(1)
	expectError(t, "transfer return --amount 1 --reason FOCR"+original, "no payment to return")
	expectOutput(t, "transfer reserved", transferID+" usd 100.00 USD", "Ada")
	expectOutput(t, "transfer accept"+original, "acceptance", "final")
	selectNode(0)
	expectOutput(t, "transfer recall --reason DUPL --id "+recallID+" "+transferID, "recall", "final")
	selectNode(1)
	expectOutput(t, "transfer refuse --reason CUST member-000/"+recallID, "recall_refusal", "final")
	expectOutput(t, "transfer return --amount 60 --reason FOCR"+original, "final")
	expectError(t, "transfer return --amount 60 --reason FOCR"+original, "AM09")
	expectOutput(t, "transfer show"+original, "final", "60.00", "at position 2")

	// Undecided rows delay no later stage of a file.
	selectNode(0)
	file := newFileCommand(t, "debit_account,creditor,credit_account,amount,currency\n"+strings.Repeat("usd,member-001,usd,1,USD\n", 128)+"usd,member-002,usd,1,USD\n")
	expectOutput(t, file+" --no-wait", "reserved member-001/usd", "member-002/usd")
}
