package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestKeyRevocationIsOutdatedOnlyIfItPrecedesTheKey(t *testing.T) {
	const registrationSlot = 100
	genesis := protocoltest.NewFixture(4, 4, 4).Genesis
	network, next := protocol.NewNetwork(genesis), genesis.Configuration
	next.Number, next.Members = 1, next.Members.Clone()
	next.Members[0].Keys.Payment = protocol.PublicKey{1}
	network.AddEpoch(&next)
	isOutdated := func(member protocol.MemberIndex, slot protocol.Slot, operation protocol.Operation) bool {
		batch := &protocol.Batch{Operations: []protocol.Operation{operation}}
		batch.Member, batch.Reference.Slot = member, slot
		return revokesLaterKey(network, &next, func(uint32) protocol.Slot { return registrationSlot }, batch)
	}
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, protocol.OperationID{1}, 0)
	require.True(t, isOutdated(0, registrationSlot-1, revocation))
	require.False(t, isOutdated(0, registrationSlot, revocation), "its signer knew the key")
	require.False(t, isOutdated(1, registrationSlot-1, revocation), "that member has its first key")
	require.False(t, isOutdated(0, registrationSlot-1, protocoltest.NewTransfer(1, 0, 1, 5, 0)))
}
