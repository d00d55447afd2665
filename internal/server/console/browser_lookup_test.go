package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/server/console/consoletest"
)

// openScriptedConsole returns a function that replaces the response of a fakeNode to a path below /v1/ with its query.
func openScriptedConsole(t *testing.T) (_ consoletest.Browser, setResponse func(target string, body any)) {
	page, node, mux := consoletest.StartBrowser(t), newFakeNode(), http.NewServeMux()
	var responses sync.Map
	mux.Handle(console.Path, console.NewAssetHandler())
	mux.HandleFunc("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		body, isScripted := responses.Load(strings.TrimPrefix(request.URL.RequestURI(), "/v1/"))
		if !isScripted {
			node.ServeHTTP(writer, request)
			return
		}
		if problem, isProblem := body.(client.Problem); isProblem {
			writer.WriteHeader(problem.Status)
		}
		_ = json.MarshalWrite(writer, body)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.RunSteps(chromedp.Navigate(console.FormatLink(server.URL, "token")))
	page.WaitForText("even if 33 more signers fail", "#state .ready")
	return page, func(target string, body any) { responses.Store(target, body) }
}

func newTransferPage(statuses ...client.Status) client.TransferPage {
	page := client.TransferPage{Checkpoint: client.Checkpoint{IsCurrent: true}}
	for _, status := range statuses {
		page.Transfers = append(page.Transfers, client.Operation{Type: "transfer", ID: transferID, Debtor: "member-123", Status: status})
	}
	return page
}

func TestLookupFollowsRetriesReturnsAndEveryMatch(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	setResponse("transfers?id="+transferID, newTransferPage(client.StatusRejected))
	page.SubmitField("#transfer-id", transferID)
	page.WaitForText("", "#transfer .rejected")
	setResponse("transfers?id="+transferID, newTransferPage(client.StatusFinal))
	page.WaitForText("", "#transfer .final")
	returned := newTransferPage(client.StatusFinal)
	returned.Transfers[0].ReturnedAmount = "12.34"
	setResponse("transfers?id="+transferID, returned)
	page.WaitForText("12.34")

	const search = "transfers/search?reference=E2E&debtor="
	setResponse(search, newTransferPage(client.StatusFinal, client.StatusReserved))
	page.SubmitField("#transfer-id", "E2E")
	page.WaitForText("", "#transfer .reserved")
	setResponse(search, newTransferPage(client.StatusFinal, client.StatusRejected))
	page.WaitForText("", "#transfer .rejected")
}

func TestRejectionShowsItsReasonAndLinksToItsRetry(t *testing.T) {
	t.Parallel()
	const retryID = "8a562c67-ca16-49e6-a45a-8eeaefbe7d1d"
	page, setResponse := openScriptedConsole(t)
	listing := newTransferPage(client.StatusRejected, client.StatusFinal)
	rejection, retry := &listing.Transfers[0], &listing.Transfers[1]
	rejection.Reason, rejection.RetryID, retry.ID = "AM05", retryID, retryID
	setResponse("transfers?limit=10&cursor=&type=&status=&direction=&counterparty=", listing)
	setResponse("transfers/member-123/"+transferID, *rejection)
	setResponse("transfers/member-123/"+retryID, *retry)
	for _, expected := range []string{"AM05", "…1be6f011", "…efbe7d1d"} {
		page.WaitForText(expected)
	}
	page.SubmitField("#transfer-id", "member-123/"+transferID)
	page.WaitForText(retryID, "#transfer .rejected")
	page.RunSteps(chromedp.Click(chromedp.CSS("#transfer button")))
	page.WaitForText("member-123/"+retryID, "#transfer .final")
}

func TestLookupTakesEveryFormOfAnID(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	setResponse("transfers/member-123/"+transferID, newTransferPage(client.StatusExpired).Transfers[0])
	page.SubmitField("#transfer-id", "member-123/"+transferID)
	page.WaitForText("", "#transfer .expired")

	setResponse("transfers?id="+transferID, client.Problem{Status: http.StatusServiceUnavailable, Detail: "the outcome is undetermined"})
	page.SubmitField("#transfer-id", strings.ReplaceAll(transferID, "-", ""))
	page.WaitForText("the outcome is undetermined")

	setResponse("transfers?id="+transferID, newTransferPage()) // The ID of a return.
	setResponse("transfers/search?reference="+transferID+"&debtor=", newTransferPage(client.StatusFinal))
	page.SubmitField("#transfer-id", transferID)
	page.WaitForText("", "#transfer .final")
}

func TestTableLeavesAPageThatHasBecomeEmpty(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	newPage := func(amount, nextCursor string) client.ReservationPage {
		return client.ReservationPage{Reservations: []client.Operation{{ID: transferID, Amount: amount}}, NextCursor: nextCursor, Checkpoint: client.Checkpoint{IsCurrent: true}}
	}
	setResponse("reservations?limit=10&cursor=", newPage("1.11", "7"))
	setResponse("reservations?limit=10&cursor=7", newPage("2.22", ""))
	page.WaitForText("1.11")
	page.RunSteps(chromedp.Click(chromedp.CSS("#reservations footer button:last-child")))
	page.WaitForText("2.22")
	setResponse("reservations?limit=10&cursor=7", client.ReservationPage{Checkpoint: client.Checkpoint{IsCurrent: true}})
	page.WaitForText("1.11")
}

func TestFiltersOfferOnlyTheStatusesOfTheirType(t *testing.T) {
	t.Parallel()
	page, _ := openScriptedConsole(t)
	page.RequireCondition(`(() => {
		const [type, status] = ["type", "status"].map((id) => document.getElementById(id));
		[status.value, type.value] = ["pending", "return"];
		type.dispatchEvent(new Event("change", { bubbles: true }));
		return status.value === "" && status.querySelectorAll(":enabled").length === 3;
	})()`)
}

func TestTabThatWasHiddenDoesNotCallItsNodeOffline(t *testing.T) {
	t.Parallel()
	page, _ := openScriptedConsole(t)
	page.RequireCondition(`(() => {
		const getTime = Date.now;
		Date.now = () => getTime() + 5000;
		document.dispatchEvent(new Event("visibilitychange"));
		return document.querySelector("#state .loading");
	})()`)
	page.WaitForText("", "#state .ready")
}

func TestLookupOfAnUnpaidIDShowsItsOwnOutcomeAndItsPaidRetry(t *testing.T) {
	t.Parallel()
	const retryID = "8a562c67-ca16-49e6-a45a-8eeaefbe7d1d"
	page, setResponse := openScriptedConsole(t)
	cancelled, retry := newTransferPage(client.StatusRejected).Transfers[0], newTransferPage(client.StatusFinal)
	cancelled.Reason, cancelled.RetryID, retry.Transfers[0].ID = "DS02", retryID, retryID
	setResponse("transfers?id="+transferID, newTransferPage())
	setResponse("transfers/search?reference="+transferID+"&debtor=", retry)
	setResponse("transfers/member-123/"+transferID, cancelled)
	setResponse("transfers/member-123/"+retryID, retry.Transfers[0])
	page.SubmitField("#transfer-id", transferID)
	page.WaitForText("DS02", "#transfer > div:first-child .rejected")
	page.WaitForText("The retry has been paid")

	page.RunSteps(chromedp.Click(chromedp.CSS("#transfer button")))
	page.WaitForText("", "#transfer > div:first-child .final")
	page.RequireCondition(`document.getElementById("debtor").value === ""`)
}

func TestRecallDoesNotLookPaid(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	setResponse("transfers/member-123/"+transferID, client.Operation{Type: "recall_refusal", ID: transferID, Status: client.StatusFinal, Amount: "5.00"})
	page.SubmitField("#transfer-id", "member-123/"+transferID)
	page.WaitForText("no money moved", "#transfer .recorded")
}

func TestSearchSaysThatItsNodeLacksAMemoKey(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	setResponse("transfers/search?reference=E2E&debtor=", client.SearchPage{LacksMemoKey: true})
	page.SubmitField("#transfer-id", "E2E")
	page.WaitForText("lacks a memo key")
}

func TestRowKeepsTheTimeAtWhichTheNodeGaveIt(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	page.WaitForText("", "#reservations button.link")
	outage := client.Problem{Status: http.StatusServiceUnavailable, Detail: "the node is paused"}
	setResponse("reservations?limit=10&cursor=", outage)
	setResponse("transfers/member-123/"+transferID, outage)
	page.WaitForText("the node is paused")
	page.RequireCondition(`(() => {
		Date.prototype.toISOString = () => "2099-01-01T00:00:00.000Z";
		document.querySelector("#reservations button.link").click();
		return true;
	})()`)
	page.WaitForText("This result is from")
	page.RequireCondition(`!document.getElementById("transfer").textContent.includes("2099")`)
}

func TestSecondaryDoesNotTakeItsPrimaryForItself(t *testing.T) {
	t.Parallel()
	page, setResponse := openScriptedConsole(t)
	setResponse("peers", client.PeerList{Peers: []client.Peer{{Member: "member-399"}}})
	setResponse("console", map[string]any{"node": "member-399#1", "blocks": []any{}, "commits": []any{}, "members": []console.MemberSummary{
		{Name: "member-399", Region: "europe", IsSigner: true}, {Name: "member-399#1", Region: "europe"},
	}})
	page.WaitForText("0 of 1", "#regions .signer.unreachable", "#regions .self:not(.signer)")
}
