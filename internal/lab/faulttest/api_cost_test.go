package faulttest

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// BenchmarkAPICost reports the CPU time of a member's node, above that of a node that is no party, per own
// transfer at 2,000/s and per replayed event.
func BenchmarkAPICost(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	layout, binary := devnet.Layout{NodeCount: signerCount}, buildProductionBinary(b)
	network, err := devnet.Open(b.Context(), devnet.Options{Layout: layout})
	requireNoError(b, err)
	defer func() { requireNoError(b, network.Stop()) }()
	for _, node := range network.Nodes {
		node.Command[0] = binary
	}
	requireNoError(b, network.StartAndWait(b.Context()))
	b.Run("http2", func(b *testing.B) {
		protocols := &http.Protocols{}
		protocols.SetUnencryptedHTTP2(true)
		httpClient := &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 256}}
		measureOwnTransfers(b, network.Nodes, client.Config{HTTPClient: httpClient, DisablesCoalescing: true})
	})
	b.Run("http1", func(b *testing.B) {
		measureOwnTransfers(b, network.Nodes, client.Config{HTTPClient: client.NewHTTPClient(nil), DisablesCoalescing: true})
	})
	b.Run("client", func(b *testing.B) {
		// The client of release 0.1.0 does not coalesce.
		measureOwnTransfers(b, network.Nodes, client.Config{HTTPClient: client.NewHTTPClient(nil)})
	})
	b.Run("events", func(b *testing.B) { measureEventReplay(b, network.Nodes) })
}

// buildProductionBinary returns the path of an executable without the test binary's assertions and fault injection.
func buildProductionBinary(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "lindqvist")
	command := exec.CommandContext(t.Context(), "go", "build", "-o", path, "github.com/lindqvist-cooperative/ledger/cmd/lindqvist")
	command.Stderr = os.Stderr
	requireNoError(t, command.Run())
	return path
}

func measureOwnTransfers(b *testing.B, nodes []devnet.Node, config client.Config) {
	const warmUpCount, measuredCount, interval = 2000, 10_000, 500 * time.Microsecond
	config.Node = client.Endpoint{URL: nodes[0].APIURL, Token: nodes[0].APIToken}
	debtor, err := client.New(config)
	requireNoError(b, err)
	defer config.HTTPClient.CloseIdleConnections()
	var group sync.WaitGroup
	defer group.Wait()
	startTime, initialMicroseconds := time.Now(), 0.0
	for index := range warmUpCount + measuredCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
		if index == warmUpCount {
			initialMicroseconds = readExcessCPUMicroseconds(b, nodes)
		}
		group.Go(func() {
			expected := newTransferWithRandomMemo()
			actual, err := debtor.SubmitTransfer(b.Context(), expected, client.Options{Wait: true})
			if err != nil || actual.Status != client.StatusFinal || actual.ID != expected.ID || actual.Memo != expected.Memo {
				b.Errorf("response %+v with error %v; expected the final transfer %+v", actual, err, expected)
			}
		})
	}
	b.ReportMetric((readExcessCPUMicroseconds(b, nodes)-initialMicroseconds)/measuredCount, "cpu-µs/transfer")
	b.ReportMetric(0, "ns/op")
}

func measureEventReplay(b *testing.B, nodes []devnet.Node) {
	const eventCount, requestRowCount = 160_000, 20_000
	debtor, transfers := devnettest.NewClient(b, nodes[0], nil), make([]client.TransferRequest, requestRowCount)
	for range eventCount / requestRowCount {
		for index := range transfers {
			transfers[index] = newTransferWithRandomMemo()
		}
		results, err := debtor.SubmitTransfers(b.Context(), transfers, client.Options{Wait: true, OmitMemos: true})
		requireNoError(b, err)
		for _, result := range results {
			if result.Operation == nil || result.Status != client.StatusFinal {
				b.Fatalf("result %+v; expected a final transfer", result)
			}
		}
	}
	initialMicroseconds, startTime, receivedCount := readExcessCPUMicroseconds(b, nodes), time.Now(), 0
	for _, err := range debtor.StreamEvents(b.Context(), client.EventQuery{}) {
		if err != nil { // requireNoError would add a call of b.Helper to every event.
			b.Fatal(err)
		}
		receivedCount++
		if receivedCount == eventCount {
			break
		}
	}
	b.ReportMetric(eventCount/time.Since(startTime).Seconds(), "events/s")
	b.ReportMetric((readExcessCPUMicroseconds(b, nodes)-initialMicroseconds)/eventCount, "cpu-µs/event")
	b.ReportMetric(0, "ns/op")
}

// newTransferWithRandomMemo returns a transfer to member 1 with a memo of 400 bytes.
func newTransferWithRandomMemo() client.TransferRequest {
	transfer, data := newTransfer(1), make([]byte, 300)
	rand.Read(data)
	transfer.Memo = base64.StdEncoding.EncodeToString(data)
	return transfer
}

// readExcessCPUMicroseconds returns the CPU time of the debtor, nodes[0], minus the mean of the two nodes that are no party.
func readExcessCPUMicroseconds(b *testing.B, nodes []devnet.Node) float64 {
	return 1e6 * (readCPUSeconds(b, nodes[0].PID) - (readCPUSeconds(b, nodes[2].PID)+readCPUSeconds(b, nodes[3].PID))/2)
}

func readCPUSeconds(b *testing.B, pid int) float64 {
	process, err := procfs.NewProc(pid)
	requireNoError(b, err)
	statistics, err := process.Stat()
	requireNoError(b, err)
	return statistics.CPUTime()
}
