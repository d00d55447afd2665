package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var wait = client.Options{Wait: true}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func assertEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func newTransfer(memo string) client.TransferRequest {
	return client.TransferRequest{ID: client.NewID(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: memo}
}

func getPaymentKey(member protocol.MemberIndex) ed25519.PrivateKey {
	seed := protocoltest.GetSeed(member, "payment")
	return ed25519.NewKeyFromSeed(seed[:])
}

// startServer returns the endpoint of a server that accepts the token of node.
func startServer(t *testing.T, node *apitest.Node, handler http.HandlerFunc) client.Endpoint {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return client.Endpoint{URL: server.URL, Token: node.Token}
}

func TestSignedBatchesFailOverAndPayOnce(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	ledger.StartFinalizing()
	signer := must(client.NewSigner(must(ledger.Nodes[0].Client.GetNetwork(t.Context())), "member-000", getPaymentKey(0)))
	memo := strings.Repeat("m", client.MaxMemoSizeBytes)
	var transfers []client.TransferRequest
	for range 300 {
		transfers = append(transfers, newTransfer(memo))
	}
	batches := must(signer.SignTransfers(transfers...))
	assertEqual(t, "batch count", 2, len(batches))

	// The first node accepts the batch and loses the response, and the second refuses it.
	losingNode := startServer(t, ledger.Nodes[0], func(_ http.ResponseWriter, request *http.Request) {
		ledger.Nodes[0].Handler.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	refusingNode := startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	var results []client.Result
	for _, batch := range batches {
		// The working node gets the last attempt, whose timeout is RequestTimeout. An earlier one has 2 s for all receipts of its batch.
		// A client that has already failed over would start at that node.
		failoverClient := must(client.New(client.Config{Node: losingNode, FailoverNodes: []client.Endpoint{refusingNode, ledger.Nodes[2].Endpoint}, MaxAttemptCount: 3}))
		results = append(results, must(failoverClient.SubmitBatch(t.Context(), batch, wait))...)
	}
	for index, transfer := range transfers {
		assertEqual(t, "result at a third member's node", transfer.ID+"final", results[index].ID+string(results[index].Status)+results[index].Memo)
	}
	assertEqual(t, "balance", "999700.00", must(ledger.Nodes[0].Client.GetAccount(t.Context(), "member-000", "usd")).Balance)
	assertEqual(t, "the creditor's memo", memo, must(ledger.Nodes[1].Client.GetTransfer(t.Context(), "member-000", transfers[0].ID, wait)).Memo)

	_, err := must(client.New(client.Config{Node: refusingNode, FailoverNodes: []client.Endpoint{ledger.Nodes[2].Endpoint}, MaxAttemptCount: 2})).
		SubmitTransfer(t.Context(), newTransfer(""), wait)
	assertEqual(t, "a node-signed transfer stays at its own node", true, client.HasCode(err, client.CodeUnavailable))
	batches[0].Encoded[len(batches[0].Encoded)-40] ^= 1
	_, err = must(client.New(client.Config{Node: ledger.Nodes[0].Endpoint, FailoverNodes: []client.Endpoint{ledger.Nodes[2].Endpoint}})).SubmitBatch(t.Context(), batches[0], wait)
	assertEqual(t, "an altered signature is refused", true, client.HasCode(err, client.CodeInvalidSignature))
}

func TestSignerRefusesWrongKeysAndInvalidTransfers(t *testing.T) {
	network := must(apitest.NewLedger(t, 1).Nodes[0].Client.GetNetwork(t.Context()))
	_, keyErr := client.NewSigner(network, "member-000", getPaymentKey(1))
	signer := must(client.NewSigner(network, "member-000", getPaymentKey(0)))
	_, memoErr := signer.SignTransfers(newTransfer(""), newTransfer("\xff"))
	late := newTransfer("")
	late.ExpiresAt = time.Now().Add(2 * time.Hour)
	_, expiryErr := signer.SignTransfers(late)
	for expected, err := range map[string]error{"not the payment key": keyErr, "transfer 1: memo": memoErr, "expires_at": expiryErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestLocallySignedExchange(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	network := must(ledger.Nodes[0].Client.GetNetwork(t.Context()))
	exchange := client.ExchangeRequest{TransferRequest: newTransfer("rate 1.0"), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1", Currency: "EUR"}}
	exchange.ExpiresAt = time.Now().Add(time.Minute)
	exchange.CounterLeg = must(must(client.NewSigner(network, "member-001", getPaymentKey(1))).SignCounterLeg(client.ExchangeOffer{Debtor: "member-002", ExchangeRequest: exchange}))
	batch := must(must(client.NewSigner(network, "member-002", getPaymentKey(2))).SignExchange(exchange))
	assertEqual(t, "status", client.StatusFinal, must(ledger.Nodes[0].Client.SubmitBatch(t.Context(), batch, wait))[0].Status)
}

func TestRefusedItemsAreRetriedAfterRetryAfter(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node, known := ledger.Nodes[0], newTransfer("")
	must(node.Client.SubmitTransfer(t.Context(), known, wait))
	node.SetState(client.NodeStalled)
	endpoint := startServer(t, node, func(writer http.ResponseWriter, request *http.Request) {
		node.Handler.ServeHTTP(writer, request)
		node.SetState(client.NodeReady)
	})
	start, invalid := time.Now(), newTransfer("")
	invalid.Amount = "0"
	results := must(must(client.New(client.Config{Node: endpoint})).SubmitTransfers(t.Context(), []client.TransferRequest{known, invalid, newTransfer("")}, wait))
	assertEqual(t, "results", "final AM01 final", string(results[0].Status)+" "+results[1].Error.Reason+" "+string(results[2].Status))
	assertEqual(t, "Retry-After was honored", true, time.Since(start) >= time.Second)
}

// An overloaded node responds without waiting.
func TestWaitIsPacedIfTheNodeDoesNotWait(t *testing.T) {
	const pending = `{"id": "a", "status": "pending"}`
	for name, test := range map[string]struct {
		response string
		call     func(context.Context, *client.Client) (any, error)
	}{
		"transfer": {pending, func(ctx context.Context, node *client.Client) (any, error) {
			return node.SubmitTransfer(ctx, newTransfer(""), wait)
		}},
		"bulk": {`{"results": [` + pending + `]}`, func(ctx context.Context, node *client.Client) (any, error) {
			return node.SubmitTransfers(ctx, []client.TransferRequest{newTransfer("")}, wait)
		}},
		"look-up": {pending, func(ctx context.Context, node *client.Client) (any, error) {
			return node.GetTransfer(ctx, "member-000", "a", wait)
		}},
	} {
		var requestCount atomic.Int32
		endpoint := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			_, _ = io.WriteString(writer, test.response)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err := test.call(ctx, must(client.New(client.Config{Node: endpoint})))
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || requestCount.Load() > 1 {
			t.Errorf("%s: expected 1 request and the deadline, actual %d and %v", name, requestCount.Load(), err)
		}
	}
}

func TestWaitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := apitest.NewLedger(t, 1).Nodes[0].Client.SubmitTransfer(ctx, newTransfer(""), wait)
	assertEqual(t, "the error is the deadline", true, errors.Is(err, context.DeadlineExceeded))
}

func TestEventStreamResumesAfterTheLastCompleteEvent(t *testing.T) {
	var connectionCount atomic.Int32
	endpoint := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, request *http.Request) {
		switch cursor := request.URL.Query().Get("cursor"); connectionCount.Add(1) {
		case 1:
			_, _ = io.WriteString(writer, "id: 1\ndata: {\"id\":\"a\"}\n\n: heartbeat\nid: 5\n\nid: 6\ndata: {\"id\":\"truncated\"}\n")
		case 2:
			_, _ = io.WriteString(writer, "id: 6\ndata: {\"id\":\"after "+cursor+"\"}\n\n")
		default:
			writer.WriteHeader(http.StatusUnauthorized)
		}
	})
	var ids []string
	var lastErr error
	for event, err := range must(client.New(client.Config{Node: endpoint})).StreamEvents(t.Context(), client.EventQuery{}) {
		ids, lastErr = append(ids, event.ID), err
	}
	assertEqual(t, "events", "a,after 5,", strings.Join(ids, ","))
	assertEqual(t, "the stream ends with the refusal", true, lastErr != nil)
}

func TestEscapeCSVCell(t *testing.T) {
	for _, text := range []string{"=1", "+1", "-1", "@A1", " =1", "\t1", "\r1", "\u200b=1", "＝1"} {
		assertEqual(t, "formula", "'"+text, client.EscapeCSVCell(text))
	}
	for _, text := range []string{"", "a=1", "1-2"} {
		assertEqual(t, "text", text, client.EscapeCSVCell(text))
	}
}

func TestLostConnectionReversesTentativeEvents(t *testing.T) {
	var connectionCount atomic.Int32
	endpoint := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, _ *http.Request) {
		if connectionCount.Add(1) > 1 {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		for position, event := range [][2]string{{"tentative", "a"}, {"tentative", "b"}, {"tentative", "c"}, {"tentative", "d"}, {"reversal", "d"}, {"credit", "a"}} {
			fmt.Fprintf(writer, "id: 1\ndata: {\"event\":%q,\"id\":%q,\"position\":%d}\n\n", event[0], event[1], position)
		}
	})
	var events []string
	for event, err := range must(client.New(client.Config{Node: endpoint})).StreamEvents(t.Context(), client.EventQuery{IncludeTentative: true}) {
		if err == nil {
			events = append(events, string(event.Event)+" "+event.ID)
		}
	}
	assertEqual(t, "last events", "credit a,reversal c,reversal b", strings.Join(events[5:], ","))
}

func TestLocallySignedMoneyOperations(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0].Client
	signer := must(client.NewSigner(must(node.GetNetwork(t.Context())), "member-000", getPaymentKey(0)))
	for _, batch := range []client.SignedBatch{
		must(signer.SignOpenAccount(client.OpenAccountRequest{ID: uuid.NewString(), Account: "reserve", Currency: "USD"})),
		must(signer.SignIssuance(client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: "reserve", Amount: "10", Currency: "USD", Memo: "deposit"})),
		must(signer.SignRedemption(client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "reserve", Amount: "3", Currency: "USD", Memo: "withdrawal"})),
	} {
		must(node.SubmitBatch(t.Context(), batch, wait))
	}
	statement := must(node.ReadStatement(t.Context(), client.StatementQuery{Member: "member-000", Account: "reserve"}))
	assertEqual(t, "statement", "7.00 deposit withdrawal", statement.ClosingBalance+" "+statement.Entries[0].Memo+" "+statement.Entries[1].Memo)
}

func TestCleartextIsRefusedBeyondLoopback(t *testing.T) {
	for url, isAccepted := range map[string]bool{
		"http://127.0.0.1:8480": true, "http://[::1]:8480": true, "http://localhost:8480": true, "https://node.example:8480": true,
		"http://node.example:8480": false, "http://192.0.2.1:8480": false,
	} {
		if _, err := client.New(client.Config{Node: client.Endpoint{URL: url}}); (err == nil) != isAccepted { // New does not connect.
			t.Errorf("%s: error %v, expected acceptance: %t", url, err, isAccepted)
		}
	}
}
