package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestVersion4RevocationFailsWhileADescendantAtAReplacedNodeCanPay(t *testing.T) {
	t.Parallel()
	identitySigner, consensusSigner := protocoltest.GetSigner(0, "new identity"), protocoltest.GetSigner(0, "new consensus")
	registration := governance.Update{Secondary: 1, Address: "127.0.0.1:2", IdentityKey: identitySigner.GetPublicKey(), ConsensusKey: consensusSigner.GetPublicKey()}
	rotation := governance.Update{IdentityKey: identitySigner.GetPublicKey()}
	newSingleNodeLedger := func(t *testing.T) *apitest.Ledger {
		return apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion4Fixture(4, 4, 4))
	}
	newVersion5Ledger := func(t *testing.T) *apitest.Ledger {
		return apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion5Fixture(4, 4, 4))
	}
	for name, testCase := range map[string]struct {
		newLedger func(*testing.T) *apitest.Ledger
		updates   []governance.Update
		isRefused bool
	}{
		"removal and registration": {newVersion4LedgerWithSecondary, []governance.Update{{RemoveSecondary: 1}, registration}, true},
		"new keys of a secondary":  {newVersion4LedgerWithSecondary, []governance.Update{registration}, true},
		"new key of the primary":   {newVersion4LedgerWithSecondary, []governance.Update{rotation}, true},
		"promotion":                {newVersion4LedgerWithSecondary, []governance.Update{{PromoteSecondary: 1}}, false},
		"new address":              {newVersion4LedgerWithSecondary, []governance.Update{{Secondary: 1, Address: registration.Address}}, false},
		"new key of the only node": {newSingleNodeLedger, []governance.Update{rotation}, false},
		"version 5":                {newVersion5Ledger, []governance.Update{registration}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := testCase.newLedger(t)
			revoking, creating := ledger.Nodes[0], ledger.Nodes[len(ledger.Nodes)-1]
			request := clerkRequest
			if creating == revoking { // A token of the running process is exempt from the rule on descendants, but not from that on approvals.
				request = approverRequest
			}
			connectWithToken(t, creating, request)
			if creating != revoking {
				ledger.SendTokens(creating, revoking)
			}
			for _, update := range testCase.updates {
				update.AddProofs(ledger.GetNetwork().GenesisHash, ledger.GetNetwork().Configuration.Members[0].Name, identitySigner, consensusSigner)
				action := governance.Action{Type: governance.ActionUpdate, Update: &update}
				signed := must(governanceSender{t, ledger, revoking}.fetchState().SignAction(protocoltest.GetSigner(0, "administration"), action))
				ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(signed.Encoded))})
			}
			require.Len(t, revoking.GetStore().GetTransitions(), len(testCase.updates))
			for _, key := range ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1:] { // The other node responds under its current key.
				for _, part := range must(creating.Tokens.ExportState()) {
					require.NoError(t, revoking.Tokens.ImportState(key, part))
				}
			}
			revokeToken := func() error {
				result := make(chan error, 1)
				go func() { result <- getError(revoking.Client.RevokeToken(t.Context(), request.Name)) }()
				ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
				return <-result
			}
			if testCase.isRefused {
				require.ErrorContains(t, revokeToken(), "only a removed node recorded")
				ledger.AdvanceTime(time.Duration(ledger.GetNetwork().Timing.MaxLifetimeMs)*time.Millisecond + 4*protocol.MaxFinalityLag)
				ledger.CommitOperations()
			}
			require.NoError(t, revokeToken())
		})
	}
}

func TestVersion4RevocationFailsBesideAnEmptiedNodeThatSendsNoReport(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger := newVersion4LedgerWithSecondary(t)
	revoking, emptied := ledger.Nodes[0], ledger.Nodes[1]
	emptiedKey := ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1]
	sendTokens := func() { // Like release 0.4.0, this export has no report.
		for _, part := range must(emptied.Tokens.ExportStateWhileBehind()) {
			require.NoError(t, revoking.Tokens.ImportState(emptiedKey, part))
		}
	}
	stolen := emptied.Tokens.FindToken(connectWithToken(t, emptied, clerkRequest).Token)
	sendTokens()
	must(emptied.Tokens.CreateToken(stolen, client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}, nil, 0))
	deleteTokensDirectory(t, ledger, emptied)
	ledger.SendTokens(revoking, emptied)
	ledger.StartFinalizingWithHeartbeat()
	sentAt := time.Time{}
	err := runInBackground(func() error { return getError(revoking.Client.RevokeToken(t.Context(), "clerk")) }, func() {
		if time.Since(sentAt) > time.Second {
			sendTokens()
			sentAt = time.Now()
		}
	})
	require.ErrorContains(t, err, "under release 0.4.0 at another node of the member")
}
