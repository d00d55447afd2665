package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newFailoverClient returns a client whose own node responds once and then fails. Its failover node
// is member-002's, with the routes that byzantine overrides.
func newFailoverClient(t *testing.T, ledger *apitest.Ledger, byzantine map[string]http.HandlerFunc) *client.Client {
	var isDown atomic.Bool
	ownNode := startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	mux := http.NewServeMux()
	mux.Handle("/", ledger.Nodes[2].Handler)
	for pattern, handler := range byzantine {
		mux.Handle(pattern, handler)
	}
	node := must(client.New(client.Config{Node: ownNode, FailoverNodes: []client.Endpoint{startServer(t, ledger.Nodes[2], mux.ServeHTTP)}, MaxAttemptCount: 2}))
	must(node.GetStatus(t.Context()))
	isDown.Store(true)
	return node
}

func respondWithText(format string, arguments ...any) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, format, arguments...) }
}

func assertUnverified(t *testing.T, expectedText string, err error) {
	t.Helper()
	if _, isProblem := errors.AsType[*client.Problem](err); isProblem || !errors.Is(err, client.ErrUnverified) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("expected ErrUnverified with %q, actual %v", expectedText, err)
	}
}

func TestFailoverNodeCannotInventAnOutcome(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 3), t.Context()
	ledger.StartFinalizing()
	paid, unpaid := newTransfer(""), newTransfer("")
	must(ledger.Nodes[0].Client.SubmitTransfer(ctx, paid, wait))
	paidReceipt := must(ledger.Nodes[2].Client.GetReceipt(ctx, "member-000", paid.ID, wait))
	signer := must(client.NewSigner(must(ledger.Nodes[0].Client.GetNetwork(ctx)), "member-000", getPaymentKey(0)))
	conflicting := paid
	conflicting.Amount = "500"
	final := fmt.Sprintf(`{"debtor":"member-000","id":%q,"status":"final"}`, paid.ID)
	newClient := func(operation string, receipt []byte) *client.Client {
		return newFailoverClient(t, ledger, map[string]http.HandlerFunc{
			"/v1/batches": respondWithText(`{"results":[%s]}`, operation), "/v1/transfers/{debtor}/{id}": respondWithText("%s", operation),
			"/v1/transfers/{debtor}/{id}/receipt": respondWithText("%s", receipt),
		})
	}
	for expectedText, test := range map[string]struct {
		transfer client.TransferRequest
		result   string
		receipt  []byte
	}{
		"the receipt is for":      {unpaid, final, paidReceipt},
		"invalid receipt":         {unpaid, final, bytes.ReplaceAll(paidReceipt, []byte(paid.ID), []byte(unpaid.ID))},
		"differs from the signed": {conflicting, final, paidReceipt},
		"id_conflict":             {unpaid, `{"error":{"code":"id_conflict"}}`, nil},
	} {
		_, err := newClient(test.result, test.receipt).SubmitBatch(ctx, must(signer.SignTransfers(test.transfer))[0], wait)
		assertUnverified(t, expectedText, err)
	}
	_, err := newClient(final, paidReceipt).GetTransfer(ctx, "member-000", unpaid.ID, wait)
	assertUnverified(t, "the receipt is for", err)
	_, err = newClient(final, paidReceipt).GetReceipt(ctx, "member-000", unpaid.ID, client.Options{})
	assertUnverified(t, "the receipt is for", err)
	assertEqual(t, "amount", "1.00", must(newClient(`{"status":"final","amount":"9.00"}`, paidReceipt).GetTransfer(ctx, "member-000", paid.ID, wait)).Amount)
	assertEqual(t, "claimed expiry", client.StatusPending, must(newClient(`{"status":"expired"}`, nil).GetTransfer(ctx, "member-000", paid.ID, client.Options{})).Status)
	_, err = newClient("", nil).GetAccount(ctx, "member-000", "usd")
	assertEqual(t, "a balance does not fail over", true, err != nil)
}

func TestFailoverNodeCannotInventRepeatOrOmitAnEvent(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	ledger.StartFinalizing()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var creditIDs, otherIDs []string
	var transfers []client.TransferRequest
	for position := range 21 {
		transfer := newTransfer("")
		if position%7 >= 5 {
			creditIDs = append(creditIDs, transfer.ID)
		} else {
			transfer.Creditor, otherIDs = "member-003", append(otherIDs, transfer.ID)
		}
		transfers = append(transfers, transfer)
	}
	signer := must(client.NewSigner(must(ledger.Nodes[0].Client.GetNetwork(ctx)), "member-000", getPaymentKey(0)))
	must(ledger.Nodes[2].Client.SubmitBatch(ctx, must(signer.SignTransfers(transfers...))[0], wait))
	readCredits := func(node *client.Client) (credits []string, _ error) {
		for event, err := range node.StreamEvents(ctx, client.EventQuery{Member: "member-001", Cursor: "3"}) {
			if err != nil {
				return credits, err
			}
			credits = append(credits, fmt.Sprintln(event.Event, event.Cursor, event.ID, event.Amount))
			if len(credits) == len(creditIDs) {
				break
			}
		}
		return credits, nil
	}
	expected := must(readCredits(ledger.Nodes[1].Client))
	assertEqual(t, "events of an honest failover node", fmt.Sprint(expected), fmt.Sprint(must(readCredits(newFailoverClient(t, ledger, nil)))))

	sendCredit := func(id string) http.HandlerFunc {
		return respondWithText(": heartbeat\nid: 20\n\nid: 21\ndata: {\"event\":\"credit\",\"debtor\":\"member-000\",\"id\":%q}\n\n", id)
	}
	for expectedText, byzantine := range map[string]map[string]http.HandlerFunc{
		"fetch the receipt":               {"/v1/events": sendCredit(uuid.NewString())},
		"is no event of member-001":       {"/v1/events": sendCredit(otherIDs[4])},
		"omitted the event at position 5": {"/v1/events": sendCredit(creditIDs[1])},
		"do not match the certified log": {
			"/v1/events": sendCredit(creditIDs[1]),
			"/v1/ledger": func(writer http.ResponseWriter, request *http.Request) {
				request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "format=binary&from=3", "format=binary&from=0", 1)
				ledger.Nodes[2].Handler.ServeHTTP(writer, request)
			},
		},
	} {
		credits, err := readCredits(newFailoverClient(t, ledger, byzantine))
		assertUnverified(t, expectedText, err)
		assertEqual(t, "credit count", 0, len(credits))
	}
	credits, _ := readCredits(newFailoverClient(t, ledger, map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		sendCredit(creditIDs[0])(writer, request)
		sendCredit(creditIDs[0])(writer, request)
	}}))
	assertEqual(t, "a repeated credit", expected[0], strings.Join(credits, ""))
}

// The own node has ended epoch 0 and replaced every consensus key. The failover node's ledger continues under the old keys.
func TestFailoverNodeCannotProveWithRetiredKeys(t *testing.T) {
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	ledger.StartFinalizing()
	failoverNode := ledger.Nodes[0]
	forged, genesis := must(failoverNode.Client.SubmitTransfer(ctx, newTransfer(""), wait)), must(failoverNode.Client.GetGenesis(ctx))
	network := protocol.NewNetwork(must(protocol.ParseGenesis(genesis)))
	next := must(protocol.ParseGenesis(genesis)).Configuration
	next.Number++
	for index := range next.Members {
		next.Members[index].Keys.Consensus = protocoltest.GetSigner(protocol.MemberIndex(index), "rotated").GetPublicKey()
	}
	end := &protocol.Certificate{Statement: protocol.Statement{
		Kind: protocol.VoteFinalize, View: protocol.View{Number: 1}, Checkpoint: protocol.Checkpoint{Block: protocol.Hash{1}, NextConfiguration: next.ComputeHash()},
	}}
	for signer := range protocol.MemberIndex(network.GetCurrentEpoch().Quorum) {
		end.Signatures = append(end.Signatures, protocol.SignVote(network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), end.Statement).VoteSignature)
	}
	network.AddEpoch(&next)
	epochs := must(receiptbuilder.BuildEpochProof(network, []*protocol.Certificate{end}))
	ownNode := startServer(t, failoverNode, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/governance/epochs" {
			panic(http.ErrAbortHandler)
		}
		_, _ = writer.Write(epochs)
	})
	node := must(client.New(client.Config{Node: ownNode, FailoverNodes: []client.Endpoint{failoverNode.Endpoint}, Genesis: genesis, MaxAttemptCount: 2}))
	must(node.GetEpochs(ctx))
	_, err := node.GetTransfer(ctx, "member-000", forged.ID, wait)
	assertUnverified(t, "retired keys", err)

	unreachableNode := startServer(t, failoverNode, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	for _, config := range []client.Config{
		{FailoverNodes: []client.Endpoint{failoverNode.Endpoint}, Epochs: epochs, MaxAttemptCount: 2},
		{FailoverNodes: []client.Endpoint{failoverNode.Endpoint, ownNode}, MaxAttemptCount: 2},
	} {
		config.Node, config.Genesis = unreachableNode, genesis
		_, err := must(client.New(config)).GetTransfer(ctx, "member-000", forged.ID, wait)
		assertUnverified(t, "retired keys", err)
	}
}
