package main

import (
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/console/consoletest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestConsoleInABrowser(t *testing.T) {
	t.Parallel()
	page := consoletest.StartBrowser(t)
	_, output, nodes := startSmallDevnet(t)
	const memo = `<b id="markup">Müller & Söhne</b> 請求書`
	transfer, err := devnettest.NewClient(t, nodes[1], nil).SubmitTransfer(t.Context(), client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-000", CreditAccount: "usd", Amount: "12.5", Currency: "USD", Memo: memo,
	}, client.Options{Wait: true})
	devnettest.RequireNoError(t, err)

	for _, creditor := range nodes[1:] {
		devnettest.SendTransfer(t, devnettest.NewClient(t, nodes[0], nil), creditor.Member)
	}

	// Without the token the page has no member data.
	page.RunSteps(chromedp.Navigate(nodes[0].APIURL))
	page.WaitForText("Sign in to this node")
	page.SubmitField("#token", "not-the-api-token")
	page.WaitForText("refused this token")
	page.RequireCondition(`!document.body.textContent.includes("member-")`)
	fetchWithoutToken(t, nodes[0].APIURL+"/v1/console", http.StatusUnauthorized)

	link := regexp.MustCompile(`http\S+/console/\S+`).FindString(output)
	_, linkToken, _ := strings.Cut(link, "#token=")
	_, err = devnettest.NewClient(t, devnet.Node{APIURL: nodes[0].APIURL, APIToken: linkToken}, nil).SubmitTransfer(t.Context(), client.TransferRequest{}, client.Options{})
	if !client.HasCode(err, client.CodeMissingScope) {
		t.Errorf("a transfer with the link's token has the error %v, expected %s", err, client.CodeMissingScope)
	}
	page.RunSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	page.WaitForText("4 of 4", "#state .ready", "#graph .block.chain", "#graph .block.blue", "#graph .checkpoint", "#latency .latency-line")
	page.RequireCondition(`location.hash === "" && !document.getElementById("sign-in").checkVisibility()`)
	page.RequireCondition(`document.querySelectorAll("#regions .signer.connected").length === 4`)

	page.SubmitField("#transfer-id", " "+strings.ToUpper(transfer.ID))
	page.WaitForText(memo, "#transfer .badge.final")
	page.WaitForText("12.50 USD", "#balances td", "#payments .badge.final")
	page.CheckLayout("dark", 360)
	page.CheckLayout("light", 1400)
	page.RequireCondition(`!document.getElementById("markup")`)
	page.SubmitField("#transfer-id", uuid.NewString())
	page.WaitForText("does not mean that it failed")
	page.SubmitField("#transfer-id", strings.ReplaceAll(transfer.ID, "-", "")) // The ClrSysRef.
	page.WaitForText(transfer.ID, "#transfer .badge.final")

	recall := client.RecallRequest{ID: uuid.NewString(), OriginalID: transfer.ID, Reason: "DUPL", Memo: "Sent twice"}
	_, err = devnettest.NewClient(t, nodes[1], nil).RecallTransfer(t.Context(), recall, client.Options{})
	devnettest.RequireNoError(t, err)
	page.RunSteps(chromedp.SetValue(chromedp.CSS("#type"), "recall"))
	page.WaitForText(recall.Memo)
	page.RunSteps(chromedp.Click(chromedp.CSS("#payments .link")))
	page.WaitForText("member-001/" + recall.ID)
	page.WaitForText("member-001/" + transfer.ID)

	page.RequireCondition(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`)
	// The content security policy refuses markup from strings.
	page.RequireCondition(`(() => { try { document.createElement("p").innerHTML = "text"; } catch { return true; } })()`)

	signalAndWait(t, nodes[3], syscall.SIGKILL)
	page.WaitForText("unreachable: member-003", "#regions .signer.unreachable")
	signalAndWait(t, nodes[2], syscall.SIGKILL)
	page.WaitForText("The network cannot finalize payments", "#state .stalled")
	signalAndWait(t, nodes[0], syscall.SIGKILL)
	page.WaitForText("not current", "#state .offline")
	page.RunSteps(chromedp.Click(chromedp.CSS("#sign-out")))
	page.WaitForText("Sign in to this node")
	page.RequireCondition(`!document.body.innerText.includes("member-")`)
}
