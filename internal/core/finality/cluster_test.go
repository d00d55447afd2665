package finality

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

type scheduledEvent struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []scheduledEvent

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}
func (q *eventQueue) Push(event any) { *q = append(*q, event.(scheduledEvent)) }
func (q *eventQueue) Pop() any {
	event := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return event
}

// cluster runs machines on simulated time, and checks safety after every step.
type cluster struct {
	// omittedKinds are the certificates that no source forwards to its subscribers.
	omittedKinds []protocol.VoteKind

	t              testing.TB
	seed           uint64
	random         *rand.Rand
	genesis        *protocol.Genesis
	configurations []*protocol.Configuration // By epoch.
	tree           *blockTree
	nodes          []*testNode
	adversary      *adversary

	// A message takes between half of maxDelay and maxDelay.
	maxDelay    time.Duration
	lossPercent int
	// isDropped, if set, drops further messages.
	isDropped func(from, to protocol.MemberIndex, message protocol.Message) bool

	elapsed    time.Duration
	eventCount int
	events     eventQueue

	// syncedVotes has every vote that was ever durable, per signer.
	syncedVotes  []map[voteKey]protocol.Vote
	highestFinal protocol.Checkpoint
	// transitions has the finalization that ended each epoch.
	transitions []*protocol.Certificate
}

// testNode is one member's process and disk.
type testNode struct {
	index       protocol.MemberIndex
	machine     *Machine // Nil while stopped.
	chain       *fakeChain
	isByzantine bool
	// side is the node's side of a partition.
	side int

	log        [][]byte
	final      *protocol.Certificate
	unsynced   []Output
	timerTime  time.Duration
	startCount uint64

	sentMessageCount, receivedCertificateCount, receivedBytes int
}

func newCluster(t testing.TB, seed uint64, memberCount, signerCount int) *cluster {
	return newClusterFromGenesis(t, seed, protocoltest.NewFixture(memberCount, 1, signerCount).Genesis)
}

func newClusterFromGenesis(t testing.TB, seed uint64, genesis *protocol.Genesis) *cluster {
	c := &cluster{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), genesis: genesis, tree: newBlockTree(),
		configurations: []*protocol.Configuration{&genesis.Configuration}, maxDelay: 150 * time.Millisecond,
	}
	for index := range genesis.Configuration.Members {
		c.nodes = append(c.nodes, &testNode{index: protocol.MemberIndex(index), chain: &fakeChain{tree: c.tree}, log: GetInitialLog()})
		c.syncedVotes = append(c.syncedVotes, map[voteKey]protocol.Vote{})
	}
	c.highestFinal.Block = genesis.ComputeHash()
	return c
}

// addEpoch ends the last epoch at endSlot, and gives the next one signerCount signers from firstSigner on.
func (c *cluster) addEpoch(endSlot protocol.Slot, firstSigner, signerCount int) {
	next := *c.configurations[len(c.configurations)-1]
	next.Number, next.Members = next.Number+1, next.Members.Clone()
	for index := range next.Members {
		next.Members[index].IsSigner = index >= firstSigner && index < firstSigner+signerCount
	}
	c.configurations, c.tree.epochEndSlots = append(c.configurations, &next), append(c.tree.epochEndSlots, endSlot)
}

func (c *cluster) fail(format string, arguments ...any) {
	c.t.Helper()
	message := fmt.Sprintf(format, arguments...)
	for _, node := range c.nodes[:min(len(c.nodes), 16)] {
		if node.machine != nil {
			status := node.machine.GetStatus()
			message += fmt.Sprintf("\nmember %d: view %s, final %s, %s %s", node.index, status.View, status.FinalView, status.Mode, status.Reason)
		}
	}
	c.t.Fatalf("seed %d at %s: %s", c.seed, c.elapsed, message)
}

func (c *cluster) getTime() time.Time { return c.genesis.StartTime.Add(c.elapsed) }

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, scheduledEvent{c.elapsed + delay, c.eventCount, run})
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) runFor(duration time.Duration) {
	endTime := c.elapsed + duration
	for len(c.events) > 0 && c.events[0].time <= endTime {
		event := heap.Pop(&c.events).(scheduledEvent)
		c.elapsed = event.time
		event.run()
	}
	c.elapsed = endTime
}

func (c *cluster) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	c.t.Helper()
	for endTime := c.elapsed + timeout; !isDone(); c.runFor(10 * time.Millisecond) {
		if c.elapsed >= endTime {
			c.fail("expected %s within %s", description, timeout)
		}
	}
}

// waitForFinality waits until every running node has finalized a block that is not final yet.
func (c *cluster) waitForFinality(timeout time.Duration) {
	c.t.Helper()
	slot := c.highestFinal.Slot
	c.waitUntil("a new finalization on every running node", timeout, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.machine != nil && (node.final == nil || node.final.Checkpoint.Slot <= slot)
		})
	})
}

func (c *cluster) startAll() {
	for _, node := range c.nodes {
		if node.machine == nil && !node.isByzantine {
			c.startNode(node)
		}
	}
}

// startNode treats a nil log as a missing file.
func (c *cluster) startNode(node *testNode) {
	network := protocol.NewNetwork(c.genesis)
	if node.final != nil {
		for _, configuration := range c.configurations[:node.final.View.Epoch+1] {
			network.AddEpoch(configuration)
		}
		if node.final.Checkpoint.EndsEpoch() {
			network.AddEpoch(c.configurations[node.final.View.Epoch+1])
		}
	}
	config := Config{
		Network: network, Self: node.index, Signer: fakeSigner{c.genesis.Configuration.Members[node.index].Keys.Consensus},
		Chain: node.chain, SlotChain: fakeSlotChain{node.chain, network}, CompactionRecordCount: 24,
		Peers: peerViewFunc(func(member protocol.MemberIndex) (time.Duration, bool) {
			peer := c.nodes[member]
			return 300 * time.Millisecond, peer.isByzantine || (peer.machine != nil && peer.side == node.side)
		}),
	}
	node.startCount++
	binary.BigEndian.PutUint64(config.Nonce[:], node.startCount)
	var err error
	if node.machine, err = NewMachine(config, c.getTime(), node.final, node.log, node.log != nil); err != nil {
		c.fail("start member %d: %v", node.index, err)
	}
	node.timerTime = never
	c.stepNode(node)
}

// stopNode is a power loss. A random prefix of the unsynced records survives.
func (c *cluster) stopNode(node *testNode) {
	for _, output := range node.unsynced[:c.random.IntN(len(node.unsynced)+1)] {
		c.writeRecords(node, output)
	}
	node.machine, node.unsynced = nil, nil
}

func (c *cluster) stepNode(node *testNode) {
	machine := node.machine
	machine.Advance(c.getTime())
	output := machine.TakeOutput()
	for _, certificate := range output.Certificates {
		c.checkCertificate(certificate)
		c.forwardToSubscribers(node, certificate)
		if certificate.Kind == protocol.VoteFinalize {
			c.commitFinalization(node, certificate)
		}
	}
	c.sendEnvelopes(node, output.Messages)
	if len(output.LogRecords)+len(output.SyncedMessages) > 0 {
		node.unsynced = append(node.unsynced, output)
	}
	if len(output.SyncedMessages) > 0 {
		c.scheduleForNode(node, c.drawDuration(20*time.Millisecond), func() {
			for _, output := range node.unsynced {
				c.writeRecords(node, output)
				c.sendEnvelopes(node, output.SyncedMessages)
			}
			node.unsynced = nil
		})
	}
	if deadline := machine.GetDeadline(); !deadline.IsZero() && deadline.Sub(c.genesis.StartTime) < node.timerTime {
		timerTime := deadline.Sub(c.genesis.StartTime)
		if node.timerTime = timerTime; timerTime <= c.elapsed {
			c.fail("member %d has a deadline that is due directly after Advance", node.index)
		}
		c.scheduleForNode(node, timerTime-c.elapsed, func() {
			if node.timerTime == timerTime {
				node.timerTime = never
				c.stepNode(node)
			}
		})
	}
}

// forwardToSubscribers stands in for the package subscription: each subscriber has one running, reachable holder as its source.
func (c *cluster) forwardToSubscribers(node *testNode, certificate *protocol.Certificate) {
	if slices.Contains(c.omittedKinds, certificate.Kind) {
		return
	}
	epoch := node.machine.epoch
	sources := slices.DeleteFunc(slices.Clone(epoch.Holders), func(holder protocol.MemberIndex) bool {
		return c.nodes[holder].machine == nil || c.nodes[holder].side != node.side
	})
	for _, peer := range epoch.Peers {
		if epoch.IsSubscriber(peer) && len(sources) > 0 && sources[int(peer)%len(sources)] == node.index {
			c.sendEnvelopes(node, []protocol.Envelope{protocol.NewEnvelope(peer, NewCertificateMessage(certificate))})
		}
	}
}

// scheduleForNode cancels run if the node stops first.
func (c *cluster) scheduleForNode(node *testNode, delay time.Duration, run func()) {
	machine := node.machine
	c.schedule(delay, func() {
		if node.machine == machine {
			run()
		}
	})
}

func (c *cluster) commitFinalization(node *testNode, certificate *protocol.Certificate) {
	checkpoint := certificate.Checkpoint
	if c.tree.isOnChain(c.highestFinal.Block, checkpoint.Block) {
		c.highestFinal = checkpoint
	} else if !c.tree.isOnChain(checkpoint.Block, c.highestFinal.Block) {
		c.fail("view %s finalizes slot %d, which conflicts with the final slot %d", certificate.View, checkpoint.Slot, c.highestFinal.Slot)
	}
	if checkpoint.EndsEpoch() && len(c.transitions) == int(certificate.View.Epoch) {
		c.transitions = append(c.transitions, certificate)
	}
	c.scheduleForNode(node, c.drawDuration(50*time.Millisecond), func() {
		if node.final != nil && checkpoint.Slot <= node.final.Checkpoint.Slot {
			return
		}
		if node.final = certificate; checkpoint.EndsEpoch() {
			node.machine.config.Network.AddEpoch(c.configurations[certificate.View.Epoch+1])
			node.machine.StartEpoch(c.getTime(), certificate)
			c.stepNode(node)
		}
	})
}

func (c *cluster) sendEnvelopes(node *testNode, envelopes []protocol.Envelope) {
	for _, envelope := range envelopes {
		certificates, votes := splitMessage(envelope.Message)
		for _, certificate := range certificates {
			c.checkCertificate(certificate)
		}
		for _, vote := range votes {
			c.checkVoteIsSynced(vote)
		}
		if c.adversary != nil {
			c.adversary.observeMessage(node, envelope.Message)
		}
		sizeBytes := len(envelope.Message.AppendTo(nil))
		for _, recipient := range envelope.Recipients {
			node.sentMessageCount++
			c.nodes[recipient].receivedCertificateCount += len(certificates)
			c.nodes[recipient].receivedBytes += sizeBytes
			c.sendMessage(node, c.nodes[recipient], envelope.Message)
		}
	}
}

func (c *cluster) sendMessage(from, to *testNode, message protocol.Message) {
	var delay time.Duration
	if from != to {
		if (from.side != to.side && !from.isByzantine) || c.random.IntN(100) < c.lossPercent || (c.isDropped != nil && c.isDropped(from.index, to.index, message)) {
			return
		}
		delay = c.maxDelay/2 + c.drawDuration(c.maxDelay/2)
	}
	c.schedule(delay, func() { c.deliverMessage(from, to, message) })
}

// deliverMessage responds to a message of an unknown epoch with the transition that catch-up would fetch.
func (c *cluster) deliverMessage(from, to *testNode, message protocol.Message) {
	if to.machine == nil {
		return
	}
	if epoch := to.machine.epoch.Number; findHighestEpoch(message) > epoch {
		to.machine.AddCertificate(c.getTime(), c.transitions[epoch])
	} else {
		to.machine.HandleMessage(c.getTime(), from.index, protocol.AssumeVerified(message))
	}
	c.stepNode(to)
}
