package clientcommands_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// simulateCheckpointLag makes node report a secondary node, and a checkpoint that precedes the payment with id and every return.
// isLagging receives the number of requests for /v1/network so far, and reports whether the lag applies.
func simulateCheckpointLag(t *testing.T, node *apitest.Node, id string, isLagging func(networkRequestCount int32) bool) {
	staleNetwork, err := node.Client.GetNetwork(t.Context())
	require.NoError(t, err)
	owner := protocol.Member{Name: staleNetwork.Member}
	secondary := owner.NewSecondary(2, "", protocol.PublicKey{}, protocol.PublicKey{})
	staleNetwork.Members = append(staleNetwork.Members, client.Member{Name: secondary.Name, State: string(protocol.MemberSecondary)})
	currentNetwork := staleNetwork
	staleNetwork.Reference.Time = time.Now().Add(-time.Minute) // Any current checkpoint ends the wait.
	var networkRequestCount atomic.Int32
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/network" {
			network := currentNetwork
			if isLagging(networkRequestCount.Add(1)) {
				network = staleNetwork
			}
			_ = json.NewEncoder(writer).Encode(network)
			return
		}
		if isLagging(networkRequestCount.Load()) {
			if request.URL.Path == "/v1/transfers/search" {
				recorder := httptest.NewRecorder()
				node.Handler.ServeHTTP(recorder, request)
				_, _ = writer.Write([]byte(strings.ReplaceAll(recorder.Body.String(), "returned_amount", "unknown_field")))
				return
			}
			request.URL.Path = strings.Replace(request.URL.Path, id, uuid.NewString(), 1)
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, id, uuid.NewString(), 1)
		}
		node.Handler.ServeHTTP(writer, request)
	})
}

func TestLaggingNodeDoesNotPayAFileUnderOtherIDs(t *testing.T) {
	for name, isLagging := range map[string]func(int32) bool{
		"first plan": func(networkRequestCount int32) bool { return networkRequestCount == 1 },
		// The second request ends the wait, and the third starts the second plan.
		"failover after the wait": func(networkRequestCount int32) bool { return networkRequestCount == 1 || networkRequestCount == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			node, command := startLedgerWithSecondary(t).Nodes[0], newFileCommand(t, formatRows("1"))
			paidID := runFile(t, command)[0].ID
			simulateCheckpointLag(t, node, paidID, isLagging)
			expectError(t, strings.Replace(command, "January", "Jnauary", 1), "similar reference")
			simulateCheckpointLag(t, node, paidID, isLagging)
			expectError(t, newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,1,USD,\n"), "payments without an ID")
		})
	}
}

func TestLaggingNodeDoesNotPayAResentReturn(t *testing.T) {
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 2))
	ledger.StartFinalizing()
	expectOutput(t, newFileCommand(t, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))), "final")
	selectNode(t, ledger.Nodes[1])
	message := strings.Replace(formatReturnWith("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1)
	results := runFile(t, newFileCommand(t, message))
	require.Equal(t, "final/AC04", formatStatuses(results))
	simulateCheckpointLag(t, ledger.Nodes[1], results[0].ID, func(networkRequestCount int32) bool { return networkRequestCount == 1 })
	expectError(t, newFileCommand(t, strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1))+" --dry-run", "already has a return")
}
