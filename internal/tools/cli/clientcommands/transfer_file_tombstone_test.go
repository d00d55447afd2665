package clientcommands_test

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// formatReleasedRetry returns the transfer by which release 0.2.0 retries the row of rejectForLackOfFunds.
func formatReleasedRetry(t *testing.T, ledger *apitest.Ledger) string {
	network, err := ledger.Nodes[0].Client.GetNetwork(t.Context())
	require.NoError(t, err)
	fields := []string{"lindqvist payment file 2", network.GenesisHash, network.Member, "january", "1"}
	hash := sha256.Sum256(codec.AppendList(nil, fields, func(field string, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(field)) }))
	return "transfer --from payroll --to member-001/usd --amount 1 --currency USD --id " + uuid.NewHash(sha256.New(), uuid.Nil, codec.AppendUint(hash[:], 1), 4).String()
}

// interceptRequests calls intercept for each request whose body contains text, and forwards the request if it returns true.
func interceptRequests(t *testing.T, ledger *apitest.Ledger, text string, intercept func() (isForwarded bool)) {
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(readBody(request), text) && !intercept() {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
}

func TestRetryOfRelease020InTransitPaysNoRowTwice(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	send, _ := rejectForLackOfFunds(t)
	require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected")))
	_, _ = runCommand(t, formatReleasedRetry(t, ledger)) // The balance shows its effect.
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}
