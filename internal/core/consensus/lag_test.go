package consensus_test

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestNodeThatIsAFewSecondsBehindAcceptsSubmissions(t *testing.T) {
	for lag, expectsRefusal := range map[time.Duration]bool{7 * time.Second: false, 11 * time.Second: true} {
		c := newScriptedCore(t)
		startSlot := c.network.GetSlotAt(c.now)
		c.now = c.now.Add(lag)
		genesis := protocol.Anchor{Block: c.network.GenesisHash}
		block := c.signBlock(protocol.Header{Producer: 1, Slot: startSlot + 1, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}})
		diff, err := c.reference.Executor.Execute(genesis.Block, []*protocol.Block{block})
		c.requireNoError(err)
		c.deliverMessages(&catchup.BlockResponse{Block: block})
		missing := protocol.Checkpoint{Slot: c.network.GetSlotAt(c.now), Block: protocol.Hash{1}}
		for _, checkpoint := range []protocol.Checkpoint{diff.Checkpoint, missing} {
			view := protocol.View{Number: uint64(checkpoint.Slot)}
			c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, view, checkpoint)))
		}
		if _, reason, isRefusing := c.GetState(c.now.Add(4 * time.Second)); isRefusing != expectsRefusal {
			t.Errorf("at a lag of %v, the refusal is %t with the reason %q", lag, isRefusing, reason)
		}
	}
}
