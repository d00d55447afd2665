package main

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// chromedp passes --no-sandbox only as root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1400, 1200),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.StartTimeout(devnettest.Timeout))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*devnettest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return browser{t, ctx}
}

func (b browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	devnettest.RequireNoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) evaluateCondition(expression string) bool {
	b.t.Helper()
	isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
	devnettest.RequireNoError(b.t, err)
	return isTrue
}

func (b browser) requireCondition(expression string) {
	if b.t.Helper(); !b.evaluateCondition(expression) {
		b.t.Fatalf("%s is false", expression)
	}
}

// waitForText waits until the page displays text, and has an element for each of selectors.
func (b browser) waitForText(text string, selectors ...string) {
	b.t.Helper()
	expression := fmt.Sprintf("document.body.innerText.includes(%q)", text)
	for _, selector := range selectors {
		expression += fmt.Sprintf(" && document.querySelector(%q)", selector)
	}
	devnettest.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func (b browser) submitField(selector chromedp.CSS, value string) {
	b.t.Helper()
	b.runSteps(chromedp.SetValue(selector, value), chromedp.Click(selector+" + button"))
}

func TestConsoleInABrowser(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	_, output, nodes := startSmallDevnet(t)
	const memo = `<b id="markup">Müller & Söhne</b> 請求書`
	transfer, err := devnettest.NewClient(t, nodes[0], nil).SubmitTransfer(t.Context(), client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "12.5", Currency: "USD", Memo: memo,
	}, client.Options{Wait: true})
	devnettest.RequireNoError(t, err)

	// Without the token the page has no member data.
	page.runSteps(chromedp.Navigate(nodes[0].APIURL))
	page.waitForText("Sign in to this node")
	page.submitField("#token", "not-the-api-token")
	page.waitForText("refused this token")
	page.requireCondition(`!document.body.textContent.includes("member-")`)
	fetchWithoutToken(t, nodes[0].APIURL+"/v1/console", http.StatusUnauthorized)

	link := regexp.MustCompile(`http\S+/console/\S+`).FindString(output)
	page.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	page.waitForText("4 of 4", "#state.ready", "#graph .block.chain", "#graph .block.blue", "#graph .checkpoint", "#latency .latency-line")
	page.requireCondition(`location.hash === "" && !document.getElementById("sign-in").checkVisibility()`)
	page.requireCondition(`document.querySelectorAll("#regions .signer.connected").length === 4`)

	page.submitField("#transfer-id", " "+strings.ToUpper(transfer.ID))
	page.waitForText(memo, "#transfer .badge.final")
	page.waitForText("12.50 USD")
	page.requireCondition(`!document.getElementById("markup")`)
	page.submitField("#transfer-id", uuid.NewString())
	page.waitForText("does not mean that it failed")

	page.requireCondition(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`)
	// The content security policy refuses markup from strings.
	page.requireCondition(`(() => { try { document.createElement("p").innerHTML = "text"; } catch { return true; } })()`)

	signalAndWait(t, nodes[3], syscall.SIGKILL)
	page.waitForText("unreachable: member-003", "#regions .signer.unreachable")
	signalAndWait(t, nodes[0], syscall.SIGKILL)
	page.waitForText("not current", "#state.offline")
	page.runSteps(chromedp.Click(chromedp.CSS("#sign-out")))
	page.waitForText("Sign in to this node")
	page.requireCondition(`!document.body.innerText.includes("member-")`)
}
