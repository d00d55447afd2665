package governancecommands

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

func TestRevocationOfThePaymentKeyCancelsPendingTransfers(t *testing.T) {
	for _, scenario := range []string{"the first request", "a repeat", "a repeat after the expiry"} {
		t.Run(scenario, func(t *testing.T) {
			ledger, ctx := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion5Fixture(4, 4, 4)), t.Context()
			node := ledger.Nodes[0]
			transfer := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "5", Currency: "USD"}
			_, err := node.Client.SubmitTransfer(ctx, transfer, client.Options{})
			require.NoError(t, err)
			ledger.DelayBatches(1)
			otherIDs := []string{uuid.NewString(), uuid.NewString(), uuid.NewString(), uuid.NewString(), uuid.NewString()}
			_, issueErr := node.Client.IssueMoney(ctx, client.IssueRequest{ID: otherIDs[0], Creditor: "member-001", CreditAccount: "usd", Amount: "5", Currency: "USD"}, client.Options{})
			_, redeemErr := node.Client.RedeemMoney(ctx, client.RedeemRequest{ID: otherIDs[1], DebitAccount: "usd", Amount: "5", Currency: "USD"}, client.Options{})
			_, openErr := node.Client.OpenAccount(ctx, client.OpenAccountRequest{ID: otherIDs[2], Account: "new", Currency: "USD"}, client.Options{})
			_, policyErr := node.Client.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: otherIDs[3], Account: "usd", Incoming: "closed"}, client.Options{})
			_, cancelErr := node.Client.CancelOperation(ctx, client.CancellationRequest{ID: otherIDs[4]}, client.Options{})
			require.NoError(t, errors.Join(issueErr, redeemErr, openErr, policyErr, cancelErr))
			isDelayed := map[string]bool{transfer.ID: true}
			for len(isDelayed) <= len(otherIDs) {
				for _, batch := range ledger.DelayBatches(1) {
					for _, operation := range batch.Operations {
						isDelayed[operation.ID.String()] = true
					}
				}
			}
			if scenario != "the first request" {
				ledger.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0))
			}
			if scenario == "a repeat after the expiry" {
				ledger.AdvanceTime(time.Hour)
				ledger.CommitOperations()
			}
			keyFile := filepath.Join(t.TempDir(), "administration.key")
			require.NoError(t, config.WriteKey(keyFile, config.PurposeAdministration, protocoltest.GetSeed(0, "administration")))
			t.Setenv("LINDQVIST_API_TOKEN", node.Token)
			var output bytes.Buffer
			command := NewCommand()
			command.SetOut(&output)
			command.SetArgs([]string{"revoke-payment-key", "--api-url", node.URL, "--key", keyFile})
			result := make(chan error, 1)
			go func() { result <- command.ExecuteContext(ctx) }()
			if scenario == "the first request" { // The node must not send the transfer again before the revocation.
				isRevocation := func(batch *protocol.Batch) bool { return batch.Operations[0].Kind == protocol.KindGovernance }
				var batches []*protocol.Batch
				for !slices.ContainsFunc(batches, isRevocation) {
					batches = ledger.DelayBatches(1)
				}
				ledger.CommitDelayedBatches(batches[slices.IndexFunc(batches, isRevocation):][:1])
			}
			ledger.FinalizeUntil("the command", func() bool { return len(result) > 0 })
			require.NoError(t, <-result)
			require.Contains(t, output.String(), "Pending operations that now have an outcome: 6.")
			for _, id := range append(otherIDs, transfer.ID) {
				actual, err := node.Client.GetTransfer(ctx, node.Member, id, client.Options{})
				require.NoError(t, err)
				require.Equal(t, []string{"rejected", "DS02"}, []string{string(actual.Status), actual.Reason})
			}
		})
	}
}
