package submission

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestUnfinishedBatchesAreSignedAgainAfterARotation(t *testing.T) {
	h, rotatedSeed := newHarness(), [32]byte{2}
	signer := protocol.NewKeySet(protocoltest.GetSeed(routingMember, "payment"), rotatedSeed)
	h.router = NewRouter(RouterConfig{Network: h.network, Self: routingMember, PaymentSigner: signer, Peers: h}, h.now, h.network.GetGenesisCheckpoint())
	h.runLoad(10*time.Millisecond, 2*time.Second)
	next := protocoltest.NewFixture(60, 50, 50).Genesis.Configuration
	next.Number, next.Members[routingMember].Keys.Payment = 1, protocol.NewSigner(rotatedSeed).GetPublicKey()
	h.network.AddEpoch(&next)
	h.runLoad(10*time.Millisecond, 2*time.Second)
	requireDrained(t, h)
}

func TestBatchesInFlightAreResentWhenAuthorityReturns(t *testing.T) {
	rotatedSeed := [32]byte{2}
	for name, changes := range map[string][2]func(*protocol.Member){
		"suspension": {func(member *protocol.Member) { member.State = protocol.MemberSuspended }, func(*protocol.Member) {}},
		"revocation": {
			func(member *protocol.Member) { member.Keys.Payment = protocol.PublicKey{} },
			func(member *protocol.Member) { member.Keys.Payment = protocol.NewSigner(rotatedSeed).GetPublicKey() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			signer := protocol.NewKeySet(protocoltest.GetSeed(routingMember, "payment"), rotatedSeed)
			h.router = NewRouter(RouterConfig{Network: h.network, Self: routingMember, PaymentSigner: signer, Peers: h}, h.now, h.network.GetGenesisCheckpoint())
			addEpoch := func(change func(*protocol.Member)) {
				next := protocoltest.NewFixture(60, 50, 50).Genesis.Configuration
				next.Number = h.network.GetCurrentEpoch().Number + 1
				change(next.Members[routingMember])
				h.network.AddEpoch(&next)
			}
			// One transfer executes without authority, and the other is not signed yet.
			h.router.AddRows([]protocol.Operation{h.newTransfer(routingMember, 0)}, &protocol.Sequence{})
			h.submitTransfers(1, 0)
			addEpoch(changes[0])
			h.router.HandleCommit(h.now, []*ledger.Diff{{
				Summary: &ledger.Summary{}, Outcomes: []protocol.Outcome{protocol.OutcomeUnauthorized},
				Blocks: []*protocol.Block{{Header: &protocol.Header{}, Batches: []*protocol.Batch{h.router.unsent[0].batch}}},
			}})
			h.runFor(5 * time.Second)
			if actual := h.router.GetStatistics(); actual.SentBytes > 0 || actual.OmissionCount > 0 {
				t.Errorf("expected no message and no omission without authority, actual %+v", actual)
			}
			addEpoch(changes[1])
			requireDrained(t, h)
		})
	}
}
