package clientcommands_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestMessageWithNewUETRsAndANewMessageIDIsRefused(t *testing.T) {
	t.Parallel()
	connectLedger(t, apitest.NewMessageLedger(t, 1)).StartFinalizingWithHeartbeat()
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), apitest.FormatCreditTransfer(2))
	export := strings.NewReplacer(apitest.FormatUETR(1), apitest.FormatUETR(3), apitest.FormatUETR(2), apitest.FormatUETR(4), "<MsgId>M1", "<MsgId>M2").Replace(message)
	expectOutput(t, "transfer --file "+writeFile(t, "message.xml", []byte(message)), "final")
	expectError(t, "transfer --file "+writeFile(t, "export.xml", []byte(export)), "it equals payment")
	expectOutput(t, "account usd", "Balance: 999980.00 USD")
}

func TestLateRetryOfAMessageDoesNotPayWhatAnotherMessagePaid(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	submitMessage := func(message string, options client.MessageOptions) (client.MessageReport, error) {
		return ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(message), options, client.Options{Wait: true})
	}
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	report, err := submitMessage(message, client.MessageOptions{DebitAccount: "payroll"})
	require.NoError(t, err)
	require.Equal(t, "RJCT", report.GroupStatus)
	replacement := strings.NewReplacer("<UETR>"+apitest.FormatUETR(1)+"</UETR>", "", "<MsgId>M1", "<MsgId>M2").Replace(message)
	report, err = submitMessage(replacement, client.MessageOptions{Reference: "urgent"})
	require.NoError(t, err)
	require.Equal(t, "ACSC", report.GroupStatus)
	advanceDays(ledger, 15)
	_, err = submitMessage(message, client.MessageOptions{RetriesRejected: true})
	require.True(t, client.HasCode(err, client.CodeEqualPayment), err)
}

func TestCancellationOfAReferenceStopsItsPendingRows(t *testing.T) {
	t.Parallel()
	for name, cancelRows := range map[string]func(t *testing.T, node *apitest.Node){
		"command": func(t *testing.T, _ *apitest.Node) {
			output, err := runCommand(t, "transfer --cancel --reference January")
			if err != nil || strings.Count(output, "DS02") != 2 {
				t.Errorf("expected 2 cancelled rows, actual %q and error %v", output, err)
			}
		},
		"API": func(t *testing.T, node *apitest.Node) {
			results, err := node.Client.CancelFile(t.Context(), "January")
			if err != nil || len(results) != 2 || results[0].Reason != "DS02" || results[1].Reason != "DS02" {
				t.Errorf("expected 2 cancelled rows, actual %v and error %v", results, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := startLedger(t, 1)
			storeRows(t, ledger, newAmountsCommand(t, "1 2"))
			ledger.DelayBatches(2)
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() { cancelRows(t, ledger.Nodes[0]) })
			batches := ledger.DelayBatches(2) // No entry has been added, so no barrier has passed.
			ledger.CommitDelayedBatches(batches)
			ledger.StartFinalizingWithHeartbeat()
			require.Equal(t, protocol.KindCancellation, batches[0].Operations[0].Kind)
		})
	}
}

func TestCancellationOfAReferenceReportsThatItsRowsArePaid(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newAmountsCommand(t, "1 2"), "final")
	expectError(t, "transfer --cancel --reference January", "2 of 2 payments were paid or reserved before their cancellation")
	results, err := ledger.Nodes[0].Client.CancelFile(t.Context(), "January")
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.Equal(t, client.StatusFinal, results[0].Status)
}

func TestNoReleasedCommandPaysAMessageOfVersion3WithoutItsUETR(t *testing.T) {
	runOnReleases(t, allReleases, func(t *testing.T, _ string, payer releasedCommand) {
		fixture := protocoltest.NewVersion3Fixture(4, 4, 4)
		members := fixture.Genesis.Configuration.Members
		members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
		ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, fixture))
		ledger.StartFinalizingWithHeartbeat()
		message := formatAccountMessage("<Id><Othr><Id>12345</Id></Othr></Id>")
		output, err := payer.runLine(t, newFileCommand(t, strings.Replace(message, "</PmtId>", "<UETR>"+apitest.FormatUETR(1)+"</UETR></PmtId>", 1)))
		require.NoError(t, err, output)
		ledger.CommitActivation(protocol.Version4)
		advanceDays(ledger, 30)
		runOnReleases(t, allReleases, func(t *testing.T, _ string, repeater releasedCommand) {
			output, err := repeater.runLine(t, newFileCommand(t, message))
			require.Error(t, err, output)
			expectOutput(t, "account usd", "Balance: 999999.00 USD")
		})
	})
}

func TestControlSumConfirmsNoCutCreditorOrDebitAccount(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	for lastColumn, content := range map[string]string{
		"creditor":      "debit_account,credit_account,amount,currency,creditor\nusd,usd,1,USD,member-001",
		"debit_account": "creditor,credit_account,amount,currency,debit_account\nmember-001,usd,1,USD,",
	} {
		expectError(t, newFileCommand(t, content)+" --from usd --control-sum 1 --dry-run", "no sum confirms its "+lastColumn)
	}
}

func TestEveryTimeWithoutAUTCOffsetNeedsATimeZone(t *testing.T) {
	t.Parallel()
	connectLedger(t, apitest.NewMessageLedger(t, 1))
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	for _, name := range []string{"FrTm", "TillTm", "RjctTm", "CLSTm"} {
		content := strings.Replace(message, "<ChrgBr>", fmt.Sprintf("<SttlmTmReq><%s>12:00:00</%[1]s></SttlmTmReq><ChrgBr>", name), 1)
		expectError(t, newFileCommand(t, content)+" --dry-run", name+` "12:00:00" is in an unknown time zone`)
	}
	envelope := "<Envelope><AppHdr><BizMsgIdr>B1</BizMsgIdr><BizPrcgDt>2020-01-25T08:00:00</BizPrcgDt></AppHdr>" + message + "</Envelope>"
	expectError(t, newFileCommand(t, envelope)+" --dry-run", `BizPrcgDt "2020-01-25T08:00:00" is in an unknown time zone`)
}

func TestRerunOfAFileWithoutIDsAtALaggingNodeIsARepeat(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	send := newAmountsCommand(t, "1")
	first := runFile(t, send)[0]
	require.Eventually(t, func() bool { return time.Now().After(first.Time) }, time.Minute, time.Millisecond)
	hideEntries(t, ledger, 0, "/v1/notes")
	rerun := runFile(t, send)[0]
	require.Equal(t, []any{first.ID, client.StatusFinal, true}, []any{rerun.ID, rerun.Status, rerun.IsRepeat})
}

func TestRetryOfAnExpiredOrRefusedVersion3RowDoesNotRefuseItsEqualRow(t *testing.T) {
	t.Parallel()
	for name, sendUnpaidRows := range map[string]func(t *testing.T, ledger *apitest.Ledger, line string){
		"expired": func(t *testing.T, ledger *apitest.Ledger, line string) {
			results := runFile(t, line)
			ledger.DelayBatches(len(results))
			ledger.AdvanceTime(10 * time.Minute)
			ledger.CommitOperations()
			ledger.StartFinalizingWithHeartbeat()
			for _, result := range results {
				ledger.WaitUntilStatus(ledger.Nodes[0], result.ID, client.StatusExpired)
			}
		},
		"refused": func(t *testing.T, ledger *apitest.Ledger, line string) {
			ledger.StartFinalizingWithHeartbeat()
			setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
			for _, result := range runFile(t, line) {
				ledger.WaitUntilStatus(ledger.Nodes[0], result.ID, client.StatusReserved)
				ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
				refusal := client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: result.ID, Reason: "AC01"}
				_, err := ledger.Nodes[1].Client.RefuseTransfer(t.Context(), refusal, client.Options{Wait: true})
				require.NoError(t, err)
			}
			setIncomingPolicy(t, ledger, client.IncomingAutomatic)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := connectLedger(t, apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4)))
			send := newExportCommand(t, "400000 400000")
			sendUnpaidRows(t, ledger, send+" --no-wait")
			ledger.CommitActivation(protocol.Version4)
			expectOutput(t, "transfer --from usd --to member-002/usd --amount 500000 --currency USD", "Status: final")
			require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, send+" --retry-rejected")))
			expectOutput(t, "account issue usd --amount 400000 --currency USD", "Status: final")
			require.Equal(t, "final final", formatStatuses(runFile(t, send+" --retry-rejected")))
			expectError(t, newAmountsCommand(t, "400000"), "it equals payment")
		})
	}
}
