package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// rotatedCluster is a cluster in which every signer has replaced its consensus key of epoch 0. The test
// sends messages through the node of one member.
type rotatedCluster struct {
	*testCluster
	sendEnvelope atomic.Pointer[func(protocol.Envelope)]
	latestHeader atomic.Pointer[protocol.Header]
	// withheldBlock is a block for which the sending member sends no response.
	withheldBlock atomic.Pointer[protocol.Hash]
}

// headerRecorder stores the header of the latest block that its machine accepted.
type headerRecorder struct {
	consensus.Machine
	latestHeader *atomic.Pointer[protocol.Header]
}

func (r headerRecorder) Advance(now time.Time) (consensus.Output, error) {
	output, err := r.Machine.Advance(now)
	for _, block := range output.AcceptedBlocks {
		r.latestHeader.Store(block.Header)
	}
	return output, err
}

func startRotatedCluster(t *testing.T, sender protocol.MemberIndex) *rotatedCluster {
	testtier.RequireFull(t)
	c := &rotatedCluster{}
	c.testCluster = startCluster(t, func(member protocol.MemberIndex, config *Config) {
		config.Keys.Rotated.Consensus = [][32]byte{protocoltest.GetSeed(member, "rotated consensus")}
		if member == sender {
			config.Hooks.WrapSend = c.wrapSend
			config.Hooks.WrapMachine = func(core *consensus.Core, _ consensus.Config) consensus.Machine {
				return headerRecorder{core, &c.latestHeader}
			}
		}
	})
	for signer := range protocol.MemberIndex(testSignerCount) {
		state, err := administration.FetchState(t.Context(), c.nodes[signer].Client)
		requireNoError(t, err)
		update := &governance.Update{ConsensusKey: protocoltest.GetSigner(signer, "rotated consensus").GetPublicKey()}
		if c.network.Configuration.IsVersion2() {
			update.AddProofs(c.network.GenesisHash, protocoltest.NewMember(signer).Name, protocoltest.GetSigner(signer, "rotated consensus"))
		}
		batch, err := state.SignAction(protocoltest.GetSigner(signer, "administration"), governance.Action{Type: governance.ActionUpdate, Update: update})
		requireNoError(t, err)
		_, err = administration.SubmitAction(t.Context(), c.nodes[signer].Client, batch)
		requireNoError(t, err)
	}
	c.waitForFinality(time.Second)
	return c
}

func (c *rotatedCluster) wrapSend(send func(protocol.Envelope)) func(protocol.Envelope) {
	c.sendEnvelope.Store(&send)
	return func(envelope protocol.Envelope) {
		unavailable, isUnavailable := envelope.Message.(*catchup.Unavailable)
		if withheld := c.withheldBlock.Load(); !isUnavailable || withheld == nil || !slices.Contains(unavailable.Hashes, *withheld) {
			send(envelope)
		}
	}
}

func (c *rotatedCluster) broadcastMessage(message protocol.Message) {
	(*c.sendEnvelope.Load())(protocol.Envelope{Recipients: c.network.GetCurrentEpoch().Peers, Message: message})
}

// broadcastRetiredFinalization sends a finalization of epoch 0, signed with keys that no member lists now.
func (c *rotatedCluster) broadcastRetiredFinalization(block protocol.Hash, checkpointTime time.Time) {
	certificate := &protocol.Certificate{Statement: protocol.Statement{
		Kind: protocol.VoteFinalize, View: protocol.View{Epoch: 0, Number: 1000},
		Checkpoint: protocol.Checkpoint{Block: block, Slot: c.network.GetSlotAt(checkpointTime)},
	}}
	for signer := protocol.MemberIndex(1); signer < testSignerCount; signer++ {
		vote := protocol.SignVote(c.network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), certificate.Statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	c.broadcastMessage(finality.NewCertificateMessage(certificate))
}

func TestRetiredKeysCannotVouchForAnUnsignedTransfer(t *testing.T) {
	const sender, debtor = 3, 0
	c := startRotatedCluster(t, sender)
	transfer := protocoltest.NewTransfer(1, debtor, sender, protocoltest.OpeningBalance, time.Now().Add(time.Minute).UnixMilli())
	unsigned, err := protocol.BuildBatch(c.network.GenesisHash, protocoltest.NewMember(debtor).Keys.Payment, c.getFinalReference(),
		[]protocol.Operation{transfer}, func([]byte) (protocol.Signature, error) { return protocol.Signature{}, nil })
	requireNoError(t, err)
	if c.network.Verify(unsigned) == nil {
		t.Fatal("the zero signature is valid, expected an invalid batch")
	}
	header := *c.latestHeader.Load()
	header.Producer = testPlainMember
	block := protocol.SignBlock(c.network.GenesisHash, protocoltest.GetSigner(sender, "unregistered"), header, []*protocol.Batch{unsigned})
	c.withheldBlock.Store(&block.Hash)
	c.broadcastRetiredFinalization(block.Hash, time.Now().Add(2*time.Second))
	c.waitForFinality(3 * time.Second)
	for range 6 {
		c.broadcastMessage(&catchup.CertifiedBlockResponse{Block: block})
		time.Sleep(500 * time.Millisecond)
	}
	c.waitForFinality(time.Second)
	c.assertOpeningBalance(debtor)
}

func TestRetiredKeysCannotTerminateNodes(t *testing.T) {
	c := startRotatedCluster(t, testPlainMember)
	c.broadcastRetiredFinalization(c.getFinalReference().Block, time.Now().Add(2*time.Second))
	time.Sleep(time.Second) // Every node processes the certificate before the first check.
	c.waitForFinality(2 * time.Second)
}

func TestRetiredKeysCannotStallFinality(t *testing.T) {
	c := startRotatedCluster(t, testPlainMember)
	c.broadcastRetiredFinalization(protocol.Hash{1}, time.Now().Add(time.Hour))
	c.waitForFinality(3 * time.Second)
}
