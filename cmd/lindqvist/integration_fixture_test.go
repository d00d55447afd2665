package main_test

import (
	"context"
	"crypto/ed25519"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

var wait = client.Options{Wait: true}

// must returns value, and fails the test by panicking if err is not nil.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func assertEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}

// cluster is a running devnet of 4 nodes.
type cluster struct {
	directory string
	nodes     []devnet.Node
	clients   []*client.Client
}

func startCluster(t *testing.T, arguments ...string) *cluster {
	directory := t.TempDir()
	devnettest.Start(t, append([]string{"devnet", "--nodes", "4", "--data-dir", directory}, arguments...)...).WaitForOutput(t, "Press Ctrl-C")
	return openCluster(t, directory)
}

func openCluster(t testing.TB, directory string) *cluster {
	c := &cluster{directory: directory, nodes: devnettest.ReadNodes(t, directory)}
	for _, node := range c.nodes {
		c.clients = append(c.clients, devnettest.NewClient(t, node, nil))
	}
	return c
}

// runScript runs script as a member, with the devnet's directory in $DEVNET and the repository in $SOURCE.
func (c *cluster) runScript(t *testing.T, member int, script string) string {
	t.Helper()
	return runScript(t, "export LINDQVIST_API_URL="+c.nodes[member].APIURL+" LINDQVIST_API_TOKEN="+c.nodes[member].APIToken+
		" DEVNET="+strconv.Quote(c.directory)+" SOURCE="+strconv.Quote(must(filepath.Abs("../..")))+"\n"+script)
}

func (c *cluster) getEndpoint(member int) client.Endpoint {
	return client.Endpoint{URL: c.nodes[member].APIURL, Token: c.nodes[member].APIToken}
}

func (c *cluster) readPaymentKey(member int) ed25519.PrivateKey {
	seed := must(config.ReadSigningKey(config.GetKeyPath(filepath.Join(c.directory, c.nodes[member].Member, config.KeyDirectoryName), config.PurposePayment)))
	return ed25519.NewKeyFromSeed(seed[:])
}

// pauseNodes sends SIGSTOP to the nodes of members, and returns the function that resumes them.
func (c *cluster) pauseNodes(t *testing.T, members ...int) (resume func()) {
	sendSignal := func(signal syscall.Signal) {
		for _, member := range members {
			devnettest.RequireNoError(t, must(os.FindProcess(c.nodes[member].PID)).Signal(signal))
		}
	}
	resume = func() { sendSignal(syscall.SIGCONT) }
	t.Cleanup(resume)
	sendSignal(syscall.SIGSTOP)
	return resume
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func newTransfer(creditor, memo string) client.TransferRequest {
	return client.TransferRequest{ID: client.NewID(), DebitAccount: "usd", Creditor: creditor, CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: memo}
}

// openEvents returns a function that reads the next event.
func openEvents(t *testing.T, node *client.Client, query client.EventQuery) func() client.Event {
	next, stop := iter.Pull2(node.StreamEvents(newContext(t), query))
	t.Cleanup(stop)
	return func() client.Event {
		event, err, _ := next()
		return must(event, err)
	}
}
