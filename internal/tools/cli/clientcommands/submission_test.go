package clientcommands_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestTransferReportsItsReservationWhenTheWaitForTheDecisionFails(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizing()
	startProxy(t, ledger.Nodes[1].Handler.ServeHTTP)
	setAPIToken(t, ledger.Nodes[1].Token)
	expectOutput(t, "account policy usd --incoming require_acceptance", "final")
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("wait") == "final" {
			_, _ = io.Copy(io.Discard, request.Body)
			panic(http.ErrAbortHandler)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	setAPIToken(t, ledger.Nodes[0].Token)

	var stderr bytes.Buffer
	output, err := runCommandWithStderr(t, "transfer --from usd --to member-001/usd --currency USD --amount 1", &stderr)
	if err == nil || !strings.Contains(output, "reserved") || !strings.Contains(stderr.String(), "member-001 can accept or refuse it until 2") {
		t.Errorf("expected an error, the status reserved and the deadline; actual error %v, output %q and %q", err, output, &stderr)
	}
}
