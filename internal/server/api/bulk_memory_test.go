package api_test

import (
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// The test is serial because the heap profile also has the bulk requests of other tests.
func TestWaitingRequestReleasesItsOperations(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 8 << 10
	for _, endpoint := range []string{"bulk", "concurrent"} {
		t.Run(endpoint, func(t *testing.T) {
			ledger, transfers := apitest.NewLedger(t, 2), make([]client.TransferRequest, 1000)
			for index := range transfers {
				transfers[index] = newTransfer("1")
			}
			statuses := make(chan int, 1)
			go func() {
				statuses <- sendRequest(ledger.Nodes[0], "POST", "/v1/transfers/"+endpoint+"?wait=final", encodeJSON(client.BulkRequest{Transfers: transfers})).status
			}()
			ledger.WaitUntilStatus(ledger.Nodes[0], transfers[len(transfers)-1].ID, client.StatusPending)
			for deadline := time.Now().Add(5 * time.Second); ; {
				runtime.GC()
				if !hasLiveAllocation("(*bulkRequest).addItem", 100*len(transfers)) { // itemErrors is smaller.
					break
				}
				if time.Now().After(deadline) {
					t.Error("the decoded operations are reachable while the request waits")
					break
				}
			}
			ledger.StartFinalizing()
			assertEqual(t, "HTTP status", http.StatusOK, <-statuses)
		})
	}
}

// hasLiveAllocation reports whether the heap profile has a record of functionName with at least minSizeBytes in use.
func hasLiveAllocation(functionName string, minSizeBytes int) bool {
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, false)
	for _, record := range records[:recordCount] {
		frames := runtime.CallersFrames(record.Stack())
		for frame, _ := frames.Next(); frame.PC != 0; frame, _ = frames.Next() {
			if strings.HasSuffix(frame.Function, functionName) && record.InUseBytes() >= int64(minSizeBytes) {
				return true
			}
		}
	}
	return false
}
