package api_test

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// openEvents returns a function that reads the next event.
func openEvents(t *testing.T, node *apitest.Node, query client.EventQuery) func() client.Event {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	next, stop := iter.Pull2(node.Client.StreamEvents(ctx, query))
	t.Cleanup(func() { stop(); cancel() })
	return func() client.Event {
		event, err, _ := next()
		return must(event, err)
	}
}

func TestEventsAreGapFreeAndResumeOnAnyNode(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	ledger.StartFinalizing()
	transfers := newTransfers(2400, "memo")
	for index := range transfers {
		transfers[index].Creditor = []string{"member-001", "member-002", "member-000"}[index%3]
	}
	transfers[3].Amount = "99999999"
	must(ledger.Nodes[0].Client.SubmitTransfers(t.Context(), transfers, wait))
	entries := must(ledger.Nodes[0].Client.ReadLedger(t.Context(), client.LedgerQuery{Limit: 10_000})).Entries

	readDebtorEvent := openEvents(t, ledger.Nodes[0], client.EventQuery{})
	readCreditorEvent := openEvents(t, ledger.Nodes[1], client.EventQuery{})
	for _, entry := range entries {
		debtorType, creditorType := client.EventDebit, client.EventCredit
		if entry.Status == client.StatusRejected {
			debtorType, creditorType = client.EventRejection, client.EventRejection
		} else if entry.Creditor == "member-000" {
			debtorType = client.EventDebitAndCredit
		}
		event := readDebtorEvent()
		assertEqual(t, "debtor's event", fmt.Sprint(debtorType, entry.ID, "memo"), fmt.Sprint(event.Event, event.ID, event.Memo))
		if entry.Creditor == "member-001" {
			event = readCreditorEvent()
			assertEqual(t, "creditor's event", fmt.Sprint(creditorType, entry.ID), fmt.Sprint(event.Event, event.ID))
			if event.ID == transfers[300].ID {
				readCreditorEvent = openEvents(t, ledger.Nodes[2], client.EventQuery{Member: "member-001", Cursor: event.Cursor})
			}
		}
	}
}

func TestTentativeEventIsReversedBeforeItsReplacement(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	node := ledger.Nodes[0]
	readEvent := openEvents(t, node, client.EventQuery{IncludeTentative: true})
	transfer := must(node.Client.SubmitTransfer(t.Context(), newTransfer("1"), client.Options{}))
	expectEvent := func(expected client.EventType, expectedStatus client.Status) {
		t.Helper()
		event := readEvent()
		assertEqual(t, "event", fmt.Sprint(expected, expectedStatus, transfer.ID), fmt.Sprint(event.Event, event.Status, event.ID))
	}
	ledger.ExecuteBlock(1)
	expectEvent(client.EventTentative, client.StatusTentative)
	ledger.Reorganize()
	expectEvent(client.EventReversal, client.StatusPending)
	expectEvent(client.EventTentative, client.StatusTentative)
	ledger.Commit()
	expectEvent(client.EventDebit, client.StatusFinal)
}

func TestExpiryIsStreamedAndReplayed(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	node, transfer := ledger.Nodes[0], newTransfer("1")
	transfer.ExpiresAt = time.Now().Add(time.Minute)
	must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	readEvent := openEvents(t, node, client.EventQuery{})
	ledger.AdvanceTime(2 * time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.StartFinalizing() // The expiry marker.
	event := readEvent()
	assertEqual(t, "event", "expiry expired AB03 "+transfer.ID, fmt.Sprint(event.Event, " ", event.Status, " ", event.Reason, " ", event.ID))

	transfer.ID, transfer.ExpiresAt = event.RetryID, transfer.ExpiresAt.Add(10*time.Minute)
	assertEqual(t, "new attempt", client.StatusFinal, must(node.Client.SubmitTransfer(t.Context(), transfer, wait)).Status)
	assertEqual(t, "next event", client.EventDebit, readEvent().Event)
	readEvent = openEvents(t, node, client.EventQuery{})
	assertEqual(t, "replay", "expiry debit", string(readEvent().Event+" "+readEvent().Event))
	assertEqual(t, "event after the expiry's cursor", client.EventDebit, openEvents(t, node, client.EventQuery{Cursor: event.Cursor})().Event)
}

// It is serial, because under the race detector it needs about 10 s of CPU time within the request timeout.
func TestStoppedConsumerDelaysNothingAndLosesNothing(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfer(t.Context(), newTransfer("1"), wait))
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/events", nil))
	request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "Last-Event-Id": {"1"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	const transferCount = 6000 // 14 MB of events exceed the socket buffers.
	must(node.Client.SubmitTransfers(t.Context(), newTransfers(transferCount, strings.Repeat("m", 2048)), client.Options{Wait: true, OmitMemos: true}))
	scanner := bufio.NewScanner(response.Body)
	for position := 1; position <= transferCount; {
		if !scanner.Scan() {
			t.Fatalf("the stream ended at position %d: %v", position, scanner.Err())
		}
		if strings.HasPrefix(scanner.Text(), "data: ") {
			assertEqual(t, "the event has the next position", true, strings.Contains(scanner.Text(), fmt.Sprintf(`"position":%d,`, position)))
			position++
		}
	}
}
