package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// steppedHost is the operating system's clocks with an offset on the wall clock.
type steppedHost struct {
	hostclock.Host
	offsetNs atomic.Int64
}

func (h *steppedHost) GetWallTime() time.Time {
	return time.Now().Round(0).Add(time.Duration(h.offsetNs.Load()))
}

func (c *testCluster) requireTransfersAtTheTrueTime() {
	c.t.Helper()
	c.waitForFinality(time.Second)
	c.waitForStatus("a current checkpoint", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && status.Checkpoint.IsCurrent && time.Since(status.Checkpoint.Time).Abs() < 5*time.Second
	})
	for _, running := range []*testNode{c.nodes[0], c.nodes[testPlainMember]} {
		operation, err := running.SubmitTransfer(c.t.Context(), client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD",
		}, client.Options{Wait: true})
		if err != nil || operation.Status != client.StatusFinal {
			c.t.Fatalf("%s: transfer status %q and error %v, expected final", running.config.Member, operation.Status, err)
		}
	}
}

func TestNodesPayThroughWrongAndCorrectedClocks(t *testing.T) {
	t.Parallel()
	const yearNs = int64(365 * 24 * time.Hour)
	hosts := make([]steppedHost, testSignerCount+1)
	hosts[0].offsetNs.Store(yearNs)
	hosts[testPlainMember].offsetNs.Store(-yearNs)
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) { config.Hooks.HostClock = &hosts[member] })
	c.requireTransfersAtTheTrueTime()
	status, err := c.nodes[0].GetStatus(t.Context())
	if err != nil || !strings.Contains(strings.Join(status.Warnings, "\n"), "ahead of") {
		t.Errorf("warnings %q and error %v, expected a warning about the clock", status.Warnings, err)
	}

	// Those two are corrected, and a quorum's clocks step.
	for member, offsetNs := range []int64{0, yearNs, yearNs, yearNs, 0} {
		hosts[member].offsetNs.Store(offsetNs)
	}
	c.requireTransfersAtTheTrueTime()
}

// The plain member stays connected to the producers, which are no signers, and to the one signer of its region.
func TestPlainMemberDialsSignersToCorrectItsClock(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const plainMember = 2 * testSignerCount
	fixture := protocoltest.NewFixture(plainMember+1, plainMember, testSignerCount)
	for signer := range testSignerCount {
		fixture.Genesis.Configuration.Members[signer].IsProducer = false
	}
	c := startFixtureCluster(t, fixture, nil)
	c.waitForFinality(0)
	c.nodes[plainMember].stopNode()
	host, config := &steppedHost{}, c.nodes[plainMember].config
	host.offsetNs.Store(int64(3 * time.Second)) // A larger offset would make the node ask signers for a snapshot.
	config.Hooks.HostClock = host
	c.nodes[plainMember] = c.startNode(plainMember, config)
	c.nodes = c.nodes[plainMember:]
	c.waitForStatus("the signers' time", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && time.Since(status.Time).Abs() < time.Second
	})
}
