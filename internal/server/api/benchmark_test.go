package api_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// loadVariable makes the test binary a load generator, so that the benchmark process spends CPU
// time only on the server.
const loadVariable = "LINDQVIST_API_BENCHMARK_LOAD"

// load is TransferCount transfers that Concurrency workers post to, or read from, Path.
type load struct {
	Endpoint                                            client.Endpoint
	Path                                                string
	TransferCount, BulkSize, MemoSizeBytes, Concurrency int
	IsHTTP2, IsRead                                     bool
}

func TestMain(m *testing.M) {
	if description := os.Getenv(loadVariable); description != "" {
		decodeResponse[load](httpResponse{body: []byte(description)}).generate()
		return
	}
	testtier.OverlapWaitingTests()
	m.Run()
}

func (l load) generate() {
	httpClient := client.NewHTTPClient(nil)
	if l.IsHTTP2 {
		transport := httpClient.Transport.(*http.Transport)
		transport.Protocols, transport.MaxConnsPerHost = new(http.Protocols), 64
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	memo, bulkSize := strings.Repeat("m", l.MemoSizeBytes), cmp.Or(l.BulkSize, 1)
	var sentCount atomic.Int64
	var group sync.WaitGroup
	for range l.Concurrency {
		group.Go(func() {
			for sentCount.Add(int64(bulkSize)) <= int64(l.TransferCount) {
				method, body := http.MethodPost, []byte(nil)
				switch {
				case l.IsRead:
					method = http.MethodGet
				case l.BulkSize > 0:
					body = must(json.Marshal(client.BulkRequest{Transfers: newTransfers(bulkSize, memo)}))
				default:
					body = must(json.Marshal(newTransfers(1, memo)[0]))
				}
				request := must(http.NewRequest(method, l.Endpoint.URL+l.Path, bytes.NewReader(body)))
				request.Header.Set("Authorization", "Bearer "+l.Endpoint.Token)
				response, err := httpClient.Do(request)
				if err != nil {
					panic(err)
				}
				responseBody := must(io.ReadAll(response.Body))
				if response.Body.Close(); response.StatusCode != http.StatusOK || bytes.Contains(responseBody, []byte(`"error":`)) {
					panic(fmt.Sprintf("HTTP %d: %.300s", response.StatusCode, responseBody))
				}
			}
		})
	}
	group.Wait()
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return must(time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), err)
}

// measure reports the server's cost per transfer. With POST that includes the outbox, execution and
// commit.
func (l load) measure(b *testing.B, node *apitest.Node) {
	l.Endpoint = node.Endpoint
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	startCPUTime, transferCount := getCPUTime(), 0.0
	for b.Loop() {
		generator := exec.Command(os.Args[0])
		generator.Env = append(os.Environ(), "GOMAXPROCS=4", loadVariable+"="+encodeJSON(l))
		if output, err := generator.CombinedOutput(); err != nil {
			b.Fatalf("load generator: %v: %.1000s", err, output)
		}
		transferCount += float64(l.TransferCount)
	}
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/transferCount, "cpu-µs/transfer")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/transferCount, "B/transfer")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/transferCount, "allocs/transfer")
}

func BenchmarkSubmit(b *testing.B) {
	const single, bulk = "/v1/transfers?wait=final", "/v1/transfers/bulk?wait=final"
	for _, benchmark := range []struct {
		name string
		load
	}{
		{"liveness_http1", load{Path: "/healthz", TransferCount: 60_000, Concurrency: 4000, IsRead: true}},
		{"liveness_http2", load{Path: "/healthz", TransferCount: 60_000, Concurrency: 4000, IsRead: true, IsHTTP2: true}},
		{"single_http1", load{Path: single, TransferCount: 60_000, MemoSizeBytes: 400, Concurrency: 4000}},
		{"single_http2", load{Path: single, TransferCount: 60_000, MemoSizeBytes: 400, Concurrency: 4000, IsHTTP2: true}},
		{"single_16000_http2", load{Path: single, TransferCount: 80_000, MemoSizeBytes: 400, Concurrency: 16_000, IsHTTP2: true}},
		{"bulk_400B", load{Path: bulk, TransferCount: 100_000, BulkSize: 1000, MemoSizeBytes: 400, Concurrency: 20}},
		{"bulk_2KB", load{Path: bulk, TransferCount: 40_000, BulkSize: 20_000, MemoSizeBytes: 2048, Concurrency: 1}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			ledger := apitest.NewLedger(b, 1)
			ledger.StartFinalizing()
			benchmark.measure(b, ledger.Nodes[0])
		})
	}
}

func BenchmarkRead(b *testing.B) {
	ledger := apitest.NewLedger(b, 1)
	ledger.StartFinalizing()
	must(ledger.Nodes[0].Client.SubmitTransfers(b.Context(), newTransfers(1000, strings.Repeat("m", 400)), wait))
	for _, path := range []string{"/v1/ledger", "/v1/ledger?omit_memos=true", "/v1/accounts/member-000/usd/statement"} {
		b.Run(path[strings.LastIndex(path, "/")+1:], func(b *testing.B) {
			load{Path: path, TransferCount: 200_000, BulkSize: 1000, Concurrency: 1, IsRead: true}.measure(b, ledger.Nodes[0])
		})
	}
}
