package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

const (
	testSignerCount = 4
	// testPlainMember is neither a signer nor a producer.
	testPlainMember = testSignerCount
	testTimeout     = 20 * time.Second
)

// testCluster runs the nodes of four signers and one plain member in this process, on loopback.
type testCluster struct {
	t       *testing.T
	network *protocol.Network
	nodes   []*testNode
	// peerAddresses maps the index of each running member to its listener. No other address is dialed.
	peerAddresses sync.Map
	// unreachableFromSigners holds the indexes of the nodes to which every dial of a signer fails.
	unreachableFromSigners sync.Map
}

type testNode struct {
	*client.Client
	config   Config
	stopNode func()
	exited   chan struct{}
	exitErr  error // Valid once exited is closed.
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func reserveFreeAddress(t *testing.T) string {
	ports := loopback.NewPortReservations()
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveFreeAddress()
	requireNoError(t, err)
	return address
}

// startCluster calls adjustConfig, unless nil, for each member, and returns once every node is ready.
func startCluster(t *testing.T, adjustConfig func(protocol.MemberIndex, *Config)) *testCluster {
	return startFixtureCluster(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount), adjustConfig)
}

// startFixtureCluster is startCluster for the members of fixture.
func startFixtureCluster(t *testing.T, fixture *protocoltest.Fixture, adjustConfig func(protocol.MemberIndex, *Config)) *testCluster {
	fixture.Genesis.StartTime = time.Now().Truncate(time.Millisecond)
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	requireNoError(t, os.WriteFile(balancesPath, fixture.Balances, 0o600))
	c := &testCluster{t: t, network: protocol.NewNetwork(fixture.Genesis)}
	for member := range protocol.MemberIndex(len(fixture.Genesis.Configuration.Members)) {
		config := Config{
			Genesis: fixture.Genesis, BalancesFile: balancesPath, Member: protocoltest.NewMember(member).Name, DataDirectory: t.TempDir(),
			Keys: Keys{
				Identity: protocoltest.GetSeed(member, "identity"), Consensus: protocoltest.GetSeed(member, "consensus"),
				Payment: new(protocoltest.GetSeed(member, "payment")), Memo: [][32]byte{protocoltest.GetSeed(member, "memo")},
			},
			APIToken: uuid.NewString(), TokensDirectory: t.TempDir(), StallTimeout: consensus.DefaultStallTimeout,
			History: snapshot.Settings{MaxReplayEntryCount: snapshot.DefaultMaxReplayEntryCount},
			Logger:  slog.New(slog.DiscardHandler), Hooks: Hooks{Dial: c.dialMember},
		}
		if member < testSignerCount {
			config.Hooks.Dial = c.dialFromSigner
		}
		if adjustConfig != nil {
			adjustConfig(member, &config)
		}
		requireNoError(t, Initialize(config.DataDirectory))
		c.nodes = append(c.nodes, c.startNode(member, config))
	}
	c.waitUntilReady()
	return c
}

func (c *testCluster) dialMember(ctx context.Context, peer protocol.MemberIndex, _ string) (net.Conn, error) {
	address, isRunning := c.peerAddresses.Load(peer)
	if !isRunning {
		return nil, errors.New("connection refused")
	}
	return transport.DialTCP(ctx, address.(string))
}

func (c *testCluster) dialFromSigner(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
	if _, isUnreachable := c.unreachableFromSigners.Load(peer); isUnreachable {
		return nil, errors.New("no route to host")
	}
	return c.dialMember(ctx, peer, address)
}

func (c *testCluster) startNode(member protocol.MemberIndex, config Config) *testNode {
	config.PeerListenAddress, config.APIListenAddress = reserveFreeAddress(c.t), reserveFreeAddress(c.t)
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: "http://" + config.APIListenAddress, Token: config.APIToken}, MaxAttemptCount: 1})
	requireNoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	started := &testNode{Client: apiClient, config: config, exited: make(chan struct{})}
	started.stopNode = func() {
		cancel()
		<-started.exited
	}
	c.peerAddresses.Store(member, config.PeerListenAddress)
	go func() {
		defer close(started.exited)
		started.exitErr = Run(ctx, config)
		c.peerAddresses.Delete(member)
	}()
	c.t.Cleanup(started.stopNode)
	return started
}

// requireRunningNodes ends the test if any node has exited.
func (c *testCluster) requireRunningNodes() {
	c.t.Helper()
	for _, running := range c.nodes {
		select {
		case <-running.exited:
			c.t.Errorf("%s exited: %.100v", running.config.Member, running.exitErr)
		default:
		}
	}
	if c.t.Failed() {
		c.t.FailNow()
	}
}

// waitForStatus polls until condition holds for the status of every node.
func (c *testCluster) waitForStatus(description string, condition func(client.StatusReport) bool) {
	c.t.Helper()
	deadline := time.Now().Add(testTimeout)
	for _, running := range c.nodes {
		for ; ; time.Sleep(20 * time.Millisecond) {
			c.requireRunningNodes()
			status, err := running.GetStatus(c.t.Context())
			if err == nil && condition(status) {
				break
			}
			if time.Now().After(deadline) {
				c.t.Fatalf("timeout of %s while waiting for %s: %s is %s at final slot %d, error %v",
					testTimeout, description, running.config.Member, status.State, status.Checkpoint.Slot, err)
			}
		}
	}
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	c.waitForStatus("state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
}

// waitForFinality returns once every node has finalized a block from more than duration after the call.
func (c *testCluster) waitForFinality(duration time.Duration) {
	c.t.Helper()
	targetTime := time.Now().Add(duration)
	c.waitForStatus("a later checkpoint", func(status client.StatusReport) bool { return status.Checkpoint.Time.After(targetTime) })
}

func (c *testCluster) getFinalReference() protocol.Reference {
	status, err := c.nodes[0].GetStatus(c.t.Context())
	requireNoError(c.t, err)
	reference := protocol.Reference{Slot: protocol.Slot(status.Checkpoint.Slot)}
	requireNoError(c.t, reference.Block.UnmarshalText([]byte(status.Checkpoint.Block)))
	return reference
}

// assertOpeningBalance checks at every node that the account "usd" of member was not debited.
func (c *testCluster) assertOpeningBalance(member protocol.MemberIndex) {
	c.t.Helper()
	name, expected := c.nodes[member].config.Member, protocol.FormatAmount(protocoltest.OpeningBalance, 2)
	for _, running := range c.nodes {
		account, err := running.GetAccount(c.t.Context(), name, "usd")
		requireNoError(c.t, err)
		if account.Balance != expected {
			c.t.Errorf("%s reports the final balance %s for %s/usd, expected %s", running.config.Member, account.Balance, name, expected)
		}
	}
}
