package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// admitMemberWithBIC admits the member with index, by the votes of the four founders.
func admitMemberWithBIC(ledger *apitest.Ledger, index protocol.MemberIndex, bic string) {
	member := protocoltest.NewMember(index)
	member.BIC, member.IsProducer, member.IsSigner = bic, false, false
	for voter := range protocol.MemberIndex(4) {
		ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Admit: []protocol.Member{member}}}.BuildOperation(voter, uuid.New(), 0))
	}
}

func newTransferTo(creditor string) client.TransferRequest {
	transfer := newTransfer("10")
	transfer.Creditor, transfer.Memo = creditor, "Invoice"
	return transfer
}

// finalizeRequest calls submit until its operation is terminal, and returns that state.
func finalizeRequest(t *testing.T, ledger *apitest.Ledger, submit func() (client.Operation, error)) (operation client.Operation) {
	ledger.FinalizeBatchesUntil("the operation is terminal", func() bool {
		var err error
		operation, err = submit()
		require.NoError(t, err)
		return operation.Status.IsTerminal()
	})
	return operation
}

func newAdmissionLedger(t *testing.T) *apitest.Ledger {
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.AdvanceTime(10 * time.Minute) // The checkpoint stays current on a slow machine.
	ledger.CommitOperations()
	return ledger
}

func TestRepeatKeepsItsCreditorAfterTheAdmissionOfABranch(t *testing.T) {
	t.Parallel()
	ledger := newAdmissionLedger(t)
	debtor := ledger.Nodes[0].Client
	finalizeTransfer := func(transfer client.TransferRequest) client.Operation {
		return finalizeRequest(t, ledger, func() (client.Operation, error) {
			return debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
		})
	}
	transfers := []client.TransferRequest{newTransferTo(apitest.CreditorBIC + "NYC"), newTransferTo(apitest.CreditorBIC + "BOS")}
	paid := []client.Operation{finalizeTransfer(transfers[0]), finalizeTransfer(transfers[1])}
	admitMemberWithBIC(ledger, 4, apitest.CreditorBIC+"NYC")

	for index, result := range must(debtor.SubmitTransfers(t.Context(), transfers, client.Options{})) {
		require.Nil(t, result.Error)
		for _, repeat := range []client.Operation{*result.Operation, finalizeTransfer(transfers[index])} {
			require.Equal(t, []any{client.StatusFinal, "member-001", paid[index].Position}, []any{repeat.Status, repeat.Creditor, repeat.Position})
		}
		transfers[index].Amount = "11"
		requireProblem(t, getError(debtor.SubmitTransfer(t.Context(), transfers[index], client.Options{})), http.StatusConflict, client.CodeIDConflict)
	}

	// A new transfer has today's meaning of the BIC.
	require.Equal(t, "member-004", finalizeTransfer(newTransferTo(apitest.CreditorBIC+"NYC")).Creditor)
	requireProblem(t, getError(debtor.SubmitTransfer(t.Context(), newTransferTo(apitest.CreditorBIC+"BOS"), client.Options{})), http.StatusUnprocessableEntity, client.CodeInvalidField)
	later := newTransferTo(apitest.CreditorBIC)
	finalizeTransfer(later)
	later.Creditor += "NYC"
	requireProblem(t, getError(debtor.SubmitTransfer(t.Context(), later, client.Options{})), http.StatusConflict, client.CodeIDConflict)
}

func TestRepeatedReturnKeepsItsOriginalAfterTheAdmissionOfABranch(t *testing.T) {
	t.Parallel()
	ledger, transfer := newAdmissionLedger(t), newTransfer("10")
	finalizeRequest(t, ledger, func() (client.Operation, error) {
		return ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{})
	})
	request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: apitest.DebtorBIC + "GOT", OriginalID: transfer.ID, Amount: "1", Reason: "AC04"}
	submitReturn := func() (client.Operation, error) {
		return ledger.Nodes[1].Client.ReturnTransfer(t.Context(), request, client.Options{})
	}
	paid := finalizeRequest(t, ledger, submitReturn)
	require.Equal(t, client.StatusFinal, paid.Status)
	admitMemberWithBIC(ledger, 4, apitest.DebtorBIC+"GOT")
	require.Equal(t, paid.Position, finalizeRequest(t, ledger, submitReturn).Position)
}

func TestRepeatKeepsItsCreditorAfterATakeoverOfItsBIC(t *testing.T) {
	t.Parallel()
	ledger, transfer := newAdmissionLedger(t), newTransferTo(apitest.CreditorBIC)
	submitTransfer := func() (client.Operation, error) {
		return ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{})
	}
	paid := finalizeRequest(t, ledger, submitTransfer)
	admitMemberWithBIC(ledger, 4, "OTHRDEFF")
	removal := &governance.Change{Remove: []string{"member-001"}, Roles: []governance.Roles{{Member: "member-004", IsProducer: true, IsSigner: true}}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for _, voter := range []protocol.MemberIndex{4, 0, 2, 3} {
			ledger.CommitOperations(governance.Action{Type: actionType, Change: removal}.BuildOperation(voter, uuid.New(), 0))
		}
	}
	successor := protocoltest.NewMember(5)
	successor.BIC, successor.IsProducer, successor.IsSigner = apitest.CreditorBIC, false, false
	for _, voter := range []protocol.MemberIndex{4, 0, 2, 3} {
		ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Admit: []protocol.Member{successor}}}.BuildOperation(voter, uuid.New(), 0))
	}
	require.Len(t, must(ledger.Nodes[0].Client.GetNetwork(t.Context())).Members, 6)
	require.Equal(t, paid.Position, finalizeRequest(t, ledger, submitTransfer).Position)
}

func TestRepeatOfATransferThatWasPendingAtTheAdmissionStillConflicts(t *testing.T) {
	t.Parallel()
	ledger, transfer := newAdmissionLedger(t), newTransferTo(apitest.CreditorBIC+"NYC")
	debtor := ledger.Nodes[0].Client
	must(debtor.SubmitTransfer(t.Context(), transfer, client.Options{}))
	admitMemberWithBIC(ledger, 4, transfer.Creditor)
	paid := finalizeRequest(t, ledger, func() (client.Operation, error) {
		return debtor.GetTransfer(t.Context(), "member-000", transfer.ID, client.Options{})
	})
	require.Equal(t, client.StatusFinal, paid.Status)
	_, err := debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
	testtier.RequireKnownIssue(t, "repeat-across-admission-conflicts", client.HasCode(err, client.CodeIDConflict))
}

func TestPendingIDOfTheHeadOfficeConflictsWithARequestForTheBranch(t *testing.T) {
	t.Parallel()
	ledger, transfer := newAdmissionLedger(t), newTransferTo(apitest.CreditorBIC)
	admitMemberWithBIC(ledger, 4, apitest.CreditorBIC+"NYC")
	must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	transfer.Creditor += "NYC"
	requireProblem(t, getError(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{})), http.StatusConflict, client.CodeIDConflict)
}

func TestRepeatedRefusalOfARecallKeepsItsOriginalAfterTheAdmissionOfABranch(t *testing.T) {
	t.Parallel()
	ledger, transfer := newAdmissionLedger(t), newTransfer("10")
	debtor, recall := ledger.Nodes[0].Client, client.RecallRequest{ID: uuid.NewString(), OriginalID: transfer.ID, Reason: "DUPL"}
	finalizeRequest(t, ledger, func() (client.Operation, error) {
		return debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
	})
	finalizeRequest(t, ledger, func() (client.Operation, error) { return debtor.RecallTransfer(t.Context(), recall, client.Options{}) })
	request := client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: apitest.DebtorBIC + "GOT", OriginalID: recall.ID, Reason: "CUST"}
	submitRefusal := func() (client.Operation, error) {
		return ledger.Nodes[1].Client.RefuseTransfer(t.Context(), request, client.Options{})
	}
	refusal := finalizeRequest(t, ledger, submitRefusal)
	require.Equal(t, client.StatusFinal, refusal.Status)
	admitMemberWithBIC(ledger, 4, request.OriginalDebtor)
	require.Equal(t, refusal.Position, finalizeRequest(t, ledger, submitRefusal).Position)
}

func TestDuplicateCheckCoversTheCreditorFromBeforeTheAdmissionOfABranch(t *testing.T) {
	t.Parallel()
	const branchBIC = apitest.CreditorBIC + "NYC"
	ledger := newAdmissionLedger(t)
	debtor := ledger.Nodes[0].Client
	newCheckedTransfer := func(creditor, amount string) client.TransferRequest {
		transfer := newTransferTo(creditor)
		transfer.Amount, transfer.DuplicateCheck = amount, &client.DuplicateCheck{Origin: transfer.ID}
		return transfer
	}
	finalizeTransfer := func(transfer client.TransferRequest) client.Operation {
		return finalizeRequest(t, ledger, func() (client.Operation, error) {
			return debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
		})
	}
	transfer := newCheckedTransfer(branchBIC, "10")
	paid := finalizeTransfer(transfer)
	admitMemberWithBIC(ledger, 4, branchBIC)
	require.Equal(t, paid.Position, finalizeTransfer(transfer).Position)
	requireProblem(t, getError(debtor.SubmitTransfer(t.Context(), newCheckedTransfer(branchBIC, "10"), client.Options{})), http.StatusConflict, client.CodeEqualPayment)
	require.Len(t, must(debtor.FindEqualPayments(t.Context(), []client.TransferRequest{newCheckedTransfer(branchBIC, "10")})), 1)

	// After the admission, the head office and the branch are different creditors.
	require.Equal(t, client.StatusFinal, finalizeTransfer(newCheckedTransfer(apitest.CreditorBIC, "3")).Status)
	require.Equal(t, "member-004", finalizeTransfer(newCheckedTransfer(branchBIC, "3")).Creditor)
}

func TestLaterPaymentToTheHeadOfficeStillHidesTheOneFromBeforeTheAdmission(t *testing.T) {
	t.Parallel()
	const branchBIC = apitest.CreditorBIC + "NYC"
	ledger := newAdmissionLedger(t)
	debtor := ledger.Nodes[0].Client
	payCreditor := func(creditor string, check client.DuplicateCheck) {
		transfer := newTransferTo(creditor)
		transfer.DuplicateCheck = &check
		paid := finalizeRequest(t, ledger, func() (client.Operation, error) {
			return debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
		})
		require.Equal(t, client.StatusFinal, paid.Status)
	}
	payCreditor(branchBIC, client.DuplicateCheck{Origin: "first export"})
	admitMemberWithBIC(ledger, 4, branchBIC)
	payCreditor(apitest.CreditorBIC, client.DuplicateCheck{Origin: "fee", AllowsEqualPayments: true})
	repeat := newTransferTo(branchBIC)
	repeat.DuplicateCheck = &client.DuplicateCheck{Origin: "second export"}
	payments := must(debtor.FindEqualPayments(t.Context(), []client.TransferRequest{repeat}))
	testtier.RequireKnownIssue(t, "later-payment-hides-former-creditor", len(payments) == 0)
}
