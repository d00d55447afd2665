package main_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

var measuredDevnet = flag.String("devnet", "", "absolute directory of the running devnet for BenchmarkResponseTimes")

const (
	sampleCount     = 200
	pageEntryCount  = 1000
	largeFileLength = 20_000
)

// measuredLedger is member-000's view of a running devnet.
type measuredLedger struct {
	*cluster
	// samples are transfers at random positions, so that most of their blocks are not cached.
	samples []client.Entry
	// payment is a transfer of 0.01 USD from the account that the samples debit most often.
	payment   client.TransferRequest
	directory string
}

func (m *measuredLedger) newPayment() client.TransferRequest {
	payment := m.payment
	payment.ID = uuid.NewString()
	return payment
}

func openMeasuredLedger(b *testing.B) *measuredLedger {
	m := &measuredLedger{cluster: openCluster(b, *measuredDevnet), payment: newTransfer("member-001", "Invoice 17"), directory: b.TempDir()}
	node, counts := m.clients[0], map[string]int{}
	if m.payment.Amount = "0.01"; must(node.GetStatus(b.Context())).Checkpoint.LedgerSize == 0 {
		must(node.SubmitTransfers(b.Context(), []client.TransferRequest{m.newPayment(), m.newPayment(), m.newPayment(), m.newPayment()}, wait))
	}
	for ledgerSize := must(node.GetStatus(b.Context())).Checkpoint.LedgerSize; len(m.samples) < sampleCount; {
		entry := must(node.ReadLedger(b.Context(), client.LedgerQuery{From: rand.N(ledgerSize), Limit: 1})).Entries[0]
		if entry.Type != "transfer" || entry.Debtor != "member-000" {
			continue
		}
		m.samples = append(m.samples, entry)
		if counts[entry.DebitAccount]++; counts[entry.DebitAccount] > counts[m.payment.DebitAccount] {
			m.payment.DebitAccount, m.payment.CreditAccount = entry.DebitAccount, entry.DebitAccount
		}
	}
	return m
}

// measure reports the median and the maximum wall time of run, which gets a random transfer.
func (m *measuredLedger) measure(b *testing.B, name string, run func(b *testing.B, sample *client.Entry)) {
	b.Run(name, func(b *testing.B) {
		var durationsMs []float64
		for b.Loop() {
			start := time.Now()
			run(b, &m.samples[rand.N(len(m.samples))])
			durationsMs = append(durationsMs, time.Since(start).Seconds()*1000)
		}
		slices.Sort(durationsMs)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(durationsMs[len(durationsMs)/2], "median-ms")
		b.ReportMetric(durationsMs[len(durationsMs)-1], "max-ms")
	})
}

// expandTemplate replaces the placeholders of a path or command line.
func (m *measuredLedger) expandTemplate(template string, sample *client.Entry) string {
	return strings.NewReplacer("{new_id}", uuid.NewString(), "{id}", sample.ID, "{position}", fmt.Sprint(*sample.Position), "{time}", sample.Time.Format(time.RFC3339Nano),
		"{account}", m.payment.DebitAccount, "{uuid}", uuid.NewString(),
		"{genesis}", filepath.Join(m.cluster.directory, "genesis.json")).Replace(template)
}

func (m *measuredLedger) measureRequest(b *testing.B, name, path string) {
	m.measure(b, "api/"+name, func(b *testing.B, sample *client.Entry) {
		request := must(http.NewRequestWithContext(b.Context(), http.MethodGet, m.nodes[0].APIURL+m.expandTemplate(path, sample), nil))
		request.Header.Set("Authorization", "Bearer "+m.nodes[0].APIToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			b.Fatalf("%s: response %v, error %v", request.URL, response, err)
		}
		defer response.Body.Close()
		must(io.Copy(io.Discard, response.Body))
	})
}

func (m *measuredLedger) runCommand(b *testing.B, line string, sample *client.Entry) {
	command := exec.CommandContext(b.Context(), must(os.Executable()), strings.Fields(m.expandTemplate(line, sample))...)
	var errorOutput strings.Builder
	command.Dir, command.Stderr = m.directory, &errorOutput
	command.Env = append(os.Environ(), "LINDQVIST_API_URL="+m.nodes[0].APIURL, "LINDQVIST_API_TOKEN="+m.nodes[0].APIToken, "XDG_CACHE_HOME="+m.directory)
	if err := command.Run(); err != nil {
		b.Fatalf("%s: %v: %s", line, err, &errorOutput)
	}
}

func (m *measuredLedger) measureCommand(b *testing.B, name, line string) {
	m.measure(b, "command/"+name, func(b *testing.B, sample *client.Entry) { m.runCommand(b, line, sample) })
}

// fillAccount opens an account and credits it with one page of transfers, whose memos have the mean
// size of the reference traffic. They are split over signerCount client signers; with 0 the node signs.
func (m *measuredLedger) fillAccount(b *testing.B, signerCount int) (account string) {
	account, node := "a"+uuid.NewString(), m.clients[0]
	must(node.OpenAccount(b.Context(), client.OpenAccountRequest{ID: uuid.NewString(), Account: account, Currency: "USD"}, wait))
	transfers := make([]client.TransferRequest, pageEntryCount)
	for index := range transfers {
		transfers[index] = m.newPayment()
		transfers[index].Creditor, transfers[index].CreditAccount, transfers[index].Memo = "member-000", account, strings.Repeat("m", 450)
	}
	if network := must(node.GetNetwork(b.Context())); signerCount > 0 {
		for chunk := range slices.Chunk(transfers, len(transfers)/signerCount) {
			signer := must(client.NewSigner(network, "member-000", m.readPaymentKey(0)))
			for _, batch := range must(signer.SignTransfers(chunk...)) {
				must(node.SubmitBatch(b.Context(), batch, client.Options{OmitMemos: true}))
			}
		}
	}
	if signerCount == 0 {
		must(node.SubmitTransfers(b.Context(), transfers, wait))
	}
	// Repeating a submission would decrypt the memos, and so fill the node's cache of secrets.
	for _, transfer := range transfers {
		must(node.GetTransfer(b.Context(), "member-000", transfer.ID, client.Options{Wait: true, OmitMemos: true}))
	}
	return account
}

// BenchmarkResponseTimes times each feature on a running devnet. docs/reference/response-times.md has the method.
func BenchmarkResponseTimes(b *testing.B) {
	if *measuredDevnet == "" {
		b.Skip("it needs -devnet DIR")
	}
	m := openMeasuredLedger(b)
	b.Run("read", m.measureReads)
	b.Run("write", m.measureWrites)
	b.Run("memos", func(b *testing.B) {
		for name, signerCount := range map[string]int{"node-signed": 0, "client-signed": 1, "new-signer-per-transfer": pageEntryCount} {
			m.measureRequest(b, name, "/v1/accounts/member-000/"+m.fillAccount(b, signerCount)+"/statement")
		}
	})
	b.Run("bulk", m.measureBulkCommands)
}

func (m *measuredLedger) measureReads(b *testing.B) {
	m.measureRequest(b, "lookup", "/v1/transfers/member-000/{id}")
	m.measureRequest(b, "receipt", "/v1/transfers/member-000/{id}/receipt")
	m.measureRequest(b, "consistency", "/v1/ledger/consistency?old_size={position}")
	m.measureRequest(b, "account", "/v1/accounts/member-000/{account}")
	m.measureRequest(b, "statement-page", "/v1/accounts/member-000/{account}/statement?from={time}")
	m.measureRequest(b, "statement-page-csv", "/v1/accounts/member-000/{account}/statement?from={time}&format=csv")
	quiet := m.samples[max(0, slices.IndexFunc(m.samples, func(sample client.Entry) bool { return sample.DebitAccount != m.payment.DebitAccount }))]
	m.measureRequest(b, "statement-quiet-account", "/v1/accounts/member-000/"+quiet.DebitAccount+"/statement")
	m.measureRequest(b, "ledger-page", "/v1/ledger?from={position}")
	for name, node := range map[string]*client.Client{"api/event": m.clients[0], "api/event-at-another-node": m.clients[1]} {
		m.measure(b, name, func(b *testing.B, sample *client.Entry) {
			for event, err := range node.StreamEvents(b.Context(), client.EventQuery{Member: "member-000", Cursor: fmt.Sprint(*sample.Position)}) {
				must(event, err)
				break
			}
		})
	}
	m.runCommand(b, "receipt {id} --output first.json", &m.samples[0])
	m.measureCommand(b, "lookup", "transfer show {id}")
	m.measureCommand(b, "receipt", "receipt {id}")
	m.measureCommand(b, "verify", "receipt verify --genesis {genesis} first.json")
	m.measureCommand(b, "consistency", "receipt consistency --genesis {genesis} first.json first.json")
	m.measureCommand(b, "account", "account {account}")
	m.measureCommand(b, "statement-quiet-account", "statement --csv "+quiet.DebitAccount)
	m.measureCommand(b, "event", "events --count 1 --cursor {position}")
}

func (m *measuredLedger) measureWrites(b *testing.B) {
	m.measure(b, "api/transfer", func(b *testing.B, _ *client.Entry) {
		must(m.clients[0].SubmitTransfer(b.Context(), m.newPayment(), wait))
	})
	m.measure(b, "api/issue", func(b *testing.B, _ *client.Entry) {
		must(m.clients[0].IssueMoney(b.Context(), client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: m.payment.DebitAccount, Amount: "1", Currency: "USD"}, wait))
	})
	m.measureCommand(b, "transfer", "transfer --id {new_id} --from {account} --to member-001/{account} --amount 0.01 --currency USD")
	m.measureCommand(b, "issue", "account issue {account} --id {new_id} --amount 1 --currency USD")
}

func (m *measuredLedger) measureBulkCommands(b *testing.B) {
	m.measureCommand(b, "export", "audit export --output {uuid}.export")
	for _, path := range must(filepath.Glob(filepath.Join(m.directory, "*.export"))) {
		must(0, os.Rename(path, filepath.Join(m.directory, "ledger")))
	}
	m.measureCommand(b, "audit", "audit --genesis {genesis} ledger")
	m.measureCommand(b, "whole-statement", "statement --csv {account}")
	rows := strings.Repeat("member-001,"+m.payment.CreditAccount+",0.01,USD,Salary\n", largeFileLength)
	must(0, os.WriteFile(filepath.Join(m.directory, "payroll.csv"), []byte("creditor,credit_account,amount,currency,memo\n"+rows), 0o600))
	m.measureCommand(b, "file", "transfer --file payroll.csv --from {account} --reference {uuid}")
	m.runCommand(b, "transfer --file payroll.csv --from {account} --reference "+m.directory, &m.samples[0])
	m.measureCommand(b, "file-again", "transfer --file payroll.csv --from {account} --reference "+m.directory)
}
