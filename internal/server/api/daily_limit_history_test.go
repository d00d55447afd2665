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

func TestOfferThatExpiresUnusedReturnsItsAmount(t *testing.T) {
	t.Parallel()
	r, ctx := newLedgerAwayFromMidnight(t), t.Context()
	node := r.Nodes[len(r.Nodes)-1]
	clerk := connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100"}}})
	offers := []client.ExchangeOffer{newOffer(""), newOffer(""), newOffer("")}
	for index, lifetime := range []time.Duration{time.Minute, time.Minute, 10 * time.Minute} {
		offers[index].ExpiresAt = r.GetTime().Add(lifetime).Truncate(time.Second)
		offers[index].CounterLeg = must(clerk.Client.SignCounterLeg(ctx, offers[index]))
	}
	must(r.Nodes[1].Client.SubmitExchange(ctx, offers[0].ExchangeRequest, client.Options{}))
	r.FinalizeUntil("the exchange is final", func() bool {
		state, _ := r.Nodes[1].Client.GetTransfer(ctx, "member-001", offers[0].ID, client.Options{})
		return state.Status == client.StatusFinal
	})
	r.StopNode(node)
	r.ResumeNode(node)
	r.AdvanceTime(2 * time.Minute)
	r.CommitOperations()
	payer := connectWithSecret(node, clerk.Token)
	assertCode(t, client.CodeLimitExceeded, getError(payer.SubmitTransfer(ctx, newTransfer("80.01"), client.Options{})))
	require.Equal(t, "20.00", getSpentToday(t, node))
}

func TestOverwrittenUsageWithLostOffersLeavesNoLimit(t *testing.T) {
	t.Parallel()
	for _, isOverwritten := range []bool{false, true} {
		r, ctx := newLedgerAwayFromMidnight(t), t.Context()
		node := r.Nodes[len(r.Nodes)-1]
		clerk := connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100"}}})
		overwriteFiles := copyTokenFiles(t, r.Ledger, node)
		must(clerk.Client.SubmitTransfer(ctx, newTransfer("1"), client.Options{}))
		r.StopNode(node)
		r.RestartWithRestoredOutbox(node)
		if isOverwritten {
			overwriteFiles()
		}
		err := getError(connectWithSecret(node, clerk.Token).SubmitTransfer(ctx, newTransfer("1"), client.Options{}))
		require.Equal(t, isOverwritten, client.HasCode(err, client.CodeLimitExceeded), "error %v", err)
	}
}

func TestSharesOfADailyLimitFollowTheEpochs(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondary(t), t.Context()
	node := ledger.Nodes[0]
	startNextDay := func() {
		ledger.AdvanceTime(ledger.GetTime().Truncate(24 * time.Hour).Add(25 * time.Hour).Sub(ledger.GetTime()))
		ledger.CommitOperations()
	}
	createToken := func(name string) *client.Client {
		request := client.TokenRequest{Name: name, Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100"}}}
		head := node.GetStore().GetHead()
		return connectWithSecret(node, must(node.Tokens.CreateToken(node.Tokens.FindToken(node.Token), request, head.Configuration.Currencies, head.Checkpoint.LedgerSize)).Secret)
	}
	startNextDay()
	idle := createToken("idle")
	sender := governanceSender{t, ledger, node}
	removal := must(sender.fetchState().SignAction(protocoltest.GetSigner(0, "administration"), governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 1}}))
	ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(removal.Encoded))})
	require.Len(t, node.GetStore().GetTransitions(), 1)
	countNodes := func(ledgerSize uint64) int {
		return node.GetStore().CountRecentNodes(ledger.GetNetwork(), 0, ledgerSize, ledger.GetTime().Truncate(24*time.Hour))
	}
	require.Equal(t, []int{2, 1}, []int{countNodes(0), countNodes(node.GetStore().GetHead().Checkpoint.LedgerSize)})
	startNextDay()
	require.NoError(t, getError(idle.SubmitTransfer(ctx, newTransfer("100"), client.Options{})))
}
