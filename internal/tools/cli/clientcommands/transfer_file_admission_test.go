package clientcommands_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestFileMeetsItsPaymentsAfterItsCreditorsBranchIsAdmitted(t *testing.T) {
	t.Parallel()
	const branchBIC, row = apitest.CreditorBIC + "NYC", "usd," + apitest.CreditorBIC + "NYC,usd,1,USD,\n"
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	message := strings.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), apitest.CreditorBIC, branchBIC, 1)
	sendMessage := "transfer --file " + writeFile(t, "message.xml", []byte(message))
	var isPaid atomic.Bool
	go func() {
		defer isPaid.Store(true)
		expectOutput(t, sendMessage, "final")
		expectOutput(t, newFileCommand(t, payrollHeader+row), "final")
	}()
	ledger.FinalizeBatchesUntil("the payments", isPaid.Load)

	branch := protocoltest.NewMember(4)
	branch.BIC, branch.IsProducer, branch.IsSigner = branchBIC, false, false
	for member := range protocol.MemberIndex(4) {
		ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Admit: []protocol.Member{branch}}}.BuildOperation(member, uuid.New(), 0))
	}
	opening := protocol.Operation{Kind: protocol.KindOpenAccount, Member: 4, Creditor: 4, ID: uuid.New(), CreditAccount: []byte("usd"), Currency: protocol.CurrencyCode{'U', 'S', 'D'}}
	require.Equal(t, protocol.OutcomeApplied, ledger.CommitOperations(opening)[0].Outcome)
	ledger.StartFinalizingWithHeartbeat()

	expectOutput(t, sendMessage, "member-001/usd", "already sent")
	expectError(t, "transfer --file "+writeFile(t, "copy.xml", []byte(strings.Replace(message, apitest.FormatUETR(1), apitest.FormatUETR(2), 1))), "it equals payment")
	expectError(t, strings.Replace(newFileCommand(t, payrollHeader+row), "January", "Janury", 1), "it equals payment")
	results := runFile(t, newFileCommand(t, payrollHeader+row+strings.Replace(row, ",1,", ",2,", 1)))
	require.Equal(t, "final final member-001 member-004", formatStatuses(results)+" "+results[0].Creditor+" "+results[1].Creditor)

	// After the admission, the head office and the branch are different creditors.
	for _, bic := range []string{apitest.CreditorBIC, branchBIC} {
		expectOutput(t, "transfer --reference "+bic+" --file "+writeFile(t, "fee.csv", []byte(payrollHeader+"usd,"+bic+",usd,3,USD,\n")), "final")
	}
	expectError(t, "transfer --reference "+apitest.CreditorBIC+" --file "+writeFile(t, "fee.csv", []byte(payrollHeader+"usd,"+branchBIC+",usd,3,USD,\n")), "another creditor")
}

// The proxy presents member-002 as admitted under the BIC of a removed member-000.
func TestMemberDoesNotPayTheStatedIDsOfItsPredecessorAgain(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 3))
	ledger.StartFinalizingWithHeartbeat()
	send, successor := newExportCommand(t, "1"), ledger.Nodes[2]
	expectOutput(t, send, "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	setAPIToken(t, successor.Token)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/network" {
			successor.Handler.ServeHTTP(writer, request)
			return
		}
		response, network := httptest.NewRecorder(), client.Network{}
		successor.Handler.ServeHTTP(response, request)
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &network))
		network.Members[0].State, network.Members[2].BIC, network.Members[2].AdmissionPosition = "removed", apitest.DebtorBIC, 100
		require.NoError(t, json.MarshalWrite(writer, &network))
	})
	expectError(t, send, "the removed member member-000")
	expectOutput(t, newExportCommand(t, "2"), "final")
}

func TestRerunJudgesEarlierEqualPaymentsAmongAllRows(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	for _, amounts := range []string{"1 2", "3 4"} {
		expectOutput(t, newExportCommand(t, amounts), "final")
	}
	for rows, isRefused := range map[string]bool{"10 11 12 1 3": false, "20 21 22 5 7": true} {
		lines := strings.SplitAfter(addIDs(formatRows(strings.Fields(rows)...)), "\n")
		expectOutput(t, "transfer --file "+writeFile(t, "start.csv", []byte(strings.Join(lines[:4], ""))), "final")
		rerun := "transfer --file " + writeFile(t, "whole.csv", []byte(strings.Join(lines, "")))
		if !isRefused {
			expectOutput(t, rerun, "final")
			continue
		}
		for _, amounts := range []string{"5 6", "7 8"} { // Other files pay the unsent rows after the first run.
			expectOutput(t, newExportCommand(t, amounts), "final")
		}
		expectError(t, rerun, "it equals payment")
	}
}
