package clientcommands_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnOnASuccessorNeedsTheIDOfItsOriginal(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizingEverySlot()
	payStandingOrder(t, ledger, 1, "2020-01-01")
	node := ledger.Nodes[1]
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/network" {
			node.Handler.ServeHTTP(writer, request)
			return
		}
		network, err := node.Client.GetNetwork(request.Context())
		if err != nil {
			t.Error(err)
		}
		network.FirstGenesisHash = strings.Repeat("0", 64)
		_ = json.NewEncoder(writer).Encode(network)
	})
	expectError(t, newFileCommand(t, formatReturnWith("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>")), "can also identify a transfer of a preceding ledger")
	expectOutput(t, newFileCommand(t, formatReturnWith("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>")), "final")
}

func TestRowThatAShorterFileDroppedIsNotPaidAfterItsRetry(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	retryID := runFile(t, newAmountsCommand(t, "2000000 3000000"))[1].RetryID
	require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, newAmountsCommand(t, "2000000!"))))
	expectOutput(t, "transfer --from usd --to member-001/usd --amount 3 --currency USD --id "+retryID, "Status: final")
	expectError(t, newAmountsCommand(t, "3!"), "number 2 was sent as "+retryID)
}

func TestFileWithAnIDFromTheFutureSendsNothing(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	futureID := protocol.SetIDTime(uuid.New(), time.Now().Add(48*time.Hour).UnixMilli()).String()
	send := newFileCommand(t, "id,"+payrollHeader+futureID+",usd,member-001,usd,1,USD,\n"+transferID+",usd,member-001,usd,2,USD,\n")
	expectError(t, send, "nothing was sent:\n  row 2: id "+futureID)
	expectOutput(t, send+" --cancel", transferID+" rejected DS02")
}

func TestCancellationThatIsNotFinalFails(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	expectError(t, "transfer cancel --no-wait "+transferID, "may still execute")
}
