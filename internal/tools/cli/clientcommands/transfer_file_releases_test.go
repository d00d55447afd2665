package clientcommands_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// releasedCommand is the executable of an earlier release.
type releasedCommand string

// runLine is runCommand for c. It returns the standard output and error.
func (c releasedCommand) runLine(t *testing.T, line string) (string, error) {
	command := exec.CommandContext(t.Context(), string(c), strings.Split(line, " ")...)
	command.Env = append(buildEnvironment(t), "XDG_CACHE_HOME="+t.TempDir()) // Release 0.1.0 stores markers there.
	output, err := command.CombinedOutput()
	return string(output), err
}

func runOnReleases(t *testing.T, versions []string, test func(t *testing.T, version string, released releasedCommand)) {
	for _, version := range versions {
		t.Run(version, func(t *testing.T) { test(t, version, releasedCommand(testtier.RequireRelease(t, version))) })
	}
}

var allReleases = []string{"0.1.0", "0.2.0", "0.3.0"}

func startVersion3Ledger(t *testing.T) *apitest.Ledger {
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)))
	ledger.StartFinalizingWithHeartbeat()
	return ledger
}

// sendHalf runs the file command line of released, of which only the first rowCount transfers reach the node.
func sendHalf(t *testing.T, ledger *apitest.Ledger, released releasedCommand, line string, rowCount int) {
	var mutex sync.Mutex
	isAdmitted := map[string]bool{}
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		var bulk client.BulkRequest
		_ = json.Unmarshal([]byte(readBody(request)), &bulk) // Any other request has no transfers.
		mutex.Lock()
		defer mutex.Unlock()
		for index, transfer := range bulk.Transfers {
			if len(isAdmitted) < rowCount {
				isAdmitted[transfer.ID] = true
			} else if !isAdmitted[transfer.ID] {
				if _, err := ledger.Nodes[0].Client.SubmitTransfers(t.Context(), bulk.Transfers[:index], client.Options{Wait: true}); err != nil {
					t.Error(err)
				}
				writer.WriteHeader(http.StatusForbidden)
				fmt.Fprint(writer, `{"type":"urn:lindqvist:problem:limit_exceeded", "status": 403, "code": "limit_exceeded"}`)
				return
			}
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	output, err := released.runLine(t, line)
	require.Error(t, err, output)
	connectLedger(t, ledger)
}

func TestHalfSentFileOfEachReleasePaysEachRowOnce(t *testing.T) {
	runOnReleases(t, allReleases, func(t *testing.T, version string, released releasedCommand) {
		ledger := startVersion3Ledger(t)
		formatCommand := func(reference, rows string) string {
			return strings.Replace(newFileCommand(t, payrollHeader+rows), "January", reference, 1)
		}
		const lastRow = "usd,member-002,usd,100,USD,Cy\n"
		send := formatCommand("StRaße", payrollRows+lastRow)
		sendHalf(t, ledger, released, send, 1)
		expectOutput(t, "account usd", "Balance: 999990.00 USD")
		ledger.CommitActivation(protocol.Version4)
		advanceDays(ledger, 30)

		expectError(t, formatCommand("STRASSE", payrollRows+lastRow), "row 2: it equals payment")
		if version == "0.1.0" {
			expectError(t, send, "finish the file with that release")
			output, err := released.runLine(t, send+" --resume")
			require.Error(t, err, "the node cannot tell the second of two equal rows from a repeat of the first: %s", output)
			_, unpaidRows, _ := strings.Cut(payrollRows+lastRow, "\n")
			require.Equal(t, "final final final", formatStatuses(runFile(t, formatCommand("remainder", unpaidRows)+" --allow-equal-payments")))
		} else {
			rows := strings.SplitAfter(payrollRows, "\n")
			expectError(t, formatCommand("StRaße", rows[0]+rows[1]+lastRow+rows[2]), "may still be in transit")
			expectError(t, formatCommand("StRaße", payrollRows+lastRow+lastRow), "may still be in transit")
			require.Equal(t, "final final final final", formatStatuses(runFile(t, send)))
		}
		expectOutput(t, "account usd", "Balance: 999874.75 USD")
	})
}

func TestRowThatAReleaseSentIsRetriedOnce(t *testing.T) {
	runOnReleases(t, allReleases[1:], func(t *testing.T, _ string, released releasedCommand) {
		ledger := startVersion3Ledger(t)
		expectOutput(t, "account open payroll --currency USD", "Status: final")
		send := newFileCommand(t, payrollHeader+"usd,member-001,usd,2,USD,\npayroll,member-001,usd,1,USD,\n") + " --retry-rejected"
		output, _ := released.runLine(t, send) // The rejection fails the command.
		require.Contains(t, output, "AM04")
		expectOutput(t, "transfer --from usd --to member-000/payroll --amount 10 --currency USD --id "+uuid.NewString(), "Status: final")
		expectError(t, send, "row 3: a retry needs protocol version 4")
		ledger.CommitActivation(protocol.Version4)
		require.Equal(t, "final final", formatStatuses(runFile(t, send)))
		output, err := released.runLine(t, send)
		require.Error(t, err, output)
		require.Equal(t, "final final", formatStatuses(runFile(t, send)))
		expectOutput(t, "account payroll", "Balance: 9.00 USD")
	})
}

func TestNoReleasedCommandPaysAFileOfThisReleaseAgain(t *testing.T) {
	runOnReleases(t, allReleases, func(t *testing.T, _ string, released releasedCommand) {
		ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
		ledger.StartFinalizingWithHeartbeat()
		_, laterRows, _ := strings.Cut(payrollRows, "Ada\nusd,member-001,usd,10,USD,Ada\n")
		for index, variants := range [][]string{
			{payrollHeader + payrollRows, payrollHeader + laterRows, addIDs(payrollHeader + payrollRows)},
			{formatAccountMessage("<Id><Othr><Id>12345</Id></Othr></Id>")},
			{formatAccountMessage("<Prxy><Id>1</Id></Prxy>")},
			{formatAccountMessage("<Prxy><Id>2</Id></Prxy>")},
		} {
			reference := fmt.Sprintf(" --reference Straße%d", index)
			expectOutput(t, "transfer --file "+writeFile(t, "payments", []byte(variants[0]))+reference, "final")
			for _, content := range variants {
				for _, flags := range []string{reference, reference + " --retry-rejected", strings.ToLower(reference), ""} {
					output, err := released.runLine(t, "transfer --file "+writeFile(t, "payments", []byte(content))+flags)
					require.True(t, err != nil || strings.Contains(output, "1 of 1 were already sent"), "%s%s: %s", content, flags, output)
				}
			}
		}
		const statedRows = payrollHeader + "usd,member-001,usd,1,USD,Cy\n"
		expectOutput(t, newFileCommand(t, addIDs(statedRows)), "final")
		output, err := released.runLine(t, newFileCommand(t, statedRows))
		require.Error(t, err, output)
		advanceDays(ledger, 30)
		output, err = released.runLine(t, "transfer --file "+writeFile(t, "payments", []byte(payrollHeader+payrollRows))+" --reference straße0")
		require.Error(t, err, output)
		expectOutput(t, "account usd", "Balance: 999970.75 USD")
	})
}

// formatAccountMessage returns a pacs.008 of 1 USD without a UETR, whose CdtrAcct has the content creditorAccount.
func formatAccountMessage(creditorAccount string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.10"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId>
<CreDtTm>2020-01-25T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm> Ada </Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>` + apitest.DebtorBIC + `</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>` + apitest.CreditorBIC + `</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bo</Nm></Cdtr>
<CdtrAcct>` + creditorAccount + `</CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
}

func TestFileThatTheFirstReleasePaysInVersion4IsNotPaidAgain(t *testing.T) {
	runOnReleases(t, allReleases[:1], func(t *testing.T, _ string, released releasedCommand) {
		connectLedger(t, apitest.NewMessageLedger(t, 1)).StartFinalizingWithHeartbeat()
		for index, content := range []string{
			payrollHeader + payrollRows, formatAccountMessage("<Id><Othr><Id>12345</Id></Othr></Id>"), formatAccountMessage("<Prxy><Id>1</Id></Prxy>"),
		} {
			send := "transfer --file " + writeFile(t, "payments", []byte(content))
			output, err := released.runLine(t, fmt.Sprintf("%s --reference January%d", send, index))
			require.NoError(t, err, output)
			expectError(t, fmt.Sprintf("%s --reference january%d", send, index), "it equals payment")
		}
		expectOutput(t, "account usd", "Balance: 999972.75 USD")
	})
}

func TestNodeRefusesTheLabelOfAReleasedFileCommandOnlyInVersion4(t *testing.T) {
	t.Parallel()
	ledger := startVersion3Ledger(t)
	submitRow := func(id string) error {
		_, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), client.TransferRequest{
			ID: id, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD", Label: "file 2 " + strings.Repeat("0a", 12),
		}, client.Options{Wait: true})
		return err
	}
	require.NoError(t, submitRow(transferID))
	ledger.CommitActivation(protocol.Version4)
	require.NoError(t, submitRow(transferID))
	require.ErrorContains(t, submitRow(uuid.NewString()), "release 0.4.0 or later")
}

func TestOnlyRowsWithAnIDAreSentBeforeVersion4(t *testing.T) {
	t.Parallel()
	startVersion3Ledger(t)
	expectError(t, newAmountsCommand(t, "1"), "row 2: a payment without an id or UETR needs protocol version 4")
	expectOutput(t, newFileCommand(t, addIDs(formatRows("1"))), "final")
}

func TestCorrectedRowNamesTheVersionThatItsRetryNeeds(t *testing.T) {
	t.Parallel()
	ledger := startVersion3Ledger(t)
	content := addIDs(formatRows("5000000"))
	require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, newFileCommand(t, content))))
	send := newFileCommand(t, strings.Replace(content, ",5000000,", ",5,", 1)) + " --retry-rejected"
	expectError(t, send, "A retry needs protocol version 4")
	ledger.CommitActivation(protocol.Version4)
	require.Equal(t, "final", formatStatuses(runFile(t, send)))
}

func TestRunThatSpansTheActivationChecksItsRows(t *testing.T) {
	t.Parallel()
	ledger := startVersion3Ledger(t)
	payVariant := sync.OnceFunc(func() {
		ledger.CommitActivation(protocol.Version4)
		row := client.TransferRequest{
			ID: transferID, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "10", Currency: "USD", Memo: "Ada",
			DuplicateCheck: &client.DuplicateCheck{Origin: "variant"},
		}
		if _, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), row, client.Options{Wait: true}); err != nil {
			t.Error(err)
		}
	})
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" {
			payVariant()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectError(t, newFileCommand(t, addIDs(payrollHeader+"usd,member-001,usd,10,USD,Ada\n")), "equals payment "+transferID)
	expectOutput(t, "account usd", "Balance: 999990.00 USD")
}

func TestRetryOfAnEarlierReleaseInTransitPaysNoRowTwice(t *testing.T) {
	t.Parallel()
	for _, arrivesFirst := range []bool{false, true} {
		ledger := startLedger(t, 1)
		ledger.StartFinalizingWithHeartbeat()
		network, err := ledger.Nodes[0].Client.GetNetwork(t.Context())
		require.NoError(t, err)
		formatReleasedAttempt := func(rejectionCount int) string {
			fields := []string{"lindqvist payment file 2", network.GenesisHash, network.Member, "january", "1"}
			hash := sha256.Sum256(codec.AppendList(nil, fields, func(field string, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(field)) }))
			id := uuid.NewHash(sha256.New(), uuid.Nil, codec.AppendUint(hash[:], rejectionCount), 4)
			return "transfer --from payroll --to member-001/usd --amount 1 --currency USD --id " + id.String()
		}
		expectOutput(t, "account open payroll --currency USD", "Status: final")
		expectError(t, formatReleasedAttempt(0), "AM04")
		expectOutput(t, "transfer --from usd --to member-000/payroll --amount 10 --currency USD --id "+transferID, "Status: final")
		if position := getLedgerSize(t, ledger); arrivesFirst {
			expectOutput(t, formatReleasedAttempt(1), "Status: final")
			hideEntries(t, ledger, position, "/v1/cancellations")
		}
		// The timeout includes a second plan, which looks up all row IDs. With the race detector, that takes over 10 s of CPU time.
		expectOutput(t, newFileCommand(t, payrollHeader+"payroll,member-001,usd,1,USD,\n")+" --retry-rejected --timeout 5m", "final")
		if !arrivesFirst {
			expectError(t, formatReleasedAttempt(1), "DS02")
		}
		expectOutput(t, "account payroll", "Balance: 9.00 USD")
	}
}

func TestNoReleasedCommandPaysAFileOfVersion3Again(t *testing.T) {
	runOnReleases(t, allReleases, func(t *testing.T, _ string, released releasedCommand) {
		ledger := startVersion3Ledger(t)
		output, err := released.runLine(t, newFileCommand(t, payrollHeader+payrollRows))
		require.NoError(t, err, output)
		ledger.CommitActivation(protocol.Version4)
		advanceDays(ledger, 30)
		for _, content := range []string{payrollHeader + payrollRows, addIDs(payrollHeader + payrollRows)} {
			output, err = released.runLine(t, strings.Replace(newFileCommand(t, content), "January", "Payroll", 1))
			require.Error(t, err, output)
		}
		expectOutput(t, "account usd", "Balance: 999974.75 USD")
	})
}

func TestReleasedCommandDoesNotReportARetriedRowAsRejected(t *testing.T) {
	runOnReleases(t, allReleases, func(t *testing.T, _ string, released releasedCommand) {
		startLedger(t, 1).StartFinalizingWithHeartbeat()
		send := newFileCommand(t, addIDs(formatRows("1000001")))
		require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, send)))
		expectOutput(t, "account issue usd --amount 1 --currency USD", "Status: final")
		require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected")))
		output, err := released.runLine(t, send)
		require.Error(t, err, output)
		require.Contains(t, output, "upgrade the command")
		require.NotContains(t, output, "AM04")
	})
}

func TestRetryOfAVersion3RowDoesNotRefuseItsEqualRow(t *testing.T) {
	t.Parallel()
	ledger := startVersion3Ledger(t)
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	const fund = "transfer --from usd --to member-000/payroll --amount 1 --currency USD"
	send := newFileCommand(t, addIDs(payrollHeader+strings.Repeat("payroll,member-001,usd,1,USD,\n", 2)))
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, send)))
	ledger.CommitActivation(protocol.Version4)
	expectOutput(t, fund, "Status: final")
	require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, send+" --retry-rejected")))
	expectOutput(t, fund, "Status: final")
	require.Equal(t, "final final", formatStatuses(runFile(t, send+" --retry-rejected")))
}
