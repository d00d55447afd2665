package finality

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// slotExplorer takes the steps of spec/slot_votes.pml at random, on three real machines. The fourth signer has cast
// every vote, so two honest votes are a certificate. The explorer is also their SlotChain, and offers any
// block at any recent slot with any justification.
type slotExplorer struct {
	fakeSlotChain
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	signers []*driver
	// voters has the honest signers of each statement, and certified the statements with two.
	voters    map[protocol.Statement][]protocol.MemberIndex
	certified []protocol.Statement
	offers    []VoteSelection
}

const byzantineSigner = 3

func newSlotExplorer(t *testing.T, seed uint64, network *protocol.Network) *slotExplorer {
	e := &slotExplorer{
		fakeSlotChain: fakeSlotChain{&fakeChain{tree: newBlockTree()}, network}, t: t, seed: seed,
		random: rand.New(rand.NewPCG(seed, 0)), voters: map[protocol.Statement][]protocol.MemberIndex{},
	}
	e.addOffer()
	for self := range protocol.MemberIndex(byzantineSigner) {
		d := &driver{t: t, now: network.GetSlotTime(1000), records: GetInitialLog()}
		signer := fakeSigner{network.Configuration.Members[self].Keys.Consensus}
		d.restart(Config{Network: network, Self: self, Signer: signer, Chain: e.fakeChain, SlotChain: e, Peers: d, CompactionRecordCount: 2})
		e.signers = append(e.signers, d)
	}
	return e
}

func (e *slotExplorer) SelectVotes(time.Time, VoteRequest) VoteSelection {
	return selectRecent(e.random, e.offers, 3)
}

// Extends sometimes lacks a block.
func (e *slotExplorer) Extends(block, ancestor protocol.Hash) bool {
	return e.random.IntN(20) > 0 && e.tree.isOnChain(ancestor, block)
}

func selectRecent[T any](random *rand.Rand, values []T, maxAge int) T {
	return values[len(values)-1-random.IntN(min(len(values), maxAge))]
}

func (e *slotExplorer) addOffer() {
	anchors := []protocol.Anchor{{Block: e.network.GenesisHash}}
	for _, statement := range e.certified {
		if statement.Kind == protocol.VoteNotarize {
			anchors = append(anchors, statement.GetAnchor())
		}
	}
	justification, parent := selectRecent(e.random, anchors, 3), selectRecent(e.random, anchors, 3)
	if e.random.IntN(4) > 0 {
		parent = justification
	}
	candidate := Candidate{protocol.Slot(1 + len(e.offers)/2), e.tree.getCandidate(parent, byte(e.random.IntN(2)))}
	e.offers = append(e.offers, VoteSelection{Candidates: []Candidate{candidate}, Justification: justification.View})
}

func (e *slotExplorer) takeStep() {
	d := e.signers[e.random.IntN(len(e.signers))]
	switch choice := e.random.IntN(100); {
	case choice < 12:
		e.addOffer()
	case choice < 15:
		if e.random.IntN(8) == 0 {
			d.records = nil
		}
		e.recordVotes(d.restart(d.config))
	case choice < 20:
		d.slotVoter.nextGrantTime = 0 // The time stands still, and safety must not depend on that limit.
		request := &ViewRequest{Position: d.qualifyView(slotvote.GetSkipPosition(slotvote.GetView(d.view) + 1))}
		e.recordVotes(d.deliver(byzantineSigner, request))
	case choice < 60 && len(e.certified) > 0:
		e.recordVotes(d.deliver(byzantineSigner, NewCertificateMessage(&protocol.Certificate{Statement: selectRecent(e.random, e.certified, 4)})))
	case d.isQuerying():
		e.respondToQuery(d)
	default:
		e.recordVotes(d.advance(0))
	}
}

func (e *slotExplorer) respondToQuery(d *driver) {
	e.recordVotes(d.deliver(byzantineSigner, &RestartReply{}))
	for _, peer := range e.signers {
		peer.peers[d.config.Self].nextQueryTime = 0
		output := peer.deliver(d.config.Self, &RestartQuery{Progress: d.getProgress()})
		e.recordVotes(output)
		for _, envelope := range output.Messages {
			if envelope.Message.GetType() == TypeRestartReply {
				e.recordVotes(d.deliver(peer.config.Self, envelope.Message))
			}
		}
	}
}

func (e *slotExplorer) recordVotes(output Output) {
	for _, vote := range collectVotes(output) {
		voters := e.voters[vote.Statement]
		if slices.Contains(voters, vote.Signer) {
			continue
		}
		e.voters[vote.Statement] = append(voters, vote.Signer)
		if len(voters) == 1 {
			e.certified = append(e.certified, vote.Statement)
		}
	}
}

// checkCertificates returns the number of finalizations.
func (e *slotExplorer) checkCertificates() (finalizationCount int) {
	statements := slices.DeleteFunc(e.certified, func(statement protocol.Statement) bool { return !statement.Kind.HasCheckpoint() })
	for _, lower := range statements {
		isFinal := lower.Kind == protocol.VoteFinalize
		if isFinal {
			finalizationCount++
		}
		for _, higher := range statements {
			order := lower.View.Compare(higher.View)
			isAmbiguous := order == 0 && lower.Checkpoint != higher.Checkpoint
			if isAmbiguous || (order < 0 && isFinal && !e.tree.isOnChain(lower.Checkpoint.Block, higher.Checkpoint.Block)) {
				e.t.Fatalf("seed %d: the %s certificate at %s conflicts with the %s certificate at %s", e.seed, higher.Kind, higher.View, lower.Kind, lower.View)
			}
		}
	}
	return finalizationCount
}

func TestSlotVotesAreSafeUnderAnySchedule(t *testing.T) {
	testtier.RequireFull(t)
	const runsPerSeed, stepCount = 20, 600
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 1, 4).Genesis)
	runCount, finalizationCount := runsPerSeed**seedCount, 0
	for seed := range runCount {
		e := newSlotExplorer(t, seed, network)
		for range stepCount {
			e.takeStep()
		}
		finalizationCount += e.checkCertificates()
	}
	t.Logf("%d runs had %d finalizations", runCount, finalizationCount)
	expectEqual(t, "more finalizations than runs", true, finalizationCount > int(runCount))
}

func TestRandomFaultsWithSlotVotes(t *testing.T) {
	testtier.RequireFull(t)
	for seed := range *seedCount {
		genesis := protocoltest.NewFixture(9, 1, 7).Genesis
		c := newClusterFromGenesis(t, seed, genesis)
		for epoch := 1; epoch <= 4; epoch++ {
			c.addEpoch(protocol.Slot(8*epoch+c.random.IntN(7)), 1+epoch%2, 7)
		}
		c.addAdversary(3).echoesVotes = true
		honestNodes := slices.Delete(slices.Clone(c.nodes), 3, 4)
		c.startAll()
		for range 60 {
			c.injectRandomFault(honestNodes)
			c.runFor(c.drawDuration(2 * time.Second))
		}
		c.lossPercent, c.maxDelay, c.adversary.echoesVotes = 0, 150*time.Millisecond, false
		for _, node := range honestNodes {
			node.side, node.chain.isBlocked = 0, false
		}
		c.startAll()
		c.waitForFinality(90 * time.Second)
	}
}
