package outboxservice

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// BenchmarkCommitOnABusyCore resolves 1,600 waiting requests while another goroutine computes, as consensus does
// during a reorganization. It reports when the next commit is applied, and when the last request has its response.
func BenchmarkCommitOnABusyCore(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for b.Loop() {
		f, operations := newFixture(b), make([]protocol.Operation, 1600)
		for index := range operations {
			operations[index] = f.newRow(index, "usd", "", 1)
		}
		results, batches := f.submitOperations(operations...), []*protocol.Batch{f.signBatch(operations[:800]...), f.signBatch(operations[800:]...)}
		var requests sync.WaitGroup
		for index := range results {
			requests.Go(func() { f.waitForResults(results[index : index+1]) })
		}
		time.Sleep(100 * time.Millisecond)
		var isDone atomic.Bool
		go func() {
			for !isDone.Load() {
				_ = time.Now()
			}
		}()
		startTime := time.Now()
		f.commitBatches(1, batches...)
		f.commitBatches(1)
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "next-commit-ms")
		requests.Wait()
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "last-response-ms")
		isDone.Store(true)
	}
}
