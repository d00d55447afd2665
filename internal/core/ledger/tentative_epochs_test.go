package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Tentative execution passes the ends of epochs that the network does not know yet.
func TestAttemptProofHasOneOutcomeWhicheverEpochsAreFinal(t *testing.T) {
	first, second, unlisted := protocoltest.GetSigner(1, "first"), protocoltest.GetSigner(1, "second"), protocoltest.GetSigner(1, "unlisted")
	var expected protocol.Checkpoint
	for finalEpochCount := 4; finalEpochCount >= 0; finalEpochCount-- {
		chain := newVersion3Chain(t)
		genesis, parent := getHeadReference(chain), chain.State.GetHead().Checkpoint
		executeBlock := func(batches ...*protocol.Batch) *ledger.Diff {
			diff, err := chain.Executor.Execute(parent.Block, []*protocol.Block{chain.BuildBlock(parent.Block, parent.Slot+1, batches...)})
			require.NoError(t, err)
			parent = diff.Checkpoint
			return diff
		}
		var markers []*protocol.Batch
		for index, signer := range []protocol.Signer{protocoltest.GetSigner(1, "payment"), first, second, unlisted} {
			markers = append(markers, signProvenMarkers(t, chain, chain.SignBatchWith(signer, genesis, newExpiredTransfer(uint64(index))), 0))
		}
		buildUpdate := func(signer protocol.Signer) governance.Action {
			update := governance.Update{PaymentKey: signer.GetPublicKey()}
			update.AddProofs(chain.Network.GenesisHash, "member-001", signer)
			return governance.Action{Type: governance.ActionUpdate, Update: &update}
		}
		revocation := governance.Action{Type: governance.ActionRevokePaymentKey}
		for index, action := range []governance.Action{buildUpdate(first), revocation, buildUpdate(second), revocation} {
			diff := executeBlock(chain.SignBatchWith(protocoltest.GetSigner(1, "administration"), genesis, action.BuildOperation(1, newID(uint64(50+index)), 0)))
			require.True(t, diff.Checkpoint.EndsEpoch())
			if index < finalEpochCount {
				chain.State.Commit(chain.Executor.Finalize(diff.Checkpoint.Block))
				chain.Executor.MarkCommitted(diff.Height)
			}
		}
		require.EqualValues(t, finalEpochCount, chain.Network.GetCurrentEpoch().Number)
		diff := executeBlock(markers...)
		require.Equal(t, []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeUnauthorized},
			diff.Outcomes, "with %d final epochs", finalEpochCount)
		if finalEpochCount == 4 {
			expected = diff.Checkpoint
		}
		require.Equal(t, expected, diff.Checkpoint)
	}
}
