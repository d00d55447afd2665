package clientcommands_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
)

var entryCountFlag = flag.Int("entries", 100, "the member's transfers in the ledger of BenchmarkListings")

// BenchmarkListings times a page of 10 rows through the handler, the client and the command.
func BenchmarkListings(b *testing.B) {
	ledger, ctx, page := apitest.NewLedger(b, 1), b.Context(), client.PageQuery{Limit: 10}
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	for count := 0; count < *entryCountFlag; count += 10_000 {
		transfers := make([]client.TransferRequest, min(10_000, *entryCountFlag-count))
		for index := range transfers {
			transfers[index] = client.TransferRequest{
				ID: uuid.NewString(), DebitAccount: "usd", Creditor: fmt.Sprintf("member-00%d", 1+index%3), CreditAccount: "usd", Amount: "0.01", Currency: "USD",
			}
		}
		if _, err := node.Client.SubmitTransfers(ctx, transfers, client.Options{Wait: true}); err != nil {
			b.Fatal(err)
		}
	}
	b.Setenv("LINDQVIST_API_URL", node.URL)
	b.Setenv("LINDQVIST_API_TOKEN", node.Token)
	measureCall := func(name string, call func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := call(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	measureListing := func(path, line string, callClient func() (any, error)) {
		arguments := strings.Fields(line + " --limit 10")
		measureCall(arguments[0]+"/handler", func() (any, error) {
			request, recorder := httptest.NewRequest(http.MethodGet, path+"limit=10", nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+node.Token)
			node.Handler.ServeHTTP(recorder, request)
			if recorder.Code != http.StatusOK {
				return nil, fmt.Errorf("status %d: %s", recorder.Code, recorder.Body)
			}
			return recorder, nil
		})
		measureCall(arguments[0]+"/client", callClient)
		measureCall(arguments[0]+"/command", func() (any, error) {
			root := &cobra.Command{}
			root.AddCommand(clientcommands.NewCommands()...)
			root.SetOut(io.Discard)
			root.SetErr(io.Discard)
			root.SetArgs(arguments)
			return root.ExecuteContextC(ctx)
		})
	}
	measureListing("/v1/accounts?", "account list", func() (any, error) { return node.Client.ListAccounts(ctx, page) })
	measureListing("/v1/positions?", "position", func() (any, error) { return node.Client.ListPositions(ctx, time.Time{}, page) })
	measureListing("/v1/transfers?status=final&counterparty=member-002&", "transfer list --status final --counterparty member-002", func() (any, error) {
		return node.Client.ListTransfers(ctx, client.TransferQuery{PageQuery: page, Status: client.StatusFinal, Counterparty: "member-002"})
	})
}
