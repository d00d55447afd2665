package submission

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestUnfinishedBatchesAreSignedAgainAfterARotation(t *testing.T) {
	h, rotatedSeed := newHarness(), [32]byte{2}
	signer := protocol.NewKeySet(protocoltest.GetSeed(routingMember, "payment"), rotatedSeed)
	h.router = NewRouter(RouterConfig{h.network, routingMember, signer, h}, h.now, h.network.GetGenesisCheckpoint())
	h.runLoad(10*time.Millisecond, 2*time.Second)
	next := protocoltest.NewFixture(60, 50, 50).Genesis.Configuration
	next.Number, next.Members[routingMember].Keys.Payment = 1, protocol.NewSigner(rotatedSeed).GetPublicKey()
	h.network.AddEpoch(&next)
	h.runLoad(10*time.Millisecond, 2*time.Second)
	requireDrained(t, h)
}
