package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestMessagesArriveInOrderOnEveryLane(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	sender, receiver := cluster.startNode(0), cluster.startNode(1, disableDial)
	random := rand.NewChaCha8([32]byte{})
	for lane := range laneCount {
		var payloads [][]byte
		for _, sizeBytes := range []int{0, 1, maxRecordSizeBytes - frameHeaderSizeBytes, maxRecordSizeBytes, 7, initialPayloadBytes + 1, 3 << 20, 100} {
			payload := make([]byte, sizeBytes)
			_, _ = random.Read(payload)
			payloads = append(payloads, payload)
			sender.sendPayload(lane, 1, payload)
		}
		for _, expected := range payloads {
			receiver.expectMessage(t, 0, string(expected))
		}
		receiver.sendPayload(lane, 0, []byte("reply"))
		sender.expectMessage(t, 1, "reply")
	}
}

func TestOnlyWarmLanesConnectWithoutTraffic(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 11, 1, 4)
	var nodes []*testNode
	for member := range protocol.MemberIndex(11) {
		nodes = append(nodes, cluster.startNode(member))
	}
	waitUntilConnected(t, nodes[0], nodes[1], 2)  // A producer and a signer.
	waitUntilConnected(t, nodes[1], nodes[2], 2)  // Two signers.
	waitUntilConnected(t, nodes[0], nodes[7], 1)  // A producer and a plain member.
	waitUntilConnected(t, nodes[5], nodes[10], 2) // One region.
	if status := nodes[6].getPeerStatus(7); status != (PeerStatus{}) {
		t.Fatalf("plain members of different regions have status %+v, expected none", status)
	}
	nodes[7].sendPayload(LaneControl, 0, []byte("request"))
	nodes[0].expectMessage(t, 7, "request")
	waitUntilConnected(t, nodes[0], nodes[7], 1)
	waitUntil(t, "the clock offset is measured", func() bool {
		samples := nodes[0].ListClockSamples()
		return len(samples) > 0 && samples[0].Offset.Abs() < time.Second
	})
}

func TestTrafficOnOneLaneReplacesTheHeartbeatsOfTheOther(t *testing.T) {
	t.Parallel()
	p := &peer{transport: &Transport{timing: defaultTiming}}
	p.links[LaneControl] = link{isWarm: true, active: &connection{}}
	p.links[LaneBlock] = link{isWarm: true, active: &connection{lastWriteAt: time.Minute}}
	dueAt := time.Minute + defaultTiming.heartbeatInterval
	if p.needsHeartbeatLocked(LaneControl, dueAt-1) || !p.needsHeartbeatLocked(LaneControl, dueAt) || p.needsHeartbeatLocked(LaneBlock, dueAt) {
		t.Errorf("expected one heartbeat, on the control lane, %s after the last write", defaultTiming.heartbeatInterval)
	}
}

func TestConnectionOnDemandClosesWhenIdle(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 8, 1, 4)
	cluster.timing.idleTimeout = 2 * time.Second
	sender, receiver := cluster.startNode(6), cluster.startNode(7)
	for range 2 {
		sender.sendPayload(LaneHistory, 7, []byte("segment"))
		receiver.expectMessage(t, 6, "segment")
		waitUntilConnected(t, sender, receiver, 0)
	}
}

func TestSimultaneousDialsKeepOneConnectionAndLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 8, 1, 4)
	for range 10 {
		left, right := cluster.startNode(6), cluster.startNode(7)
		waitUntil(t, "both members run", func() bool { return left.isRunning.Load() && right.isRunning.Load() })
		const messageCount = 200
		for index := range messageCount {
			left.sendPayload(LaneControl, 7, []byte(strconv.Itoa(index)))
			right.sendPayload(LaneControl, 6, []byte(strconv.Itoa(index)))
			time.Sleep(20 * time.Microsecond)
		}
		for _, node := range []*testNode{left, right} {
			payloads := map[string]bool{}
			for range messageCount {
				payloads[string(node.receiveMessage(t).payload)] = true
			}
			if len(payloads) != messageCount {
				t.Fatalf("received %d distinct messages, expected %d", len(payloads), messageCount)
			}
		}
		waitUntil(t, "both members use one socket", func() bool {
			return getActiveSocket(left, 7).LocalAddr().String() == getActiveSocket(right, 6).RemoteAddr().String()
		})
		left.stop()
		right.stop()
	}
}

func getActiveSocket(node *testNode, member protocol.MemberIndex) *socket {
	p := node.membership.Load().findPeer(member)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.links[LaneControl].active.socket
}

func TestQueuedMessagesShareOneWrite(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 8, 1, 4)
	cluster.timing.heartbeatInterval = waitTimeout // Heartbeats would add writes on a slow machine.
	sender := cluster.startNode(6)
	const messageCount = 1000
	for range messageCount {
		sender.sendPayload(LaneHistory, 7, make([]byte, 200))
	}
	receiver := cluster.startNode(7)
	for range messageCount {
		receiver.receiveMessage(t)
	}
	// Three writes are the handshake, and one is the 13 records. The rest allows for probes.
	if actual := cluster.writeCount.Load(); actual > 8 {
		t.Fatalf("the sender made %d writes, expected at most 8", actual)
	}
}

// newPartitionCluster returns a cluster for a test that waits for a reply timeout. It has the default heartbeatInterval,
// because a longer delay between two ticks counts as a suspension of the process and restarts that timeout.
func newPartitionCluster(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 4, 4, 4)
	cluster.timing.heartbeatInterval = defaultTiming.heartbeatInterval
	return cluster
}

func TestSilentPeerIsDetectedAndReconnected(t *testing.T) {
	t.Parallel()
	cluster := newPartitionCluster(t)
	left, right := cluster.startNode(0), cluster.startNode(1)
	waitUntilConnected(t, left, right, 2)
	cluster.isPartitioned.Store(true)
	waitUntil(t, "neither member is live", func() bool { return !left.isLive(1) && !right.isLive(0) })
	waitUntilConnected(t, left, right, 0)

	left.sendPayload(LaneControl, 1, []byte("stale"))
	waitUntil(t, "the queued message expires", func() bool { return left.countDrops(t, LaneControl, dropStale) == 1 })
	cluster.isPartitioned.Store(false)
	left.sendPayload(LaneControl, 1, []byte("fresh"))
	right.expectMessage(t, 0, "fresh")
	waitUntilConnected(t, left, right, 2)
}

func TestRestartedPeerReplacesEveryConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	survivor, previous := cluster.startNode(0, disableDial), cluster.startNode(1)
	previous.sendPayload(LaneHistory, 0, []byte("before"))
	survivor.expectMessage(t, 1, "before")
	// The previous process keeps its sockets open and never redials, as after a power loss.
	cluster.addresses.Delete(protocoltest.NewMember(0).Address)
	restarted := cluster.startNode(1, func(config *Config) {
		other := &testCluster{}
		other.addresses.Store(protocoltest.NewMember(0).Address, survivor.listener.Addr().String())
		config.Dial = other.dialMember
	})
	waitUntilConnected(t, survivor, restarted, 2)
	survivor.sendPayload(LaneControl, 1, []byte("after"))
	restarted.expectMessage(t, 0, "after")
}

func TestBackpressureBoundsTheQueueAndKeepsTheConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	cluster.timing.replyTimeout = limits[LaneBlock].maxQueueAge / 5 // The queued messages must outlast two timeouts.
	release, handledBytes := make(chan struct{}), make(chan int, 1024)
	sender := cluster.startNode(0)
	receiver := cluster.startNode(1, disableDial, func(config *Config) {
		config.Handle = func(_ protocol.MemberIndex, _ protocol.MessageType, payload []byte) error {
			if len(payload) > 1 {
				<-release
			}
			handledBytes <- len(payload)
			return nil
		}
	})
	waitUntilConnected(t, sender, receiver, 2)
	const messageCount = 64
	for range messageCount {
		sender.sendPayload(LaneBlock, 1, make([]byte, 1<<20))
	}
	if actual := sender.getPeerStatus(1).QueuedBytes; actual > limits[LaneBlock].maxQueuedBytes {
		t.Errorf("%d bytes are queued, expected at most %d", actual, limits[LaneBlock].maxQueuedBytes)
	}
	sender.sendPayload(LaneControl, 1, []byte{1})
	<-handledBytes // The blocked lane does not delay the other.
	time.Sleep(2 * cluster.timing.replyTimeout)
	close(release)
	droppedCount := int(sender.countDrops(t, LaneBlock, dropQueueFull))
	if droppedCount == 0 {
		t.Error("no message was dropped")
	}
	waitUntil(t, "every admitted message is handled", func() bool { return len(handledBytes) == messageCount-droppedCount })
}

func TestInvalidMessageClosesTheConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 8, 1, 4)
	sender := cluster.startNode(6)
	receiver := cluster.startNode(7, func(config *Config) {
		config.Handle = func(protocol.MemberIndex, protocol.MessageType, []byte) error { return errors.New("malformed") }
	})
	sender.sendPayload(LaneControl, 7, nil)
	waitUntil(t, "the message is rejected", func() bool { return readCounter(t, receiver.metrics.invalidMessages) == 1 })
	waitUntilConnected(t, sender, receiver, 0)

	sender.sendPayload(LaneControl, 7, make([]byte, limits[LaneControl].maxPayloadBytes+1))
	if actual := sender.countDrops(t, LaneControl, dropOversized); actual != 1 {
		t.Errorf("%v oversized messages were dropped, expected 1", actual)
	}
	header := appendFrameHeader(nil, testMessageType, uint32(limits[LaneControl].maxPayloadBytes+1))
	sender.membership.Load().findPeer(7).enqueueFrame(LaneControl, queuedFrame{frame: header, queuedAt: sender.getUptime()})
	waitUntil(t, "the oversized frame is rejected", func() bool { return readCounter(t, receiver.metrics.invalidMessages) == 2 })
}

func TestHandshakeRefusesOtherKeysAndLedgers(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*Config){
		"unregistered key":     func(config *Config) { config.IdentitySeed = [32]byte{1} },
		"another member's key": func(config *Config) { config.IdentitySeed = protocoltest.GetSeed(2, "identity"); disableDial(config) },
		"another genesis": func(config *Config) {
			genesis := *config.Network.Genesis
			genesis.Name = "other"
			config.Network = protocol.NewNetwork(&genesis)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 4, 4, 4)
			other, member := cluster.startNode(1, adjust), cluster.startNode(0)
			member.sendPayload(LaneControl, 1, []byte("confidential"))
			other.sendPayload(LaneControl, 0, []byte("unauthorized"))
			waitUntil(t, "the dial fails", func() bool { return strings.HasPrefix(member.getPeerStatus(1).LastError, "handshake") })
			if name != "another member's key" {
				waitUntil(t, "an inbound handshake fails", func() bool { return readCounter(t, member.metrics.failedHandshakes) > 0 })
			}
			if member.countLivePeers() != 0 || len(member.received) != 0 || len(other.received) != 0 {
				t.Fatal("the members communicated")
			}
		})
	}
}

func TestEpochChangesMembership(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 6, 6, 6)
	node, removed, rotated := cluster.startNode(0, disableDial), cluster.startNode(1), cluster.startNode(2)
	waitUntil(t, "both peers are live", func() bool { return node.isLive(1) && node.isLive(2) })
	rotatedSeed := [32]byte{2}
	addEpoch(func(members protocol.MemberList) protocol.MemberList {
		members[1].State = protocol.MemberRemoved
		members[2].Keys.Identity = protocol.NewSigner(rotatedSeed).GetPublicKey()
		return append(members, new(protocoltest.NewMember(6)))
	}, node)
	waitUntil(t, "both peers are disconnected", func() bool { return !removed.isLive(0) && !rotated.isLive(0) })
	waitUntil(t, "their dials are refused", func() bool { return readCounter(t, node.metrics.failedHandshakes) >= 2 })
	if node.isLive(1) || node.isLive(2) {
		t.Fatal("a removed member or a rotated key is live")
	}
	// Both of these nodes are still in epoch 0, which has neither the new key nor the new member.
	rotated.stop()
	cluster.startNode(2, func(config *Config) { config.IdentitySeed = rotatedSeed }).sendPayload(LaneHistory, 0, []byte("rotated"))
	node.expectMessage(t, 2, "rotated")
	cluster.startNode(6).sendPayload(LaneHistory, 0, []byte("joined"))
	node.expectMessage(t, 6, "joined")
}

func TestAddressChangeIsFollowed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	moved := cluster.startNode(1, disableDial)
	const newAddress = "127.0.0.1:99"
	listenAddress, _ := cluster.addresses.LoadAndDelete(protocoltest.NewMember(1).Address)
	cluster.addresses.Store(newAddress, listenAddress)
	node := cluster.startNode(0)
	addEpoch(func(members protocol.MemberList) protocol.MemberList {
		members[1].Address = newAddress
		return members
	}, node)
	node.sendPayload(LaneBlock, 1, bytes.Repeat([]byte("a"), 3))
	moved.expectMessage(t, 0, "aaa")
}

// An idle lane that was heard just before a partition keeps the peer live beyond the other lane's reply timeout.
func TestIdleLaneClosesIfThePeerIsStillLiveAtTheReplyTimeout(t *testing.T) {
	t.Parallel()
	cluster := newPartitionCluster(t)
	cluster.timing.livenessTimeout = 2 * cluster.timing.replyTimeout
	left, right := cluster.startNode(0), cluster.startNode(1, disableDial)
	waitUntilConnected(t, left, right, 2)
	cluster.isPartitioned.Store(true)
	waitUntilConnected(t, left, right, 0)
}
