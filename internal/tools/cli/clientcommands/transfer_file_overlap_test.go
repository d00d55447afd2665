package clientcommands_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestFileWaitsForPendingTransfersWithItsEndToEndID(t *testing.T) {
	testtier.RequireFull(t)
	ledger := apitest.NewMessageLedger(t, 1)
	connectLedger(t, ledger)
	var transactions []string
	for number := 1; number <= 101; number++ {
		transactions = append(transactions, strings.Replace(apitest.FormatCreditTransfer(1), apitest.FormatUETR(1), apitest.FormatUETR(number), 1))
	}
	expectOutput(t, newFileCommand(t, apitest.FormatTransferMessage(transactions...))+" --no-wait", "pending")
	transaction := strings.NewReplacer("<UETR>"+apitest.FormatUETR(1)+"</UETR>", "", "Salary", "Bonus").Replace(transactions[0])
	line := newFileCommand(t, apitest.FormatTransferMessage(transaction))
	var searchCount, finalizingSearchCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/search" && searchCount.Add(1) == finalizingSearchCount.Load() {
			ledger.StartFinalizing()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectError(t, line+" --timeout 100ms", "101 pending transfers")
	// The transfers stay pending until the client has used all attempts of one search again.
	finalizingSearchCount.Store(2*searchCount.Load() + 1)
	expectOutput(t, line, "final")
	expectOutput(t, "account usd", "Balance: 998980.00 USD")
}
