package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDecisionOnAnUncommittedReservationIsTentative(t *testing.T) {
	for kind, expectedReason := range map[protocol.OperationKind]string{protocol.KindAcceptance: "", protocol.KindRefusal: "NARR"} {
		t.Run(kind.String(), func(t *testing.T) {
			ledger := apitest.NewLedger(t, 2)
			policy := ledger.CommitOperations(protocoltest.NewPolicy(1, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 3600}))[0]
			transfer := protocoltest.NewTransfer(2, 0, 1, 100, ledger.GetTime().UnixMilli()+600_000)
			ledger.ExecuteOperations(transfer)
			decision := protocoltest.NewLinked(3, kind, protocol.NewOriginal(&ledger.SignBatch(transfer).Operations[0], policy.Position+1), nil)
			ledger.ExecuteOperations(decision)
			for _, node := range ledger.Nodes {
				actual, err := node.Client.GetTransfer(t.Context(), "member-001", decision.ID.String(), client.Options{})
				require.NoError(t, err)
				require.Equal(t, client.StatusTentative, actual.Status)
				require.Equal(t, expectedReason, actual.Reason)
			}
		})
	}
}

func TestTentativeDecisionOmitsTheMemoOfAnotherEntryAtItsPosition(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	debtor, creditor := ledger.Nodes[0], ledger.Nodes[1]
	policy := ledger.CommitOperations(protocoltest.NewPolicy(1, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 3600}))[0]
	readEvent := openEvents(t, creditor, client.EventQuery{IncludeTentative: true})
	require.Equal(t, policy.Operation.ID.String(), readEvent().ID)
	transfer := protocoltest.NewTransfer(2, 0, 1, 100, ledger.GetTime().UnixMilli()+600_000)
	ledger.ExecuteOperations(transfer)
	original := protocol.NewOriginal(&ledger.SignBatch(transfer).Operations[0], policy.Position+1)
	decision := protocoltest.NewLinked(3, protocol.KindRefusal, original, nil)
	ledger.ExecuteOperations(decision)
	require.Equal(t, transfer.ID.String(), readEvent().ID)
	require.Equal(t, decision.ID.String(), readEvent().ID)

	other := newTransfer("1")
	other.Memo = "another transfer's memo"
	must(debtor.Client.SubmitTransfer(t.Context(), other, client.Options{}))
	ledger.CommitOtherBranch(1)

	reversal := readEvent()
	require.Equal(t, client.EventReversal, reversal.Event)
	require.Equal(t, decision.ID.String(), reversal.ID)
	require.Empty(t, reversal.Memo)
	require.Equal(t, original.Position, *must(debtor.Client.GetTransfer(t.Context(), debtor.Member, other.ID, client.Options{})).Position)
}
