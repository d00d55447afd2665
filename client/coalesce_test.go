package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const concurrentPath = "/v1/transfers/concurrent"

func TestCoalescedCallsKeepTheirOwnResults(t *testing.T) {
	t.Parallel()
	const callCount = 200
	for _, hasPath := range []bool{true, false} {
		ledger := apitest.NewLedger(t, 1)
		ledger.StartFinalizing()
		var groupCount atomic.Int64
		endpoint := startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == concurrentPath {
				groupCount.Add(1)
				if !hasPath { // As in release 0.1.0.
					request.URL.Path = "/v1/unknown"
				}
			}
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
		})
		sender := must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
		paid := must(sender.SubmitTransfer(t.Context(), newTransfer("paid"), wait))
		var group sync.WaitGroup
		for index := range callCount {
			group.Go(func() {
				transfer, expectedStatus, expectedCode := newTransfer(fmt.Sprint("memo ", index)), client.StatusFinal, ""
				switch index % 4 {
				case 1:
					transfer.CreditAccount, expectedStatus = "absent", client.StatusRejected
				case 2:
					transfer.Amount, expectedCode = "1.001", client.CodeInvalidField
				case 3:
					transfer.ID, expectedCode = paid.ID, client.CodeIDConflict
				}
				actual, err := sender.SubmitTransfer(t.Context(), transfer, wait)
				if expectedCode != "" {
					assertEqual(t, fmt.Sprintf("%v has code %s", err, expectedCode), true, client.HasCode(err, expectedCode))
					return
				}
				assertEqual(t, "result", fmt.Sprint(transfer.ID, transfer.Memo, expectedStatus, nil), fmt.Sprint(actual.ID, actual.Memo, actual.Status, err))
			})
		}
		group.Wait()
		assertEqual(t, "calls were coalesced", true, groupCount.Load() > 0)
	}
}

// scriptedNode is an HTTP transport that finalizes every transfer at once, except those with the memo "slow".
type scriptedNode struct {
	requestCount, openCount, transferCount atomic.Int64
}

func (n *scriptedNode) RoundTrip(request *http.Request) (*http.Response, error) {
	body, isGroup := string(must(io.ReadAll(request.Body))), request.URL.Path == concurrentPath
	if !isGroup {
		body = `{"transfers":[` + body + "]}"
	}
	var bulk client.BulkRequest
	if err := json.UnmarshalRead(strings.NewReader(body), &bulk); err != nil {
		return nil, err
	}
	n.requestCount.Add(1)
	n.openCount.Add(1)
	n.transferCount.Add(int64(len(bulk.Transfers)))
	reader, writer := io.Pipe()
	go func() {
		defer n.openCount.Add(-1)
		for index, transfer := range bulk.Transfers {
			result := client.IndexedResult{Index: index, Transfer: &client.Operation{ID: transfer.ID, Status: client.StatusFinal}}
			var line any = result.Transfer
			if isGroup {
				line = result
			}
			if transfer.Memo != "slow" {
				_ = json.MarshalWrite(writer, line)
			}
		}
		if strings.Contains(body, "slow") {
			<-request.Context().Done()
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func (n *scriptedNode) newClient() *client.Client {
	return must(client.New(client.Config{Node: client.Endpoint{URL: "http://localhost"}, HTTPClient: &http.Client{Transport: n}}))
}

func TestLoneCallsAreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, startTime := new(scriptedNode).newClient(), time.Now()
		for range 100 {
			must(sender.SubmitTransfer(t.Context(), newTransfer(""), wait))
		}
		assertEqual(t, "delay", 0, time.Since(startTime))
	})
}

func TestSlowAndCanceledCallsDoNotAffectTheirGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(scriptedNode)
		sender := node.newClient()
		startCalls := func(ctx context.Context, memo string, expected error) *sync.WaitGroup {
			var group sync.WaitGroup
			for range 50 {
				group.Go(func() {
					if _, err := sender.SubmitTransfer(ctx, newTransfer(memo), wait); !errors.Is(err, expected) {
						t.Errorf("%s call: expected error %v, actual %v", memo, expected, err)
					}
				})
			}
			synctest.Wait()
			return &group
		}
		slowCtx, cancelSlow := context.WithTimeout(t.Context(), time.Second)
		defer cancelSlow()
		queuedCtx, cancelQueued := context.WithCancel(t.Context())
		slow, queued, fast := startCalls(slowCtx, "slow", context.DeadlineExceeded), startCalls(queuedCtx, "queued", context.Canceled), startCalls(t.Context(), "fast", nil)
		cancelQueued()
		queued.Wait()
		fast.Wait()
		assertEqual(t, "error of the slow calls' context", nil, slowCtx.Err())
		assertEqual(t, "sent transfers", 100, node.transferCount.Load())
		assertEqual(t, "requests: a lone call, a burst and one group", 10, node.requestCount.Load())
		slow.Wait()
		synctest.Wait()
		assertEqual(t, "open requests", 0, node.openCount.Load())
	})
}
