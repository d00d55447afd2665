package api_test

import (
	"bufio"
	"net/http"
	"net/textproto"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// fetchLatestCursor returns the ID of the first message of member-000's stream at node, or the HTTP status of a refusal.
func fetchLatestCursor(t *testing.T, node *apitest.Node) string {
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/events?cursor=latest&member=member-000", nil))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response.Status
	}
	return must(textproto.NewReader(bufio.NewReader(response.Body)).ReadMIMEHeader()).Get("id")
}

// expireTransfer returns a transfer that has expired at the first node.
func expireTransfer(t *testing.T, ledger *apitest.Ledger) client.TransferRequest {
	node, transfer := ledger.Nodes[0], newTransfer("1")
	transfer.ExpiresAt = ledger.GetTime().Add(30 * time.Second)
	must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.AdvanceTime(time.Minute)
	ledger.FinalizeUntil("the transfer has expired", func() bool {
		return must(node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, client.Options{})).Status == client.StatusExpired
	})
	return transfer
}

func TestLatestCursorOfAnyNodeYieldsOnlyLaterExpiries(t *testing.T) {
	t.Parallel()
	checkLatestCursorsSkipEarlierExpiries(t, apitest.NewLedger(t, 2))
}

func TestLatestCursorOfASecondaryNodeSkipsEarlierSlots(t *testing.T) {
	t.Parallel()
	checkLatestCursorsSkipEarlierExpiries(t, apitest.NewLedgerWithSecondary(t))
}

// checkLatestCursorsSkipEarlierExpiries resumes the first node's stream from the latest cursor of each of two nodes.
func checkLatestCursorsSkipEarlierExpiries(t *testing.T, ledger *apitest.Ledger) {
	expireTransfer(t, ledger)
	ledger.CommitOperations(newScenarioTransfer(1, 1))
	cursors := []string{fetchLatestCursor(t, ledger.Nodes[0]), fetchLatestCursor(t, ledger.Nodes[1])}
	later := expireTransfer(t, ledger)
	for _, cursor := range cursors {
		require.Equal(t, later.ID, openEvents(t, ledger.Nodes[0], client.EventQuery{Cursor: cursor})().ID, cursor)
	}
}

func TestLatestCursorNeedsACurrentCheckpoint(t *testing.T) {
	t.Parallel()
	stalled, outdated := apitest.NewLedger(t, 1).Nodes[0], apitest.NewLedgerAt(t, 1, time.Now().Add(-20*time.Second)).Nodes[0]
	stalled.SetState(client.NodeStalled)
	for _, node := range []*apitest.Node{stalled, outdated} {
		require.Equal(t, "503 Service Unavailable", fetchLatestCursor(t, node))
	}
}
