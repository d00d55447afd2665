package consensus_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
)

const scriptedMember protocol.MemberIndex = 4

// scriptedCore is the Core of member 4, a producer that is no signer. The test plays the four signers.
type scriptedCore struct {
	*consensus.Core
	t       *testing.T
	network *protocol.Network
	// reference executes blocks independently of the Core.
	reference *chaintest.Chain
	now       time.Time
	commits   []consensus.Commit
	produced  []*protocol.Block
	// executed is the checkpoint of the last tentative chain block.
	executed protocol.Checkpoint
	state    *ledgertest.State
}

func newScriptedCore(t *testing.T) *scriptedCore {
	return newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 5, 4))
}

func newScriptedCoreFromFixture(t *testing.T, fixture *protocoltest.Fixture) *scriptedCore {
	return newScriptedCoreAt(t, fixture, 20)
}

func newScriptedCoreAt(t *testing.T, fixture *protocoltest.Fixture, startSlot protocol.Slot) *scriptedCore {
	const self = scriptedMember
	c := &scriptedCore{t: t, network: protocol.NewNetwork(fixture.Genesis), reference: chaintest.NewChain(t, fixture)}
	c.now = c.network.GetSlotTime(startSlot)
	var err error
	c.state, err = ledgertest.NewState(c.network, fixture.Balances)
	c.requireNoError(err)
	blocks, err := blockstore.Open(vfs.NewMem(), "blocks", slog.New(slog.DiscardHandler))
	c.requireNoError(err)
	t.Cleanup(func() { c.requireNoError(blocks.Close()) })
	c.Core, err = consensus.NewCore(consensus.Config{
		Network: c.network, Self: self, Signer: protocoltest.GetSigner(self, "consensus"), Peers: reachablePeers{}, Blocks: blocks, State: c.state,
		StallTimeout: time.Hour,
	}, c.now, consensus.StoredState{Head: c.state.GetHead(), VoteLog: finality.GetInitialLog(), IsVoteLogIntact: true})
	c.requireNoError(err)
	return c
}

func (c *scriptedCore) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// tryDeliver applies messages of member 1, advances the Core once, and completes its commits.
func (c *scriptedCore) tryDeliver(messages ...protocol.Message) error {
	for _, message := range messages {
		c.ApplyEvent(c.now, consensus.MessageEvent{From: 1, Message: protocol.AssumeVerified(message)})
	}
	output, err := c.Advance(c.now)
	c.commits, c.produced = append(c.commits, output.Commits...), append(c.produced, output.ProducedBlocks...)
	if len(output.TentativeChain) > 0 {
		c.executed = output.TentativeChain[len(output.TentativeChain)-1].Checkpoint
	}
	for _, commit := range output.Commits {
		c.state.Commit(commit.Diffs)
		c.ApplyEvent(c.now, consensus.CommitEvent{Commit: commit})
	}
	return err
}

func (c *scriptedCore) deliverMessages(messages ...protocol.Message) {
	c.t.Helper()
	c.requireNoError(c.tryDeliver(messages...))
}

// waitForOwnBlock advances the clock until the Core produces a block.
func (c *scriptedCore) waitForOwnBlock() *protocol.Block {
	c.t.Helper()
	c.produced = nil
	for range 20 {
		c.now = c.now.Add(c.network.GetSlotDuration())
		c.deliverMessages()
		if len(c.produced) > 0 {
			return c.produced[0]
		}
	}
	c.t.Fatal("no block was produced in 20 slots")
	return nil
}

// deliverFirstBlock delivers a block with operations in slot 1, and returns its checkpoint.
func (c *scriptedCore) deliverFirstBlock(operations ...protocol.Operation) (*protocol.Block, protocol.Checkpoint) {
	var batches []*protocol.Batch
	for _, operation := range operations {
		batches = append(batches, c.reference.SignBatch(operation))
	}
	genesis := protocol.Anchor{Block: c.network.GenesisHash}
	block := c.signBlock(protocol.Header{Slot: 1, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}, batches...)
	diff, err := c.reference.Executor.Execute(genesis.Block, []*protocol.Block{block})
	c.requireNoError(err)
	c.deliverMessages(&catchup.BlockResponse{Block: block})
	return block, diff.Checkpoint
}

// signBlock signs with the producer's key of epoch 0. The Core checks neither signatures nor slot owners.
func (c *scriptedCore) signBlock(header protocol.Header, batches ...*protocol.Batch) *protocol.Block {
	return protocol.SignBlock(c.network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, batches)
}

// signVariant returns a block that differs for each number.
func (c *scriptedCore) signVariant(header protocol.Header, number int) *protocol.Block {
	return c.signBlock(header, c.reference.SignBatch(protocoltest.NewTransfer(uint64(1000+number), 1, 2, 1, 0)))
}

func (c *scriptedCore) hasBlock(block *protocol.Block) bool {
	return c.GetDAG().GetBlock(block.Hash) != nil
}

func (c *scriptedCore) hasInPast(block, ancestor *protocol.Block) bool {
	return c.GetDAG().GetBlock(block.Hash).HasInPast(c.GetDAG().GetBlock(ancestor.Hash))
}

// newCertificate returns a certificate of signers 1 to 3.
func newCertificate(kind protocol.VoteKind, view protocol.View, checkpoint protocol.Checkpoint) *protocol.Certificate {
	return &protocol.Certificate{
		Statement:  protocol.Statement{Kind: kind, View: view, Checkpoint: checkpoint},
		Signatures: []protocol.VoteSignature{{Signer: 1}, {Signer: 2}, {Signer: 3}},
	}
}

// certificateCarriers wrap a certificate in each message that can carry one. Only history uses the header.
var certificateCarriers = map[string]func(*protocol.Certificate, *protocol.Header) protocol.Message{
	"certificate message": func(certificate *protocol.Certificate, _ *protocol.Header) protocol.Message {
		return finality.NewCertificateMessage(certificate)
	},
	"nomination": func(certificate *protocol.Certificate, _ *protocol.Header) protocol.Message {
		return &finality.NominationMessage{Certificates: []*protocol.Certificate{certificate}}
	},
	"restart reply": func(certificate *protocol.Certificate, _ *protocol.Header) protocol.Message {
		return &finality.RestartReply{Certificates: []*protocol.Certificate{certificate}}
	},
	"anchor response": func(certificate *protocol.Certificate, _ *protocol.Header) protocol.Message {
		return &catchup.AnchorResponse{Certificate: certificate}
	},
	"history response": func(certificate *protocol.Certificate, header *protocol.Header) protocol.Message {
		return &catchup.HistoryResponse{Segments: []catchup.Segment{{Certificate: certificate, Headers: []*protocol.Header{header}}}}
	},
}

type reachablePeers struct{}

func (reachablePeers) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, true
}
