// Package consoletest drives a headless Chromium for tests of the console.
package consoletest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 50 * time.Millisecond
)

// Browser is one tab.
type Browser struct {
	t   *testing.T
	ctx context.Context
}

// StartBrowser skips the test outside the CI tier, or without Chromium.
func StartBrowser(t *testing.T) Browser {
	testtier.RequireFull(t)
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// chromedp passes --no-sandbox only as root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1400, 1200),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.StartTimeout(2*waitTimeout))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 6*waitTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return Browser{t, ctx}
}

func (b Browser) requireNoError(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// RunSteps ends the test if a step fails.
func (b Browser) RunSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	b.requireNoError(chromedp.Do(b.ctx, steps...))
}

// EvaluateText returns the value of a JavaScript expression as a string.
func (b Browser) EvaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	b.requireNoError(err)
	return text
}

func (b Browser) waitForCondition(expression string, timeout time.Duration) {
	b.t.Helper()
	for deadline := time.Now().Add(timeout); b.EvaluateText("Boolean("+expression+")") != "true"; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is false after %s; the page shows %.1500q", expression, timeout, b.EvaluateText("document.body.innerText"))
		}
	}
}

// RequireCondition ends the test unless a JavaScript expression is true now.
func (b Browser) RequireCondition(expression string) {
	b.t.Helper()
	b.waitForCondition(expression, 0)
}

// WaitForText waits until the page displays text, and has an element for each of selectors.
func (b Browser) WaitForText(text string, selectors ...string) {
	b.t.Helper()
	expression := fmt.Sprintf("document.body.innerText.includes(%q)", text)
	for _, selector := range selectors {
		expression += fmt.Sprintf(" && document.querySelector(%q)", selector)
	}
	b.waitForCondition(expression, waitTimeout)
}

// SubmitField fills an input, and clicks the button that follows it.
func (b Browser) SubmitField(selector chromedp.CSS, value string) {
	b.t.Helper()
	b.RunSteps(chromedp.SetValue(selector, value), chromedp.Click(selector+" + button"))
}

// CheckLayout requires that the page follows colorScheme and fits width. If LINDQVIST_SCREENSHOTS names a
// directory, it saves a screenshot there.
func (b Browser) CheckLayout(colorScheme string, width int64) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: colorScheme}}})
	b.requireNoError(err)
	b.RunSteps(chromedp.EmulateViewport(width, 900))
	b.RequireCondition(fmt.Sprintf("parseInt(getComputedStyle(document.body).backgroundColor.slice(4)) > 127 === %t", colorScheme == "light"))
	b.RequireCondition("[...document.querySelectorAll('input, select, button, td, li')].every((element) => element.getBoundingClientRect().right <= innerWidth)")
	if directory := os.Getenv("LINDQVIST_SCREENSHOTS"); directory != "" {
		time.Sleep(time.Second) // The next poll draws the charts at this width.
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		b.requireNoError(err)
		b.requireNoError(os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%s-%d.png", b.t.Name(), colorScheme, width)), image, 0o600))
	}
}
