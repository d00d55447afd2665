package api_test

import (
	"cmp"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNoRowFollowsAnItemThatAStaleNodeCannotBuild(t *testing.T) {
	s := newIDScenario(t)
	for number, test := range []struct {
		state    client.NodeState
		expected []int
	}{{client.NodeStalled, []int{0, 503, 503}}, {client.NodeReady, []int{0, 422, 0}}} {
		s.debtor.SetStatus(api.NodeStatus{State: test.state})
		var rows []client.TransferRequest
		for index := range 3 {
			rows = append(rows, convertToTransferRequest(newScenarioTransfer(uint64(3*number+index+1), 1)))
		}
		rows[1].Creditor = "admitted-later"
		var actual []int
		for _, result := range decodeResponse[client.Results](sendRequest(s.debtor, http.MethodPost, "/v1/transfers/bulk", string(must(json.Marshal(client.BulkRequest{Transfers: rows}))))).Results {
			actual = append(actual, cmp.Or(result.Error, &client.Problem{}).Status)
		}
		require.Equal(t, test.expected, actual, test.state)
	}
}

func TestNoRowFollowsAnItemThatAReadyNodeRefusesRetryably(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)).Nodes[0]
	rows := []client.TransferRequest{newRemittance(), newRemittance(), newRemittance(), newRemittance()}
	rows[0].Amount, rows[2].SettleBy = "invalid", time.Now().Add(time.Minute)
	var actual []int
	for _, result := range decodeResponse[client.Results](sendRequest(node, http.MethodPost, "/v1/transfers/bulk", string(must(json.Marshal(client.BulkRequest{Transfers: rows}))))).Results {
		actual = append(actual, cmp.Or(result.Error, &client.Problem{}).Status)
	}
	require.Equal(t, []int{422, 0, 503, 503}, actual)
}
