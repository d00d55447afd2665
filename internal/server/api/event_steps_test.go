package api_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestEventsOfVaryingSizeArriveOnceAndInOrder(t *testing.T) {
	for _, coreCount := range []int{1, 64} { // Only the second node has idle cores for parallel encoding.
		previousCount := runtime.GOMAXPROCS(coreCount)
		ledger := apitest.NewLedger(t, 1)
		runtime.GOMAXPROCS(previousCount)
		ledger.StartFinalizing()
		memos := map[string]string{}
		for _, memoSizeBytes := range []int{2048, 0, 0, 2048} {
			transfers := newTransfers(500, strings.Repeat("m", memoSizeBytes))
			for _, result := range must(ledger.Nodes[0].Client.SubmitTransfers(t.Context(), transfers, wait)) {
				memos[result.ID] = result.Memo
			}
		}
		var position uint64
		for event, err := range ledger.Nodes[0].Client.StreamEvents(t.Context(), client.EventQuery{}) {
			if err != nil || *event.Position != position || event.Memo != memos[event.ID] {
				t.Fatalf("%d cores: expected position %d, actual cursor %s with error %v", coreCount, position, event.Cursor, err)
			}
			position++
			if position == uint64(len(memos)) {
				break
			}
		}
	}
}

// eventWriteRecorder records the size of a stream's largest write, and cancels the stream after remainingCount events.
type eventWriteRecorder struct {
	*httptest.ResponseRecorder
	remainingCount, maxSizeBytes int
	cancel                       func()
}

func (r *eventWriteRecorder) Write(data []byte) (int, error) {
	r.maxSizeBytes = max(r.maxSizeBytes, len(data))
	if r.remainingCount -= bytes.Count(data, []byte("\ndata: ")); r.remainingCount <= 0 {
		r.cancel()
	}
	return r.ResponseRecorder.Write(data)
}

func TestStreamThatIsBehindPutsSeveralStepsInOneWrite(t *testing.T) {
	t.Parallel()
	// A step has at most 512 KiB and two events. The streams outnumber the 16 large writes, so each must release its own.
	const transferCount, streamCount, maxStepSizeBytes = 1000, 24, 520 << 10
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfers(t.Context(), newTransfers(transferCount, strings.Repeat("m", 2048)), client.Options{Wait: true, OmitMemos: true}))
	synctest.Test(t, func(t *testing.T) { // In virtual time, no write ends at its time limit.
		for range streamCount {
			ctx, cancel := context.WithCancel(t.Context())
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/events", nil)
			request.Header.Set("Authorization", "Bearer "+node.Token)
			recorder := &eventWriteRecorder{ResponseRecorder: httptest.NewRecorder(), remainingCount: transferCount, cancel: cancel}
			node.Handler.ServeHTTP(recorder, request)
			assertEqual(t, "events that were not sent", 0, recorder.remainingCount)
			assertEqual(t, "a write has several steps", true, recorder.maxSizeBytes > maxStepSizeBytes)
		}
	})
}
