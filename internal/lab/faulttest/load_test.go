package faulttest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const (
	loadInterval            = 50 * time.Millisecond
	transferCountPerRequest = 3
)

// attempt is one transfer with the last response that its client received.
type attempt struct {
	request  client.TransferRequest
	response *client.Operation // Nil if the node refused it or did not respond.
}

// load submits transfers at every node, and never retries.
type load struct {
	cluster  *cluster
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	attempts [][]attempt // By debtor.
	// finalCounts holds, by debtor, how many transfers were seen final while the load ran.
	finalCounts []atomic.Int64
}

func (c *cluster) startLoad(t *testing.T) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{cluster: c, cancel: cancel, attempts: make([][]attempt, len(c.Nodes)), finalCounts: make([]atomic.Int64, len(c.Nodes))}
	for index := range c.Nodes {
		l.workers.Go(func() { l.runWorker(ctx, index) })
	}
	return l
}

func (l *load) runWorker(ctx context.Context, index int) {
	node := l.cluster.singleAttemptClients[index]
	for observedCount := 0; devnet.Sleep(ctx, loadInterval) == nil; {
		requests := make([]client.TransferRequest, transferCountPerRequest)
		for offset := range requests {
			requests[offset] = newTransfer((index + 1 + offset) % len(l.attempts))
		}
		results, _ := node.SubmitTransfers(ctx, requests, client.Options{}) // Without a response, a result is empty.
		for offset, result := range results {
			l.attempts[index] = append(l.attempts[index], attempt{requests[offset], result.Operation})
		}
		// Poll the oldest request, so that some responses are final just before a fault.
		for ; observedCount < len(l.attempts[index]); observedCount += transferCountPerRequest {
			if oldest := &l.attempts[index][observedCount]; oldest.response != nil {
				latest, err := node.GetTransfer(ctx, oldest.response.Debtor, oldest.request.ID, client.Options{})
				if err != nil || latest.Status != client.StatusFinal {
					break
				}
				oldest.response = &latest
				l.finalCounts[index].Add(1)
			}
		}
	}
}

// waitForProgress returns once each given node has reported several more of its transfers final.
func (l *load) waitForProgress(t *testing.T, indexes ...int) {
	t.Helper()
	expectedCounts := map[int]int64{}
	for _, index := range indexes {
		expectedCounts[index] = l.finalCounts[index].Load() + 10
	}
	for index, expectedCount := range expectedCounts {
		devnettest.WaitUntil(t, "final transfers of "+devnet.GetMemberName(index), func() bool { return l.finalCounts[index].Load() >= expectedCount })
	}
}

func (l *load) stop() {
	l.cancel()
	l.workers.Wait()
}

// requireAcknowledgedAreFinal requires that every acknowledged transfer of a debtor becomes final
// although its client does nothing more.
func (l *load) requireAcknowledgedAreFinal(t *testing.T, index int) {
	t.Helper()
	ctx := newContext(t)
	for _, sent := range l.attempts[index] {
		if sent.response != nil {
			actual, err := l.cluster.retryingClients[index].GetTransfer(ctx, sent.response.Debtor, sent.request.ID, client.Options{Wait: true})
			if err != nil || actual.Status != client.StatusFinal {
				t.Fatalf("acknowledged transfer %+v: actual %+v with error %v, expected status final", sent.response, actual, err)
			}
		}
	}
}

// requireEachPaysOnce submits every transfer again. It requires that each final response stands, and
// that every node's ledger holds each transfer once.
func (l *load) requireEachPaysOnce(t *testing.T) {
	t.Helper()
	results, errs := make([][]client.Result, len(l.attempts)), make([]error, len(l.attempts))
	ctx := newContext(t)
	for index, attempts := range l.attempts {
		var requests []client.TransferRequest
		for _, sent := range attempts {
			requests = append(requests, sent.request)
		}
		l.workers.Go(func() {
			results[index], errs[index] = l.cluster.retryingClients[index].SubmitTransfers(ctx, requests, client.Options{Wait: true})
		})
	}
	l.workers.Wait()
	requireNoError(t, errors.Join(errs...))
	var operations []client.Operation
	for index, attempts := range l.attempts {
		for offset, result := range results[index] {
			earlier := attempts[offset].response
			if result.Operation == nil || result.Status != client.StatusFinal || (earlier != nil && earlier.Status == client.StatusFinal && *earlier.Position != *result.Position) {
				t.Fatalf("repeat of %+v: actual %+v with error %v, expected final at any reported position", earlier, result.Operation, result.Error)
			}
			operations = append(operations, *result.Operation)
		}
	}
	l.cluster.requireLedger(t, operations...)
	t.Logf("%d transfers", len(operations))
}
