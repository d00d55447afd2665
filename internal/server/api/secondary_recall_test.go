package api_test

import (
	"fmt"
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

// postStandingOrder has the first node of ledger store a transaction with the EndToEndId E2E-1, and the UETR and MsgId of number.
func postStandingOrder(t *testing.T, ledger *apitest.Ledger, number int) {
	transaction := strings.Replace(apitest.FormatCreditTransfer(1), apitest.FormatUETR(1), apitest.FormatUETR(number), 1)
	status, body := postMessage(ledger.Nodes[0], "", strings.Replace(apitest.FormatTransferMessage(transaction), ">M1<", fmt.Sprintf(">M%d<", number), 1))
	require.Equal(t, http.StatusAccepted, status, body)
}

// formatRecallWith returns a camt.056 for the EndToEndId E2E-1 that also has elements.
func formatRecallWith(elements string) string {
	return strings.Replace(apitest.FormatRecallMessage(1), "<CxlRsnInf>", elements+"<CxlRsnInf>", 1)
}

func formatOriginalGroup(messageID string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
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

func TestRecallDoesNotTakeAnEarlierPaymentForOneThatIsPendingAtAnotherNode(t *testing.T) {
	t.Parallel()
	ledger := newSecondaryMessageLedger(t)
	postStandingOrder(t, ledger, 1)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.WaitUntilStatus(ledger.Nodes[1], apitest.FormatUETR(1), client.StatusFinal)
	// The second node cannot tell whether the first one has stored the message M2.
	for elements, expected := range map[string]string{"": "CH21", formatOriginalGroup("NOTPROVIDED"): "CH21", formatOriginalGroup("M2"): "NOOR"} {
		status, body := postMessageWhileFinalizing(ledger, formatRecallWith(elements))
		require.Equal(t, http.StatusUnprocessableEntity, status, body)
		require.Contains(t, body, expected)
	}
	status, body := postMessageWhileFinalizing(ledger, formatRecallWith(formatOriginalGroup("M1")))
	require.Less(t, status, http.StatusBadRequest, body)
	status, body = postMessage(ledger.Nodes[1], "", formatRecallWith(formatOriginalGroup("M1")))
	require.Less(t, status, http.StatusBadRequest, "a repeat needs no later checkpoint: %s", body)
}

func TestRecallWithAnIDDoesNotWaitForAnotherNode(t *testing.T) {
	t.Parallel()
	ledger := newSecondaryMessageLedger(t)
	postStandingOrder(t, ledger, 1)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.WaitUntilStatus(ledger.Nodes[1], apitest.FormatUETR(1), client.StatusFinal)
	status, body := postMessage(ledger.Nodes[1], "", formatRecallWith("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"))
	require.Equal(t, http.StatusAccepted, status, body)
}
