// Package devnettest runs a program's commands as real processes, by executing its test binary again.
package devnettest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	programVariable = "LINDQVIST_TEST_RUNS_PROGRAM"
	// Timeout only ends a test that would otherwise hang.
	Timeout      = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// RunMain is the body of TestMain. Every process that the tests start runs main instead of tests.
func RunMain(m *testing.M, main func()) {
	if os.Getenv(programVariable) != "" {
		main()
	}
	os.Setenv(programVariable, "1")
	os.Exit(m.Run())
}

// Process is a command that ends with its test at the latest.
type Process struct {
	*exec.Cmd
	outputPath string
	exited     chan struct{}
}

// Start starts the program with arguments.
func Start(t *testing.T, arguments ...string) *Process {
	t.Helper()
	executable, err := os.Executable()
	RequireNoError(t, err)
	p := &Process{Cmd: exec.Command(executable, arguments...), outputPath: filepath.Join(t.TempDir(), "output"), exited: make(chan struct{})}
	output, err := os.Create(p.outputPath)
	RequireNoError(t, err)
	defer output.Close()
	p.Stdout, p.Stderr = output, output
	RequireNoError(t, p.Start())
	go func() {
		_ = p.Wait() // WaitForExit reads ProcessState.
		close(p.exited)
	}()
	t.Cleanup(func() {
		_ = p.Process.Signal(syscall.SIGTERM) // It may have exited.
		if p.WaitForExit(t); t.Failed() {
			t.Logf("output of %q:\n%s", arguments, p.ReadOutput(t))
		}
	})
	return p
}

// Run runs the program, requires expectedCode as its exit code, and returns its output.
func Run(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	p := Start(t, arguments...)
	if actual := p.WaitForExit(t); actual != expectedCode {
		t.Fatalf("%q: exit code %d, expected %d", arguments, actual, expectedCode)
	}
	return p.ReadOutput(t)
}

// ReadOutput returns the standard output and error so far.
func (p *Process) ReadOutput(t *testing.T) string {
	t.Helper()
	output, err := os.ReadFile(p.outputPath)
	RequireNoError(t, err)
	return string(output)
}

// WaitForOutput returns the output once it contains text.
func (p *Process) WaitForOutput(t *testing.T, text string) string {
	t.Helper()
	WaitUntil(t, "the output "+text, func() bool {
		select {
		case <-p.exited:
			RequireText(t, p.ReadOutput(t), text)
		default:
		}
		return strings.Contains(p.ReadOutput(t), text)
	})
	return p.ReadOutput(t)
}

// WaitForExit returns the exit code.
func (p *Process) WaitForExit(t *testing.T) int {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(Timeout):
		t.Fatalf("%q did not exit; sending SIGKILL: %v", p.Args, p.Process.Kill())
	}
	return p.ProcessState.ExitCode()
}

// Stop sends signal and requires a successful exit.
func (p *Process) Stop(t *testing.T, signal os.Signal) {
	t.Helper()
	RequireNoError(t, p.Process.Signal(signal))
	if code := p.WaitForExit(t); code != 0 {
		t.Fatalf("exit code %d after %v, expected 0", code, signal)
	}
}

// ReadNodes returns the nodes in the devnet.json of directory.
func ReadNodes(t testing.TB, directory string) []devnet.Node {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
	RequireNoError(t, err)
	var manifest devnet.Manifest
	RequireNoError(t, json.Unmarshal(data, &manifest))
	return manifest.Nodes
}

// IsRunning reports whether a process exists and is not a zombie.
func IsRunning(pid int) bool {
	status, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "status"))
	return syscall.Kill(pid, 0) == nil && !strings.Contains(string(status), "State:\tZ")
}

// NewClient returns a client of node that retries until its context ends. tlsConfig may be nil.
func NewClient(t testing.TB, node devnet.Node, tlsConfig *tls.Config) *client.Client {
	t.Helper()
	apiClient, err := client.New(client.Config{
		Node: client.Endpoint{URL: node.APIURL, Token: node.APIToken}, HTTPClient: client.NewHTTPClient(tlsConfig), MaxAttemptCount: 1000,
	})
	RequireNoError(t, err)
	return apiClient
}

// SendTransfer pays 1 USD between two accounts named "usd", and requires that it becomes final.
func SendTransfer(t *testing.T, debtor *client.Client, creditor string) client.Operation {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	transfer, err := debtor.SubmitTransfer(ctx, client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "usd", Creditor: creditor, CreditAccount: "usd", Amount: "1", Currency: "USD",
	}, client.Options{Wait: true})
	if err != nil || transfer.Status != client.StatusFinal {
		t.Fatalf("transfer %+v, error %v; expected status final", transfer, err)
	}
	return transfer
}

// RequireTransfer requires that a node reports a final transfer at the same position.
func RequireTransfer(t *testing.T, node *client.Client, expected client.Operation) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	actual, err := node.GetTransfer(ctx, expected.Debtor, expected.ID, client.Options{Wait: true})
	if err != nil || actual.Status != client.StatusFinal || *actual.Position != *expected.Position {
		t.Fatalf("transfer %+v, error %v; expected final at position %d", actual, err, *expected.Position)
	}
}

// WaitUntil polls condition until it holds.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireText ends the test unless actual contains each of expected.
func RequireText(t *testing.T, actual string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(actual, text) {
			t.Fatalf("expected %q in:\n%s", text, actual)
		}
	}
}
