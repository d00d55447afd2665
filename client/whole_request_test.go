package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestRepeatOfAWholeRequestUpdatesItsRefusedItems(t *testing.T) {
	f := newFailoverFixture(t)
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	transfers := newTransfers(2)
	batch := must(signer.SignTransfers(transfers...))[0]
	const (
		refused    = `{"error":{"status":403,"code":"approval_required"}}`
		overloaded = `{"error":{"status":429,"code":"overloaded","retryable":true}}`
		pending    = `{"status":"pending"}`
		final      = `{"status":"final"}`
	)
	respondWithResults := func(first, second string) http.HandlerFunc {
		return respondWithText(`{"results":[%s,%s]}`, first, second)
	}
	// The first response refuses item 0 permanently and item 1 retryably. The last of repeats serves every later request.
	newClient := func(t *testing.T, repeats ...http.HandlerFunc) *client.Client {
		handlers := append([]http.HandlerFunc{respondWithResults(refused, overloaded)}, repeats...)
		var requestCount atomic.Int64
		return newScriptedClient(t, func(writer http.ResponseWriter, request *http.Request) {
			handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
		})
	}
	for name, submit := range map[string]func(*client.Client) ([]client.Result, error){
		"ordered transfers": func(node *client.Client) ([]client.Result, error) {
			return node.SubmitOrderedTransfers(f.ctx, transfers, client.Options{})
		},
		"batch": func(node *client.Client) ([]client.Result, error) {
			return node.SubmitBatch(f.ctx, batch, client.Options{})
		},
	} {
		t.Run(name+"/accepted", func(t *testing.T) {
			results := must(submit(newClient(t, respondWithResults(pending, pending))))
			require.Nil(t, results[0].Error)
			require.Equal(t, client.StatusPending, results[0].Status)
		})
		t.Run(name+"/refused again", func(t *testing.T) {
			results := must(submit(newClient(t, respondWithResults(refused, pending))))
			require.False(t, results[0].Error.IsInDoubt)
		})
		t.Run(name+"/refused after a lost response", func(t *testing.T) {
			results := must(submit(newClient(t, abortRequest, respondWithResults(refused, pending))))
			require.True(t, results[0].Error.IsInDoubt)
		})
		t.Run(name+"/no response", func(t *testing.T) {
			results, err := submit(newClient(t, abortRequest))
			require.Error(t, err)
			require.True(t, results[0].Error.IsInDoubt)
		})
	}
	t.Run("batch/wait", func(t *testing.T) {
		node := newClient(t, respondWithResults(pending, final), respondWithResults(final, final))
		results := must(node.SubmitBatch(f.ctx, batch, wait))
		require.Nil(t, results[0].Error)
		require.Equal(t, client.StatusFinal, results[0].Status)
	})
}
