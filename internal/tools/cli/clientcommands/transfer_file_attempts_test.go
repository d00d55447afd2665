package clientcommands_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStatedIDSurvivesALackOfFunds(t *testing.T) {
	connectLedger(t, apitest.NewVersion2Ledger(t, 1)).StartFinalizing()
	send := newFileCommand(t, "uetr,"+payrollHeader+transferID+",usd,member-001,usd,1000001,USD,\n")
	expectError(t, send, "1 of 1 payments were not paid")
	expectError(t, "transfer --from usd --to member-001/usd --amount 1000001 --currency USD --retry-of 0 --id "+transferID, "AM04")
	expectOutput(t, "account issue usd --amount 1 --currency USD", "Position: 2")
	expectError(t, send, "1 of 1 payments were not paid")
	expectOutput(t, send+" --retry-rejected", transferID+" final")
	expectOutput(t, send+" --retry-rejected", "(already sent)")
	expectOutput(t, "account usd", "Balance: 0.00 USD")
}

func TestChangedFileIsRefusedWhileRowsMayBeInTransit(t *testing.T) {
	ledger := connectLedger(t, apitest.NewVersion2Ledger(t, 1))
	ledger.StartFinalizing()
	// The node never sees a request with this amount, as if it had lost it with its disk.
	var lostAmount atomic.Value
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node refuses a truncated body.
		if strings.Contains(string(body), lostAmount.Load().(string)) {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	formatCommand := func(amounts ...string) string {
		return newFileCommand(t, payrollHeader+"usd,member-001,usd,"+strings.Join(amounts, ",USD,\nusd,member-001,usd,")+",USD,\n")
	}
	lostAmount.Store(`"2.00"`)
	expectError(t, formatCommand("1", "2", "3"), "proxy")
	expectError(t, formatCommand("1", "3"), "belongs to a file with more")
	expectError(t, formatCommand("1", "3", "2"), "may still be in transit")
	lostAmount.Store(`"5.00"`)
	expectError(t, formatCommand("1", "2", "3", "4", "5", "6"), "proxy")
	expectError(t, formatCommand("1", "2", "3"), "belongs to a file with more")
	expectError(t, formatCommand("1", "2", "3", "4", "6"), "belongs to a file with more")
	lostAmount.Store("none")
	expectOutput(t, formatCommand("1", "2", "3", "4", "5", "6"), "final member-001/usd 6.00")
	expectOutput(t, "account usd", "Balance: 999979.00 USD")
}

func TestRowWithADeadlineIsNoNewAttemptAfterALostExpiry(t *testing.T) {
	ledger := startLedger(t, 1)
	const row = transferID + ",usd,member-001,usd,10,USD,\n"
	expectOutput(t, newFileCommand(t, "id,"+payrollHeader+row)+" --no-wait", "pending")
	expireTransfer(ledger, transferID)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, transferID, uuid.NewString(), 1)
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	send := newFileCommand(t, "expires_at,id,"+payrollHeader+time.Now().Add(20*time.Minute).Format(time.RFC3339)+","+row)
	expectError(t, send, "1 of 1 payments were not paid")
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
	expectOutput(t, send+" --retry-rejected", transferID+" final")
}
