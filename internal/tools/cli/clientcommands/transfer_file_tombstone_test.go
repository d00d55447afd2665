package clientcommands_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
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

func TestManualRetryBeforeTheTombstoneStopsTheFile(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	send, rejection := rejectForLackOfFunds(t)
	interceptRequests(t, ledger, "retry_of", sync.OnceValue(func() bool {
		_, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), client.TransferRequest{
			ID: rejection.ID, RetryOf: rejection.Position, DebitAccount: "payroll", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD",
		}, client.Options{Wait: true})
		return err == nil
	}))
	expectError(t, send+" --retry-rejected", "another attempt has followed")
	expectOutput(t, send+" --retry-rejected", rejection.ID+" final")
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}

func TestFileContinuesAfterItsTombstone(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	send, rejection := rejectForLackOfFunds(t)
	interceptRequests(t, ledger, `"1.00"`, func() bool { return false })
	expectError(t, send+" --retry-rejected", "proxy")
	connectLedger(t, ledger)
	require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, send)))
	expectError(t, fmt.Sprintf("transfer --from payroll --to member-001/usd --amount 1 --currency USD --id %s --retry-of %d", rejection.ID, *rejection.Position), "id_conflict")
	require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected")))
	expectError(t, newFileCommand(t, "id,"+payrollHeader+rejection.ID+",payroll,member-001,usd,1,USD,\n"), "has retried it under the ID")
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}

func TestRetryWaitsForItsTombstoneAndRepeatsAnExpiredOne(t *testing.T) {
	ledger := startLedger(t, 1)
	finalizeCommand := func(line string) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			_, _ = runCommand(t, line) // The later look-ups show its effect.
		}()
		ledger.FinalizeUntil(line, func() bool {
			select {
			case <-done:
				return true
			default:
				return false
			}
		})
	}
	send := newFileCommand(t, formatRows("2000000"))
	finalizeCommand(send)
	rejection := runFile(t, send)[0]
	send = newFileCommand(t, formatRows("1"))
	getStatus := func() client.Status {
		operation, err := ledger.Nodes[0].Client.GetTransfer(t.Context(), "member-000", rejection.ID, client.Options{})
		require.NoError(t, err)
		return operation.Status
	}
	for getStatus() != client.StatusPending {
		expectError(t, send+" --retry-rejected --no-wait --timeout 200ms", "")
	}
	ledger.AdvanceTime(2 * time.Hour)
	ledger.FinalizeUntil("the tombstone has expired", func() bool { return getStatus() == client.StatusExpired })
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
	finalizeCommand(send + " --retry-rejected")
	require.Equal(t, client.StatusRejected, getStatus())
	expectOutput(t, "account usd", "Balance: 999999.00 USD")
}
