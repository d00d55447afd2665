package api_test

import (
	"net/http"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestBulkRequestWithoutCPUTimeIsRefusedBeforeDecoding(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 2).Nodes[0]
	const malformedBody = `{"transfers":[}`
	permit := must(node.Scheduler.AcquirePermit(t.Context(), cpuscheduler.PeerWork))
	response := sendRequest(node, http.MethodPost, "/v1/transfers/bulk", malformedBody)
	assertEqual(t, "status without a permit", http.StatusTooManyRequests, response.status)
	assertEqual(t, "code", client.CodeOverloaded, decodeResponse[client.Problem](response).Code)
	permit.Release()
	for range 2 { // The first request must return the only permit.
		assertEqual(t, "status with a permit", http.StatusBadRequest, sendRequest(node, http.MethodPost, "/v1/transfers/bulk", malformedBody).status)
	}
}

// A refused decision could lose its reservation to the timeout.
func TestBulkDecisionsWaitForCPUTime(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 2).Nodes[0]
	permit := must(node.Scheduler.AcquirePermit(t.Context(), cpuscheduler.PeerWork))
	statuses := make(chan int, 2)
	for _, name := range []string{"acceptances", "refusals"} {
		go func() { statuses <- sendRequest(node, http.MethodPost, "/v1/"+name+"/bulk", `{"`+name+`":[}`).status }()
	}
	for range 2 { // These outlast the permit timeout of the decisions.
		assertEqual(t, "status of transfers", http.StatusTooManyRequests, sendRequest(node, http.MethodPost, "/v1/transfers/bulk", `{"transfers":[}`).status)
	}
	permit.Release()
	for range cap(statuses) {
		assertEqual(t, "status of malformed decisions", http.StatusBadRequest, <-statuses)
	}
}
