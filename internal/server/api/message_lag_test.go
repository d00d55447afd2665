package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStaleNodeRefusesNoMessageForWhatALaterCheckpointCanAdd(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	for message, node := range map[string]*apitest.Node{
		formatReturnOf("<OrgnlUETR>" + apitest.FormatUETR(1) + "</OrgnlUETR>"): r.Nodes[1],
		apitest.FormatRecallMessage(1):                                         r.Nodes[0],
		formatEditedTransfer(1, apitest.CreditorBIC, "LAAZUSL0"):               r.Nodes[0],
	} {
		for state, expected := range map[client.NodeState]int{client.NodeStalled: http.StatusServiceUnavailable, client.NodeReady: http.StatusUnprocessableEntity} {
			node.SetState(state)
			status, body := postMessage(node, "", message)
			require.Equal(t, expected, status, body)
		}
	}
}

func TestMessageWaitsForAStartTimeThatItsCheckpointHasNotReached(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 1)
	ledger.ExecuteBlock(0)
	ledger.Commit()
	startTime := ledger.GetTime().Add(5 * time.Second).Truncate(time.Second)
	message := strings.Replace(formatTransferMessage(1), "<ChrgBr>",
		"<IntrBkSttlmDt>"+startTime.UTC().Format(time.DateOnly)+"</IntrBkSttlmDt><SttlmTmReq><FrTm>"+startTime.UTC().Format(time.TimeOnly)+"Z</FrTm></SttlmTmReq><ChrgBr>", 1)
	reports := make(chan string, 1)
	go func() {
		_, report := postMessage(ledger.Nodes[0], "wait=final", message)
		reports <- report
	}()
	ledger.FinalizeUntil("the message has a response", func() bool {
		if ledger.GetTime().Before(startTime) {
			ledger.AdvanceTime(10 * time.Millisecond)
		}
		return len(reports) > 0
	})
	require.Contains(t, <-reports, "<TxSts>ACSC")
	require.False(t, must(ledger.Nodes[0].Client.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).Time.Before(startTime))
}
