package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/textproto"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCursorThatWouldHideEntriesIsRefused(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 1).Nodes[0]
	for cursor, expected := range map[string]string{"999": "409 not_final cursor", "0-0-0123abcd": "422 invalid_field cursor", "0-0-": "400 invalid_field cursor"} {
		problem := decodeResponse[client.Problem](sendRequest(node, http.MethodGet, "/v1/events?cursor="+cursor, ""))
		assertEqual(t, cursor, expected, fmt.Sprint(problem.Status, " ", problem.Code, " ", problem.Field))
	}
}

func TestLatestStreamStartsWithAnIDThatHasData(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	creditor := ledger.Nodes[1]
	request := must(http.NewRequest(http.MethodGet, creditor.URL+"/v1/events?cursor=latest", nil))
	request.Header.Set("Authorization", "Bearer "+creditor.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	message := must(textproto.NewReader(bufio.NewReader(response.Body)).ReadMIMEHeader())
	response.Body.Close()
	assertEqual(t, "X-Accel-Buffering", "no", response.Header.Get("X-Accel-Buffering"))
	assertEqual(t, "data", `{"event":"start","cursor":"`+message.Get("id")+`"}`, message.Get("data"))
	transfer := must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), newTransfer("1"), wait))
	assertEqual(t, "credit during the disconnection", transfer.ID, openEvents(t, creditor, client.EventQuery{Cursor: message.Get("id")})().ID)
}

func TestStalledUploadsReserveOnlyWhatTheySent(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	for range 8 {
		socket := must(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
		defer socket.Close()
		fmt.Fprintf(socket, "POST /v1/transfers/bulk HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", node.Token, 32<<20)
		assertEqual(t, "status line", "HTTP/1.1 100 Continue\r\n", must(bufio.NewReader(socket).ReadString('\n')))
	}
	results := must(node.Client.SubmitTransfers(t.Context(), newTransfers(2, ""), wait))
	assertEqual(t, "status", client.StatusFinal, results[1].Status)
}
