package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// encodeBatch returns the request body of operation, signed with member 0's key for keyPurpose.
func encodeBatch(t *testing.T, node *apitest.Node, keyPurpose string, operation protocol.Operation) string {
	var genesisHash protocol.Hash
	err := genesisHash.UnmarshalText([]byte(must(node.Client.GetNetwork(t.Context())).GenesisHash))
	operation.ExpiresAtMs = time.Now().Add(time.Minute).UnixMilli()
	batch := must(protocol.SignBatch(must(genesisHash, err), protocoltest.GetSigner(0, keyPurpose), protocol.Reference{Block: genesisHash}, []protocol.Operation{operation}))
	return encodeJSON(client.SignedBatch{Encoded: batch.Encoded})
}

// getProblemStatus returns the status of the request's problem, or else of its first item's.
func getProblemStatus(response httpResponse) string {
	problem := decodeResponse[*client.Problem](response)
	if response.status == 200 {
		problem = decodeResponse[client.Results](response).Results[0].Error
	}
	return fmt.Sprint(problem.Status, " ", problem.IsRetryable)
}

func TestUnreadyNodeGivesNoPermanentErrorFromItsState(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	node, known := ledger.Nodes[0], newTransfer("1")
	must(node.Client.SubmitTransfer(t.Context(), known, client.Options{}))
	ledger.ExecuteBlock(1)
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0)
	assertEqual(t, "revocation", 200, sendRequest(node, "POST", "/v1/batches", encodeBatch(t, node, "administration", revocation)).status)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.WaitUntilStatus(node, known.ID, client.StatusFinal)
	for attemptCount := 0; attemptCount < 1000 && sendRequest(node, "POST", "/v1/transfers", encodeJSON(newTransfer("1"))).status == 202; attemptCount++ {
		time.Sleep(10 * time.Millisecond) // The outbox applies the commit in the background.
	}

	unknownCreditor, unknownCurrency := newTransfer("1"), newTransfer("1")
	unknownCreditor.Creditor, unknownCurrency.Currency = "admitted-later", "XTS"
	exchange := client.ExchangeRequest{TransferRequest: newTransfer("1"), CounterLeg: client.CounterLeg{DebitAccount: "xts", CreditAccount: "xts", Amount: "1", Currency: "XTS"}}
	exchange.ExpiresAt = time.Now().Add(time.Minute)
	unknownVote := governance.Action{Type: governance.ActionVote, Change: &governance.Change{}}.BuildOperation(0, uuid.New(), 0)
	type testCase struct {
		path, body                 string
		readyStatus, unreadyStatus int
	}
	cases := []testCase{
		{"/v1/accounts", encodeJSON(client.OpenAccountRequest{ID: uuid.NewString(), Account: "xts", Currency: "XTS"}), 422, 503},
		{"/v1/exchanges", encodeJSON(exchange), 422, 503},
		{"/v1/exchanges/counter-legs", encodeJSON(client.ExchangeOffer{Debtor: "admitted-later", ExchangeRequest: exchange}), 422, 503},
		{"/v1/batches", encodeBatch(t, node, "payment", protocoltest.NewTransfer(1, 0, 1, 5, 0)), 403, 503},
		{"/v1/batches", encodeBatch(t, node, "administration", unknownVote), 422, 503},
	}
	for _, single := range []testCase{
		{"", encodeJSON(unknownCreditor), 422, 503},
		{"", encodeJSON(unknownCurrency), 422, 503},
		{"", encodeJSON(newTransfer("1")), 403, 503},
		{"", encodeJSON(newTransfer("0.001")), 422, 422},
	} {
		bulk := single
		single.path, bulk.path, bulk.body = "/v1/transfers", "/v1/transfers/bulk", `{"transfers":[`+single.body+","+encodeJSON(known)+`]}`
		cases = append(cases, single, bulk)
	}
	for _, status := range []client.NodeStatus{
		{State: client.NodeReady}, {State: client.NodeSyncing}, {State: client.NodeStalled}, {State: client.NodeStalled, IsRefusingSubmissions: true},
	} {
		node.SetStatus(status)
		for _, test := range cases {
			expected := test.unreadyStatus
			if status.State == client.NodeReady {
				expected = test.readyStatus
			}
			assertEqual(t, fmt.Sprint(status.State, " ", test.path, " ", test.body), fmt.Sprint(expected, " ", expected == 503),
				getProblemStatus(sendRequest(node, "POST", test.path, test.body)))
		}
		assertEqual(t, "repeat", client.StatusFinal, must(node.Client.SubmitTransfer(t.Context(), known, client.Options{})).Status)
	}
}

func TestReadyNodeGivesNoPermanentErrorFromAnOldCheckpoint(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerAt(t, 1, time.Now().Add(-20*time.Second))
	node, transfer := ledger.Nodes[0], newTransfer("1")
	transfer.Creditor = "admitted-later"
	assertEqual(t, "old checkpoint", "503 true", getProblemStatus(sendRequest(node, "POST", "/v1/transfers", encodeJSON(transfer))))
	must(node.Client.SubmitTransfer(t.Context(), newTransfer("1"), client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	assertEqual(t, "current checkpoint", "422 false", getProblemStatus(sendRequest(node, "POST", "/v1/transfers", encodeJSON(transfer))))
}
