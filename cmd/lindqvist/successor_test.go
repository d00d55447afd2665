package main

import (
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const successorPayroll = `printf 'debit_account,creditor,credit_account,amount,currency\nusd,member-003,usd,7,USD\n' > payroll.csv
lindqvist transfer --file payroll.csv --reference payroll-1`

const successorMessage = `cat > message.xml <<END
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>$MESSAGE_ID</MsgId><CreDtTm>2020-01-26T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E-$MESSAGE_ID</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">2.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ada</Nm></Dbtr>
<DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>member-000</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>member-001</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt><Cdtr><Nm>Bo</Nm></Cdtr></CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
END
lindqvist transfer --file message.xml --reference "$REFERENCE" --timeout 30s`

const successorReturnMessage = `cat > return.xml <<END
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
<GrpHdr><MsgId>M-1</MsgId><CreDtTm>2020-01-26T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf><RtrId>R-1</RtrId><OrgnlUETR>$UETR</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="USD">1.00</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf></TxInf>
</PmtRtr></Document>
END
lindqvist transfer --file return.xml`

// Two of five signers are lost. Three remaining members and a new one found the successor.
func TestSuccessorKeepsFinalTransfersAndPaysNoOldID(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	m, successorManual := readManual(t, "governance.md"), readSuccessorManual(t)
	keygenBlock := m.findBlock("keygen --member") // A pacs.008 names its agents by clearing ID.
	delete(m.hasRun, keygenBlock)
	m.hasRun[strings.Replace(keygenBlock, `"$MEMBER"`, `"$MEMBER" --clearing-id "$MEMBER"`, 1)] = true
	old, spareAddress := newOperators(t, m)
	foundLedger(t, old, func(file io.Writer) error {
		_, err := io.WriteString(file, "member,account,currency,balance\nmember-000,usd,USD,100\nmember-001,usd,USD,0\nmember-002,usd,USD,0\nmember-003,usd,USD,0\n")
		return err
	})
	for _, o := range old {
		o.waitUntilReady()
	}
	newTransfer := func(creditor, amount string) client.TransferRequest {
		return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: creditor, CreditAccount: "usd", Amount: amount, Currency: "USD"}
	}
	paid, reserved, pending := newTransfer("member-001", "10"), newTransfer("member-002", "20"), newTransfer("member-001", "1")
	oldReturn := "lindqvist transfer return member-000/" + paid.ID + " --amount 1 --reason AM09 --id " + uuid.NewString()
	datedAheadID := uuid.Must(uuid.NewV7())
	copy(datedAheadID[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(30*time.Minute).UnixMilli()))[2:])
	old[0].runScript(0, "lindqvist account open second --currency USD --id "+datedAheadID.String())
	old[2].runScript(0, "lindqvist account policy usd --incoming require_acceptance")
	old[0].runScript(0, successorPayroll)
	sendMessage := func(o *operator, expectedCode int, messageID, reference string) string {
		return o.runScript(expectedCode, successorMessage, "MESSAGE_ID="+messageID, "REFERENCE="+reference)
	}
	sendMessage(old[0], 0, "M-1", "first")
	_, err := old[0].client.SubmitTransfer(t.Context(), reserved, client.Options{})
	require.NoError(t, err)
	devnettest.WaitUntil(t, "the transfer is reserved", func() bool {
		transfer, err := old[0].client.SubmitTransfer(t.Context(), reserved, client.Options{})
		return err == nil && transfer.Status == client.StatusReserved
	})
	_, err = old[0].client.SubmitTransfer(t.Context(), paid, client.Options{Wait: true})
	require.NoError(t, err)
	old[1].runScript(0, "lindqvist transfer show --wait member-000/"+paid.ID+"; "+oldReturn)
	old[3].process.Stop(t, os.Interrupt)
	old[4].process.Stop(t, os.Interrupt)
	_, err = old[0].client.SubmitTransfer(t.Context(), pending, client.Options{})
	require.NoError(t, err)
	old[0].waitForStatus("state stalled", func(status client.StatusReport) bool { return status.State == client.NodeStalled })
	old[0].runScript(0, successorManual.findBlock("export-epochs"))
	for _, o := range old[:3] {
		o.process.Stop(t, os.Interrupt)
		o.process = nil
		o.runScript(0, successorManual.findBlock("keygen rotate"))
		o.startNode()
		o.waitForStatus("the signer has no valid key", func(status client.StatusReport) bool { return strings.Contains(status.Reason, "the consensus key is") })
	}
	old[0].runScript(0, successorManual.findBlock("audit export --output"))
	devnettest.RequireText(t, old[0].runScript(0, "lindqvist transfer show "+paid.ID), "final")

	var founders []*operator
	for index, previous := range old[:4] {
		o := &operator{manual: m, Node: previous.Node, directory: t.TempDir(), address: previous.address, keyPath: filepath.Join(t.TempDir(), "administration.key")}
		if index == 3 {
			o.Member, o.address = "newcomer", spareAddress
		}
		o.runBlock("keygen --member")
		founders = append(founders, o)
	}
	old[0].sendFiles(founders, "ledger.export", "closing-epochs.json")
	for _, o := range founders {
		o.sendFiles(founders, o.Member+".descriptor.json")
	}
	startTime := "START_TIME=" + time.Now().Format(time.RFC3339)
	for _, o := range founders {
		o.runScript(0, successorManual.findBlock("audit --genesis"), "OLD_DIRECTORY="+old[0].directory)
		if o == founders[0] {
			devnettest.RequireText(t, old[0].runScript(0, "ln -s "+filepath.Join(o.directory, "closing")+" .\n"+successorManual.findBlock("export-payments")), "4 transfers, of which 0")
		}
	}
	for _, o := range old[:3] {
		o.process.Stop(t, os.Interrupt)
	}
	devnettest.RequireText(t, founders[0].runScript(1, successorManual.findBlock("genesis --name"), "START_TIME=2020-01-01T00:00:00Z"), "precedes the closing")
	for _, o := range founders {
		o.runScript(0, successorManual.findBlock("genesis --name"), startTime)
		require.Equal(t, founders[0].runBlock("genesis show"), o.runBlock("genesis show"))
		o.runBlock("init --api-listen-address")
	}
	debtor, creditor := founders[0], founders[1]
	devnettest.RequireText(t, debtor.runBlock("genesis show"), "Member member-003 is suspended")
	devnettest.RequireText(t, string(readFile(t, debtor.directory, "closing", "open-reservations.csv")), reserved.ID+",member-000,usd,member-002,usd,20.00,USD")
	devnettest.RequireText(t, string(readFile(t, debtor.directory, "closing", "account-policies.csv")), "member-002,usd,require_acceptance,600")
	devnettest.RequireText(t, debtor.runScript(1, "mv predecessor-ids moved; trap 'mv moved predecessor-ids' EXIT; lindqvist node --config node.toml"), "IDs of the preceding ledger")
	for _, o := range founders {
		o.startNode()
	}
	debtor.waitUntilReady()

	requirePredecessorProblem := func(err error) {
		t.Helper()
		var problem *client.Problem
		require.ErrorAs(t, err, &problem)
		require.Equal(t, []any{http.StatusGone, client.CodeIDOfPredecessor, false}, []any{problem.Status, problem.Code, problem.IsRetryable})
	}
	for _, transfer := range []client.TransferRequest{paid, reserved} {
		_, err = debtor.client.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
		requirePredecessorProblem(err)
	}
	for _, script := range []string{successorPayroll, "lindqvist transfer cancel " + paid.ID, "lindqvist transfer show " + paid.ID, "lindqvist transfer find " + paid.ID} {
		devnettest.RequireText(t, debtor.runScript(0, "! ("+script+")"), "of the preceding ledger")
	}
	devnettest.RequireText(t, sendMessage(debtor, 1, "M-1", "second"), "of the preceding ledger", "allow equal payments")
	sendMessage(debtor, 0, "M-2", "third")
	founders[2].waitUntilReady()
	devnettest.RequireText(t, founders[2].runScript(0, "lindqvist account usd"), "require_acceptance")
	founders[2].runScript(0, "lindqvist account policy usd --incoming automatic")
	debtor.runScript(0, "sed s/member-003/member-002/ payroll.csv > new.csv; lindqvist transfer --file new.csv --reference new")
	creditor.waitUntilReady()
	devnettest.RequireText(t, creditor.runScript(0, "! ("+strings.Replace(successorPayroll, "member-003", "member-002", 1)+" --timeout 10s)"), "audit export-payments")
	devnettest.RequireText(t, creditor.runScript(1, oldReturn), client.CodeIDOfPredecessor)
	devnettest.RequireText(t, creditor.runScript(1, "lindqvist transfer show member-000/"+paid.ID), "can be on a preceding ledger")
	devnettest.RequireText(t, creditor.runScript(1, successorReturnMessage, "UETR="+paid.ID), "may have executed there")
	results, err := debtor.client.SubmitTransfers(t.Context(), []client.TransferRequest{paid, pending}, client.Options{Wait: true})
	require.NoError(t, err)
	requirePredecessorProblem(results[0].Error)
	require.Equal(t, client.StatusFinal, results[1].Status)

	debtor.runScript(0, "lindqvist audit export --output successor.export; lindqvist audit --genesis genesis.json --closing-dir second successor.export")
	devnettest.RequireText(t, string(readFile(t, debtor.directory, "second", "closing-balances.csv")),
		"member-000,usd,USD,72.00", "member-001,usd,USD,14.00", "member-002,usd,USD,7.00", "member-003,usd,USD,7.00")

	// The ID of this action is older than datedAheadID, so creditor cannot prove that it is new.
	debtor.runScript(0, `lindqvist governance list --json > state.json; lindqvist governance revoke-payment-key --key "$KEY" --state state.json --output action.json`)
	debtor.sendFiles([]*operator{creditor}, "action.json")
	creditor.runScript(0, "lindqvist governance submit action.json")
	debtor.waitForStatus("the revocation", func(status client.StatusReport) bool { return status.PaymentProblem != "" })
	devnettest.RequireText(t, debtor.runScript(0, "lindqvist status | grep Submissions || true"), "cannot pay")
	successorManual.requireAllBlocksRun()
}
