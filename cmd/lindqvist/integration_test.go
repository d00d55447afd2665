package main_test

import (
	"bytes"
	"crypto"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// TestMemberFeatures runs its subtests in order on one devnet, whose whole ledger the last one audits.
func TestMemberFeatures(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	t.Run("private memos", c.testPrivateMemos)
	t.Run("unreadable memo", c.testUnreadableMemo)
	t.Run("README", c.testREADME)
	t.Run("money", c.testMoney)
	t.Run("pacs.008", c.testPacs008)
	t.Run("interrupted file", c.testInterruptedFile)
	t.Run("node.js example", c.testNodeExample)
	t.Run("audit", c.testAudit)
}

func (c *cluster) testPrivateMemos(t *testing.T) {
	const secret = "Åsa Berg, SE4550000000058398257466"
	ctx, transfers := newContext(t), []client.TransferRequest{newTransfer("member-001", secret), newTransfer("member-001", secret)}
	must(c.clients[0].SubmitTransfer(ctx, transfers[0], wait))
	signer := must(client.NewSigner(must(c.clients[0].GetNetwork(ctx)), "member-000", c.readPaymentKey(0)))
	must(c.clients[2].SubmitBatch(ctx, must(signer.SignTransfers(transfers[1]))[0], wait))
	genesis := must(os.ReadFile(filepath.Join(c.directory, "genesis.json")))
	for member, node := range c.clients {
		expected := map[bool]string{true: secret}[member < 2]
		readEvent := openEvents(t, node, client.EventQuery{Member: "member-001"})
		for position, transfer := range transfers {
			name := fmt.Sprintf("memo %d at node %d", position, member)
			assertEqual(t, name, expected, must(node.GetTransfer(ctx, "member-000", transfer.ID, wait)).Memo)
			assertEqual(t, name+", ledger", expected, must(node.ReadLedger(ctx, client.LedgerQuery{})).Entries[position].Memo)
			assertEqual(t, name+", event", expected, readEvent().Memo)
			assertEqual(t, name+", receipt", expected, must(receipt.Verify(genesis, must(node.GetReceipt(ctx, "member-000", transfer.ID, wait)))).Memo)
		}
	}
	assertEqual(t, "a repeat with another encryption", 1, *must(c.clients[0].SubmitTransfer(ctx, transfers[1], wait)).Position)

	// The ID proves that the search reads the files that hold the transfer.
	id, idFileCount := uuid.MustParse(transfers[1].ID), 0
	devnettest.RequireNoError(t, filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // A directory or a deleted file has none.
		if bytes.Contains(content, []byte("SE45500000")) || bytes.Contains(content, []byte(base64.StdEncoding.EncodeToString([]byte(secret))[:16])) {
			t.Errorf("%s holds the memo's plaintext", path)
		}
		if bytes.Contains(content, id[:]) {
			idFileCount++
		}
		return nil
	}))
	assertEqual(t, "every node has a file with the ID", true, idFileCount >= len(c.nodes))
}

func (c *cluster) testUnreadableMemo(t *testing.T) {
	ctx := newContext(t)
	network, key := must(c.clients[0].GetNetwork(ctx)), c.readPaymentKey(0)
	var genesisHash protocol.Hash
	reference := protocol.Reference{Slot: protocol.Slot(network.Reference.Slot)}
	devnettest.RequireNoError(t, genesisHash.UnmarshalText([]byte(network.GenesisHash)))
	devnettest.RequireNoError(t, reference.Block.UnmarshalText([]byte(network.Reference.Block)))
	operation := protocol.Operation{
		Kind: protocol.KindTransfer, ID: uuid.New(), Creditor: 1, DebitAccount: []byte("usd"), CreditAccount: []byte("usd"), Amount: 1,
		Currency: protocol.CurrencyCode{'U', 'S', 'D'}, Memo: []byte("not an envelope"), ExpiresAtMs: network.Reference.Time.Add(5 * time.Minute).UnixMilli(),
	}
	batch := must(protocol.SignBatch(genesisHash, protocol.NewSigner([32]byte(key.Seed())), reference, []protocol.Operation{operation}))
	must(c.clients[0].SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, wait))
	devnettest.RequireText(t, c.runScript(t, 1, "lindqvist transfer show --wait member-000/"+operation.ID.String()), "final", "this node cannot decrypt the memo")
	assertEqual(t, "a third member's node reports it", false, must(c.clients[2].GetTransfer(ctx, "member-000", operation.ID.String(), wait)).IsMemoUnreadable)
}

// testREADME runs the README's curl commands. Only the address and the token are replaced, because a
// devnet of the developer may hold the default port.
func (c *cluster) testREADME(t *testing.T) {
	var script string
	for _, block := range codeBlockPattern.FindAllStringSubmatch(string(must(os.ReadFile("../../README.md"))), -1) {
		if strings.HasPrefix(block[2], "curl ") {
			script += block[2]
		}
	}
	defaultURL, defaultToken := "http://"+config.GetDefaultFile().API.ListenAddress, "Bearer lindqvist-devnet"
	assertEqual(t, "the count of URLs with the default address", strings.Count(script, "://"), strings.Count(script, defaultURL))
	if devnettest.RequireText(t, script, defaultURL, defaultToken); !t.Failed() {
		script = strings.NewReplacer(defaultURL, c.nodes[0].APIURL, defaultToken, "Bearer "+c.nodes[0].APIToken).Replace(script)
		devnettest.RequireText(t, runScript(t, script), `"status":"final"`)
	}
}

func (c *cluster) testMoney(t *testing.T) {
	output := c.runScript(t, 0, `
		lindqvist account open reserve --currency EUR
		lindqvist account issue reserve --amount 500 --currency EUR --id $(printf 00000000-0000-4000-8000-%012d 1)
		lindqvist receipt $(printf 00000000-0000-4000-8000-%012d 1) --output older.json
		lindqvist account issue reserve --amount 1000000000 --currency EUR --id 18ad42d4-2769-4032-b1ce-6f13636a3151 || echo "above the cap"
		lindqvist account issue eur --amount 1 --currency EUR --id f7340fff-7f01-435e-b3e2-f8d5e9372872 --devnet "$DEVNET" --member member-001 || echo "no issuer"
		lindqvist account redeem reserve --amount 200 --currency EUR --id aca9d6dd-073a-4db9-851a-43fd650c304d
		for amount in 2000000 110; do
			lindqvist exchange offer --from reserve --to member-003/eur --amount 100 --currency EUR --id $(printf 00000000-0000-4000-8000-%012d $amount) \
				--counter-from usd --counter-to usd --counter-amount $amount --counter-currency USD > offer.json
			lindqvist exchange accept --devnet "$DEVNET" --member member-003 offer.json > acceptance.json
			sed 's/"100"/"1"/' offer.json > altered.json
			lindqvist exchange submit altered.json acceptance.json && exit 1
			lindqvist exchange submit offer.json acceptance.json || echo "neither leg"
		done
		lindqvist receipt $(printf 00000000-0000-4000-8000-%012d 110) --output newer.json
		lindqvist receipt consistency --genesis "$DEVNET/genesis.json" newer.json older.json
		lindqvist statement reserve --to 2999-01-01 || lindqvist statement reserve`)
	devnettest.RequireText(t, output, "AM14", "above the cap", "AG01", "no issuer", "invalid_signature", "AM04", "neither leg",
		"the newer checkpoint extends the older", "is not closed", "Closing balance:  200.00 EUR", "Entries:          3")
	ctx := newContext(t)
	must(c.clients[3].GetTransfer(ctx, "member-000", "00000000-0000-4000-8000-000000000110", wait))
	assertEqual(t, "the other member's balances", "999890.00 1000100.00",
		must(c.clients[3].GetAccount(ctx, "member-003", "usd")).Balance+" "+must(c.clients[3].GetAccount(ctx, "member-003", "eur")).Balance)
}

func (c *cluster) testPacs008(t *testing.T) {
	output := c.runScript(t, 0, `
		sed 's/KWD/EUR/; s/1\.005/1.05/; s|<ClrSysMmbId>.*</ClrSysMmbId>|<BICFI>LAACBRL0</BICFI>|' "$SOURCE/internal/protocol/iso20022/testdata/payroll.xml" > wrong.xml
		lindqvist transfer --file wrong.xml --reference 2030-01 --report status.xml || cat status.xml
		sed 's/34.955/35.00/' wrong.xml > payments.xml
		lindqvist transfer --file payments.xml --reference 2030-01 --credit-account absent --report status.xml || cat status.xml
		lindqvist transfer --file payments.xml --reference 2030-01
		lindqvist transfer --file payments.xml --reference 2030-01 --credit-account absent --report conflict.xml || test ! -e conflict.xml
		lindqvist transfer --file payments.xml --reference 2030-01 --report status.xml
		cat status.xml
		lindqvist transfer show --wait --devnet "$DEVNET" --member member-001 member-000/8a562c67-ca16-48ba-b074-65581be6f011`)
	devnettest.RequireText(t, output, "<GrpSts>RJCT<", "<Cd>AM10<", "<Cd>AC03<", "2 of 2 were already sent", "<GrpSts>ACSC<", "SE4550000000058398257466", "Åkesson & Söner")
	assertEqual(t, "balance", "999998.95", must(c.clients[0].GetAccount(newContext(t), "member-000", "eur")).Balance)
}

// testInterruptedFile kills the command once some of its payments are on the ledger.
func (c *cluster) testInterruptedFile(t *testing.T) {
	const rowCount = 5000
	output := c.runScript(t, 2, fmt.Sprintf(`
		{ echo 'Creditor;Credit account;Amount;Currency;Memo'; for row in $(seq %d); do echo "member-003;eur;0,0$((row %% 2 + 1));EUR;row $row"; done; } > payroll.csv
		cursor=$(lindqvist status --devnet "$DEVNET" --json | sed -n 's/.*"ledger_size": \([0-9]*\).*/\1/p')
		lindqvist transfer --file payroll.csv --reference 2030-01 --from eur > /dev/null &
		lindqvist events --cursor $cursor --tentative --count 1
		kill -KILL $! || true
		lindqvist transfer --file payroll.csv --reference 2030-01 --from eur > /dev/null`, rowCount))
	devnettest.RequireText(t, output, "Payments: 5000 final", "were already sent")
	memos := map[string]int{}
	for page, err := range c.clients[2].IterateStatement(newContext(t), client.StatementQuery{Member: "member-002", Account: "eur"}) {
		for _, entry := range must(page, err).Entries {
			if entry.Direction == client.DirectionDebit {
				memos[entry.Memo]++
				assertEqual(t, "payments of "+entry.Memo, 1, memos[entry.Memo])
			}
		}
	}
	assertEqual(t, "paid rows", rowCount, len(memos))
}

func (c *cluster) testNodeExample(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("the example needs Node.js")
	}
	transfers := []client.TransferRequest{newTransfer("member-002", "Faktura 17, Åkesson"), newTransfer("member-002", "")}
	output := c.runScript(t, 1, `
		node --test "$SOURCE/examples/node/signing.test.js"
		echo '`+string(must(json.Marshal(transfers)))+`' > transfers.json
		for run in 1 2; do node "$SOURCE/examples/node/send-batch.js" "$DEVNET/member-001/keys/payment.key" transfers.json; done`)
	assertEqual(t, "final results", 4, strings.Count(output, `"status": "final"`))
	assertEqual(t, "the creditor's memo", transfers[0].Memo, must(c.clients[2].GetTransfer(newContext(t), "member-001", transfers[0].ID, wait)).Memo)
}

func (c *cluster) testAudit(t *testing.T) {
	output := c.runScript(t, 0, `
		lindqvist audit export --output ledger.export
		lindqvist transfer --from usd --to member-001/usd --amount 1 --currency USD --id 8d2fa1d5-cf70-4bb5-bc2e-b35e410b465d
		lindqvist audit export --output ledger.export
		lindqvist audit --genesis "$DEVNET/genesis.json" ledger.export
		head -c 100000 ledger.export > truncated.export
		lindqvist audit --genesis "$DEVNET/genesis.json" truncated.export || echo refused`)
	devnettest.RequireText(t, output, "passed for ledger devnet", "4000300.00 = 4000000.00 opening + 500.00 issued - 200.00 redeemed", "refused")
}

// hardwareKey hides the key's concrete type, as the handle of a hardware module does.
type hardwareKey struct{ crypto.Signer }

// TestClientSurvivesFaults uses member-003, which produces no blocks.
func TestClientSurvivesFaults(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, ctx := startCluster(t, "--producers", "3"), newContext(t)
	own := must(client.New(client.Config{Node: c.getEndpoint(3), FailoverNodes: []client.Endpoint{c.getEndpoint(2)}, MaxAttemptCount: 1000}))
	readEvent := openEvents(t, own, client.EventQuery{Member: "member-003"})

	// While every producer is paused, a transfer cannot get a position before its expiry.
	resume, late := c.pauseNodes(t, 0, 1, 2), newTransfer("member-001", "late")
	late.ExpiresAt = time.Now().Add(time.Second)
	assertEqual(t, "status while paused", client.StatusPending, must(own.SubmitTransfer(ctx, late, client.Options{})).Status)
	time.Sleep(time.Until(late.ExpiresAt.Add(time.Second)))
	resume()
	assertEqual(t, "status after the expiry", client.StatusExpired, must(own.SubmitTransfer(ctx, late, wait)).Status)
	event := readEvent()
	assertEqual(t, "first event", "expiry "+late.ID, string(event.Event)+" "+event.ID)

	signer := must(client.NewSigner(must(own.GetNetwork(ctx)), "member-003", hardwareKey{c.readPaymentKey(3)}))
	transfer := newTransfer("member-001", "memo")
	resume = c.pauseNodes(t, 3)
	result := must(own.SubmitBatch(ctx, must(signer.SignTransfers(transfer))[0], wait))[0]
	assertEqual(t, "status and memo at the failover node", "final", string(result.Status)+result.Memo)
	event = openEvents(t, own, client.EventQuery{Member: "member-003", Cursor: event.Cursor})()
	assertEqual(t, "event at the failover node", "debit "+transfer.ID, string(event.Event)+" "+event.ID+event.Memo)

	resume()
	devnettest.WaitUntil(t, "the return to the member's own node", func() bool { return must(own.GetTransfer(ctx, "member-003", transfer.ID, wait)).Memo == "memo" })
	assertEqual(t, "cursor at the own node", event.Cursor, readEvent().Cursor)

	// Without a quorum, a transfer stays tentative.
	resume, transfer = c.pauseNodes(t, 1, 2), newTransfer("member-001", "")
	must(own.SubmitTransfer(ctx, transfer, client.Options{}))
	readEvent = openEvents(t, own, client.EventQuery{Cursor: event.Cursor, IncludeTentative: true})
	event = readEvent()
	assertEqual(t, "event without a quorum", "tentative "+transfer.ID, string(event.Event)+" "+event.ID)
	account := must(own.GetAccount(ctx, "member-003", "usd"))
	assertEqual(t, "final and tentative balance", "999999.00 999998.00", account.Balance+" "+account.TentativeBalance)
	resume()
	sequence := "tentative"
	for event.Event != client.EventDebit {
		event = readEvent()
		sequence += " " + string(event.Event)
	}
	if !regexp.MustCompile(`^tentative( reversal tentative)*( reversal)? debit$`).MatchString(sequence) {
		t.Errorf("expected alternating tentative events and reversals before the debit, actual %s", sequence)
	}
}
