package faulttest

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const (
	lightTransferCount    = 200
	lightTransferInterval = 37 * time.Millisecond // No divisor of the slot.
	lightTransferTimeout  = 10 * time.Second
	maxResidentMiB        = 1024
)

// clientLoad is clientCount clients that each call runClient, which returns when ctx ends.
type clientLoad struct {
	name        string
	clientCount int
	runClient   func(ctx context.Context, node devnet.Node)
}

var clientLoads = []clientLoad{
	{"idle-connections", 12_000, sendAndStall("GET /healthz", false, "\r\n")},
	{"unread-pages", 1000, sendAndStall("GET /v1/ledger?limit=10000", true, "\r\n")},
	{"unread-statements", 1000, sendAndStall("GET /v1/accounts/member-000/usd/statement?limit=10000", true, "\r\n")},
	{"page-readers", 1000, readRepeatedly("/v1/ledger?limit=10000")},
	{"event-streams", 256, readRepeatedly("/v1/events")},
	{"stalled-uploads", 3, sendAndStall("POST /v1/transfers/bulk", true, "Content-Length: 44739242\r\n\r\n{")},
}

func sendAndStall(requestLine string, hasToken bool, remainder string) func(context.Context, devnet.Node) {
	return func(ctx context.Context, node devnet.Node) {
		socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", strings.TrimPrefix(node.APIURL, "http://"))
		if err != nil {
			return
		}
		defer socket.Close()
		header := requestLine + " HTTP/1.1\r\nHost: node\r\n"
		if hasToken {
			header += "Authorization: Bearer " + node.APIToken + "\r\n"
		}
		fmt.Fprint(socket, header+remainder)
		<-ctx.Done()
	}
}

func readRepeatedly(path string) func(context.Context, devnet.Node) {
	httpClient := client.NewHTTPClient(nil)
	return func(ctx context.Context, node devnet.Node) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, node.APIURL+path, nil)
		request.Header.Set("Authorization", "Bearer "+node.APIToken)
		for ctx.Err() == nil {
			response, err := httpClient.Do(request)
			if err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			if err != nil || response.StatusCode != http.StatusOK {
				_ = devnet.Sleep(ctx, time.Second)
			}
		}
	}
}

// BenchmarkClientLoad fails if a load takes a node with two cores above 1 GiB, or more than doubles
// the p99 of a light user.
func BenchmarkClientLoad(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	network, err := devnet.Open(b.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: signerCount}})
	requireNoError(b, err)
	defer func() { requireNoError(b, network.Stop()) }()
	requireNoError(b, network.StartAndWait(b.Context()))
	node, history := network.Nodes[0], make([]client.TransferRequest, 20_000)
	for index := range history {
		history[index] = newTransfer(1)
		history[index].Memo = strings.Repeat("m", 2000)
	}
	_, err = devnettest.NewClient(b, node, nil).SubmitTransfers(b.Context(), history, client.Options{Wait: true, OmitMemos: true})
	requireNoError(b, err)
	measureLightUser(b, node) // The node finishes writing the history.
	_, idleP99 := measureLightUser(b, node)
	for _, load := range clientLoads {
		b.Run(load.name, func(b *testing.B) {
			// This resets the peak resident size.
			requireNoError(b, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte("5"), 0))
			var group sync.WaitGroup
			b.Cleanup(group.Wait)
			for range load.clientCount {
				group.Go(func() { load.runClient(b.Context(), node) })
			}
			p50, p99 := measureLightUser(b, node)
			residentMiB := readPeakResidentMiB(b, node.PID)
			for unit, value := range map[string]int64{"ns/op": 0, "p50-ms": p50.Milliseconds(), "p99-ms": p99.Milliseconds(), "idle-p99-ms": idleP99.Milliseconds(), "peak-MiB": residentMiB} {
				b.ReportMetric(float64(value), unit)
			}
			if p99 > 2*idleP99 || residentMiB > maxResidentMiB {
				b.Errorf("p50 %s, p99 %s and %d MiB; expected a p99 of at most %s and at most %d MiB", p50, p99, residentMiB, 2*idleP99, maxResidentMiB)
			}
		})
	}
}

// measureLightUser sends on a fixed schedule over new connections, alternating single and bulk requests.
// A transfer that does not become final counts as lightTransferTimeout.
func measureLightUser(b *testing.B, node devnet.Node) (p50, p99 time.Duration) {
	user, latencies := devnettest.NewClient(b, node, nil), make([]time.Duration, lightTransferCount)
	var group sync.WaitGroup
	for index := range latencies {
		time.Sleep(lightTransferInterval)
		group.Go(func() {
			ctx, cancel := context.WithTimeout(b.Context(), lightTransferTimeout)
			defer cancel()
			startTime, transfer := time.Now(), &client.Operation{}
			if index%2 == 0 {
				*transfer, _ = user.SubmitTransfer(ctx, newTransfer(1), client.Options{Wait: true})
			} else {
				results, _ := user.SubmitTransfers(ctx, []client.TransferRequest{newTransfer(1)}, client.Options{Wait: true})
				transfer = results[0].Operation
			}
			latencies[index] = time.Since(startTime)
			if transfer == nil || transfer.Status != client.StatusFinal {
				latencies[index] = lightTransferTimeout
			}
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies[lightTransferCount/2], latencies[lightTransferCount*99/100-1]
}

func readPeakResidentMiB(b *testing.B, pid int) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	requireNoError(b, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var sizeKiB int64
	_, err = fmt.Sscan(value, &sizeKiB)
	requireNoError(b, err)
	return sizeKiB >> 10
}
