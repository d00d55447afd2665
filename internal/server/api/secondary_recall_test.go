package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newSecondaryMessageLedger has the two nodes of member-000.
func newSecondaryMessageLedger(t *testing.T) *apitest.Ledger {
	fixture := protocoltest.NewFixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	return apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture)
}

// newSecondaryRecallLedger is newSecondaryMessageLedger with a final transfer that has the EndToEndId E2E-1.
func newSecondaryRecallLedger(t *testing.T) (ledger *apitest.Ledger, paid client.TransferRequest) {
	t.Parallel()
	ledger = newSecondaryMessageLedger(t)
	paid = submitStandingOrder(t, ledger, ledger.Nodes[0], 30*time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.WaitUntilStatus(ledger.Nodes[1], paid.ID, client.StatusFinal)
	return ledger, paid
}

// postMessageWhileFinalizing sends message to the second node, and advances the ledger once that request is planned.
func postMessageWhileFinalizing(ledger *apitest.Ledger, message string) (status int, body string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		status, body = postMessage(ledger.Nodes[1], "", message)
	}()
	// The delay lets a node that does not wait respond from the first checkpoint. No correct result depends on it.
	select {
	case <-done:
	case <-time.After(300 * time.Millisecond):
	}
	ledger.FinalizeUntil("the message has a response", func() bool {
		select {
		case <-done:
			return true
		case <-time.After(20 * time.Millisecond):
			ledger.AdvanceTime(time.Second)
			return false
		}
	})
	return status, body
}

func TestRecallWithoutAnIDWaitsForAPaymentAtAnotherNode(t *testing.T) {
	ledger, _ := newSecondaryRecallLedger(t)
	pending := submitStandingOrder(t, ledger, ledger.Nodes[0], 30*time.Minute)
	ledger.ExecuteBlock(1)
	ledger.WaitUntilStatus(ledger.Nodes[0], pending.ID, client.StatusTentative)
	_, body := postMessageWhileFinalizing(ledger, apitest.FormatRecallMessage(1))
	require.Contains(t, body, "can identify more than one transfer")
}

func TestRecallWithoutAnIDIsSentAfterTheWaitAndRepeatedAtOnce(t *testing.T) {
	ledger, _ := newSecondaryRecallLedger(t)
	status, body := postMessageWhileFinalizing(ledger, apitest.FormatRecallMessage(1))
	require.Less(t, status, http.StatusBadRequest, body)
	status, body = postMessage(ledger.Nodes[1], "", apitest.FormatRecallMessage(1))
	require.Less(t, status, http.StatusBadRequest, body)
}

func TestRecallWithAnIDDoesNotWaitForAnotherNode(t *testing.T) {
	ledger, paid := newSecondaryRecallLedger(t)
	message := strings.Replace(apitest.FormatRecallMessage(1), "<CxlRsnInf>", "<OrgnlUETR>"+paid.ID+"</OrgnlUETR><CxlRsnInf>", 1)
	status, body := postMessage(ledger.Nodes[1], "", message)
	require.Equal(t, http.StatusAccepted, status, body)
}
