package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNodeThatMissedARemovalSharesALaterDayWithTheRemainingNode(t *testing.T) {
	t.Parallel()
	fixture, ctx := protocoltest.NewFixture(4, 4, 4), t.Context()
	members := &fixture.Genesis.Configuration.Members
	*members = append(*members, new((*members)[0].NewSecondary(2, "127.0.0.1:2",
		protocoltest.GetSigner(0, "third identity").GetPublicKey(), protocoltest.GetSigner(0, "third consensus").GetPublicKey())))
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture)
	node := ledger.Nodes[1]
	payer := connectWithLimit(t, node, client.TokenLimit{Daily: "120"})
	deliverCommits := ledger.WithholdCommits(node)
	action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 2}}
	removal := must(governanceSender{t, ledger, ledger.Nodes[0]}.fetchState().SignAction(protocoltest.GetSigner(0, "administration"), action))
	ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(removal.Encoded))})
	ledger.AdvanceTime(ledger.GetTime().Truncate(24 * time.Hour).Add(49 * time.Hour).Sub(ledger.GetTime()))
	ledger.CommitOperations()
	deliverCommits()
	assertCode(t, client.CodeLimitExceeded, getError(payer.SubmitTransfer(ctx, newTransfer("60.01"), client.Options{})))
	require.NoError(t, getError(payer.SubmitTransfer(ctx, newTransfer("60"), client.Options{})))
}
