package clientcommands_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnWithoutAnIDWaitsAlthoughTheCommandsClockIsBehind(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 2)
	executeTransfer := func(number int) {
		message := apitest.FormatTransferMessage(strings.Replace(apitest.FormatCreditTransfer(number), "E2E-2", "E2E-1", 1))
		_, err := ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{ExpiresAt: time.Now().Add(30 * time.Minute)}, client.Options{})
		require.NoError(t, err)
		ledger.ExecuteBlock(1)
	}
	ledger.AdvanceTime(time.Minute)
	executeTransfer(1)
	ledger.Commit()
	executeTransfer(2)
	creditor := ledger.Nodes[1]
	creditor.SetClockOffset(time.Until(ledger.GetTime()))
	selectNode(t, creditor)

	// The second transfer becomes final only once the command polls for a later checkpoint, or sends the return.
	var networkRequestCount atomic.Int32
	var isFinalizing atomic.Bool
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		isPoll := request.URL.Path == "/v1/network" && networkRequestCount.Add(1) > 2 // Each of the two plans sends one.
		if (isPoll || request.URL.Path == "/v1/returns") && !isFinalizing.Swap(true) {
			ledger.AdvanceTime(2 * protocol.MaxFinalityLag)
			ledger.CommitOperations()
			ledger.StartFinalizing()
		}
		creditor.Handler.ServeHTTP(writer, request)
	})
	expectError(t, newFileCommand(t, formatReturnWith("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>")), "can identify more than one transfer")
}
