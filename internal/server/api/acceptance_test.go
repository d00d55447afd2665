package api_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// remittances is a ledger on which member-001 requires acceptance of the transfers of member-000.
type remittances struct {
	*apitest.Ledger
	t                       *testing.T
	debtor, creditor, other *client.Client
}

const remitter = "member-000"

var untilTerminal = client.Options{Wait: true}

func newRemittances(t *testing.T) remittances {
	r := newPlainRemittances(t)
	r.StartFinalizing()
	r.setPolicy(client.IncomingRequireAcceptance)
	return r
}

func (r remittances) checkError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// expectState returns a function that requires the status and reason of a call's result.
func (r remittances) expectState(status client.Status, reason string) func(client.Operation, error) client.Operation {
	return func(actual client.Operation, err error) client.Operation {
		r.t.Helper()
		if err != nil || actual.Status != status || actual.Reason != reason {
			r.t.Fatalf("operation %+v with error %v, expected status %s and reason %q", actual, err, status, reason)
		}
		for _, node := range r.Nodes { // The nodes commit one after another.
			_, err := node.Client.GetTransfer(r.t.Context(), actual.Debtor, actual.ID, client.Options{Wait: true, SkipDecisions: true})
			r.checkError(err)
		}
		return actual
	}
}

func (r remittances) expectProblem(code, field string) func(client.Operation, error) {
	return func(_ client.Operation, err error) {
		r.t.Helper()
		if problem, _ := errors.AsType[*client.Problem](err); problem == nil || problem.Code != code || problem.Field != field {
			r.t.Errorf("error %v, expected the problem %s with field %q", err, code, field)
		}
	}
}

func (r remittances) setPolicy(incoming string) {
	r.expectState(client.StatusFinal, "")(r.creditor.SetAccountPolicy(r.t.Context(), client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: incoming}, untilTerminal))
}

func newRemittance() client.TransferRequest {
	return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "100", Currency: "USD", Memo: "for customer 17"}
}

func (r remittances) reserveTransfer() client.TransferRequest {
	transfer := newRemittance()
	r.expectState(client.StatusReserved, "")(r.debtor.SubmitTransfer(r.t.Context(), transfer, client.Options{Wait: true, SkipDecisions: true}))
	return transfer
}

func (r remittances) acceptTransfer(id string) (client.Operation, error) {
	return r.creditor.AcceptTransfer(r.t.Context(), client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: id}, untilTerminal)
}

func (r remittances) refuseTransfer(id, reason string) (client.Operation, error) {
	return r.creditor.RefuseTransfer(r.t.Context(), client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: id, Reason: reason}, untilTerminal)
}

func newReturn(id, amount string) client.ReturnRequest {
	return client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: id, Amount: amount, Reason: "FOCR", Memo: "less charges"}
}

func (r remittances) assertBalance(member, balance, reservedAmount string) {
	r.t.Helper()
	actual, err := r.other.GetAccount(r.t.Context(), member, "usd")
	if err != nil || actual.Balance != balance || actual.ReservedAmount != reservedAmount {
		r.t.Fatalf("account %+v with error %v, expected balance %s and reserved amount %s", actual, err, balance, reservedAmount)
	}
}

// assertDecision requires one result from each node's look-up and receipt, and from a repeat of the request.
func (r remittances) assertDecision(transfer client.TransferRequest, status client.Status, reason string) {
	r.t.Helper()
	ctx := r.t.Context()
	expected := r.expectState(status, reason)(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	genesis, err := r.other.GetGenesis(ctx)
	r.checkError(err)
	for _, node := range r.Nodes {
		actual := r.expectState(status, reason)(node.Client.GetTransfer(ctx, remitter, transfer.ID, client.Options{}))
		document, err := node.Client.GetReceipt(ctx, remitter, transfer.ID, client.Options{})
		r.checkError(err)
		proven, err := receipt.Verify(genesis, document)
		r.checkError(err)
		if *actual.DecisionPosition != *expected.DecisionPosition || *proven.DecisionPosition != *expected.DecisionPosition ||
			proven.Position != *expected.Position || proven.Status != string(status) || proven.Reason != reason {
			r.t.Errorf("%s has the look-up %+v and the receipt %+v, expected %+v", node.Member, actual, proven, expected)
		}
	}
}

func (r remittances) assertEvents(node *client.Client, query client.EventQuery, expected ...string) {
	r.t.Helper()
	var actual []string
	for event, err := range node.StreamEvents(r.t.Context(), query) {
		r.checkError(err)
		actual = append(actual, fmt.Sprintf("%s %s %s [%s]", event.Event, event.Type, event.Status, event.Memo))
		if len(actual) == len(expected) {
			break
		}
	}
	if !slices.Equal(actual, expected) {
		r.t.Errorf("events %q, expected %q", actual, expected)
	}
}

func (r remittances) assertAuditPasses() {
	path := filepath.Join(r.t.TempDir(), "export")
	exporter, err := audit.OpenExporter(r.t.Context(), r.other, path)
	r.checkError(err)
	r.checkError(errors.Join(exporter.Run(r.t.Context(), func(int) {}), exporter.Close()))
	export, readErr := os.ReadFile(path)
	genesisJSON, fetchErr := r.other.GetGenesis(r.t.Context())
	genesis, err := protocol.ParseGenesis(genesisJSON)
	r.checkError(errors.Join(readErr, fetchErr, err))
	balances := bytes.NewReader(protocoltest.NewFixture(4, 4, 4).Balances)
	_, err = audit.Verify(r.t.Context(), genesis, balances, io.NewSectionReader(bytes.NewReader(export), 0, int64(len(export))), func(int) {})
	r.checkError(err)
}

func TestReservedTransferGetsExactlyOneDecision(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	accepted, refused, ignored := r.reserveTransfer(), r.reserveTransfer(), r.reserveTransfer()
	r.assertBalance(remitter, "999700.00", "300.00")
	r.assertBalance("member-001", "1000000.00", "0.00")
	page, err := r.creditor.ListReservations(ctx, "2")
	if err != nil || len(page.Reservations) != 2 || page.Reservations[0].ID != refused.ID || page.Reservations[0].Memo != refused.Memo ||
		page.Reservations[0].DecisionDeadline.Sub(page.Reservations[0].Time) != 10*time.Minute {
		t.Errorf("page %+v with error %v, expected the last two transfers with memos and deadlines", page, err)
	}
	r.assertAuditPasses()

	r.expectState(client.StatusFinal, "")(r.acceptTransfer(accepted.ID))
	r.expectState(client.StatusFinal, "RR04")(r.refuseTransfer(refused.ID, "RR04"))
	// The next block is 11 minutes later, so its operation needs a late expiry.
	r.AdvanceTime(11 * time.Minute)
	r.expectState(client.StatusRejected, "NOOR")(r.creditor.AcceptTransfer(ctx, client.AcceptanceRequest{
		ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: ignored.ID, ExpiresAt: time.Now().Add(30 * time.Minute),
	}, untilTerminal))
	r.expectState(client.StatusRejected, "NOOR")(r.refuseTransfer(accepted.ID, "RR04"))
	r.expectState(client.StatusRejected, "NOOR")(r.acceptTransfer(accepted.ID))
	r.expectState(client.StatusRejected, "NOOR")(r.acceptTransfer(refused.ID))

	r.assertDecision(accepted, client.StatusFinal, "")
	r.assertDecision(refused, client.StatusRejected, "RR04")
	r.assertDecision(ignored, client.StatusRejected, "AB05")
	r.assertBalance(remitter, "999900.00", "0.00")
	r.assertBalance("member-001", "1000100.00", "0.00")
	r.assertEvents(r.creditor, client.EventQuery{Cursor: "3"}, "reservation transfer reserved [for customer 17]",
		"credit acceptance final [for customer 17]", "applied refusal final [for customer 17]", "applied timeout final [for customer 17]")
	r.assertEvents(r.debtor, client.EventQuery{Cursor: "3"}, "debit transfer reserved [for customer 17]",
		"applied acceptance final [for customer 17]", "credit refusal final [for customer 17]", "credit timeout final [for customer 17]")
	r.assertAuditPasses()

	statement, err := r.debtor.ReadStatement(ctx, client.StatementQuery{Member: remitter, Account: "usd"})
	r.checkError(err)
	var lines []string
	for _, entry := range statement.Entries[2:] {
		lines = append(lines, fmt.Sprint(entry.Type, " ", entry.Balance, " ", entry.Counterparty, " ", entry.OriginalID))
	}
	if expected := []string{"transfer 999700.00 member-001 ", "refusal 999800.00 member-001 " + refused.ID, "timeout 999900.00 member-001 " + ignored.ID}; !slices.Equal(lines, expected) {
		t.Errorf("statement lines %q, expected %q", lines, expected)
	}
}

func TestReceiptCannotBorrowAnotherTransfersAcceptance(t *testing.T) {
	t.Parallel()
	r := newRemittances(t)
	accepted, open := r.reserveTransfer(), r.reserveTransfer()
	r.expectState(client.StatusFinal, "")(r.acceptTransfer(accepted.ID))
	fetchReceipt := func(id string) (fields map[string]any) {
		document, err := r.other.GetReceipt(t.Context(), remitter, id, client.Options{})
		r.checkError(errors.Join(err, json.Unmarshal(document, &fields)))
		return fields
	}
	source, altered := fetchReceipt(accepted.ID), fetchReceipt(open.ID)
	for _, name := range []string{"status", "decision_position", "decision_time"} {
		altered[name] = source[name]
	}
	altered["proof"].(map[string]any)["decision"] = source["proof"].(map[string]any)["decision"]
	genesis, fetchErr := r.other.GetGenesis(t.Context())
	document, err := json.Marshal(altered)
	r.checkError(errors.Join(fetchErr, err))
	if _, err := receipt.Verify(genesis, document); err == nil || !strings.Contains(err.Error(), "is no decision of") {
		t.Errorf("error %v, expected that the decision belongs to another transfer", err)
	}
}

func TestTransferWithAnUnreadableMemoCanOnlyBeRefused(t *testing.T) {
	t.Parallel()
	r := newRemittances(t)
	genesisJSON, fetchErr := r.debtor.GetGenesis(t.Context())
	genesis, err := protocol.ParseGenesis(genesisJSON)
	r.checkError(errors.Join(fetchErr, err))
	genesisHash, transfer := genesis.ComputeHash(), protocoltest.NewTransfer(1, 0, 1, 5, time.Now().Add(10*time.Minute).UnixMilli())
	transfer.Memo, err = memo.NewSealer(genesisHash).Seal(&transfer, protocoltest.NewMember(0).Keys.Memo, protocoltest.NewMember(99).Keys.Memo, []byte("for customer 17"))
	r.checkError(err)
	batch, err := protocol.SignBatch(genesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{Block: genesisHash}, []protocol.Operation{transfer})
	r.checkError(err)
	results, err := r.debtor.SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{Wait: true, SkipDecisions: true})
	r.expectState(client.StatusReserved, "")(*results[0].Operation, err)
	r.expectProblem(client.CodeInvalidField, "original_id")(r.acceptTransfer(transfer.ID.String()))
	r.expectState(client.StatusFinal, "FF01")(r.refuseTransfer(transfer.ID.String(), "FF01"))
}

func TestWaitForFinalLastsUntilTheDecision(t *testing.T) {
	t.Parallel()
	r, transfer := newRemittances(t), newRemittance()
	results := make(chan []client.Result)
	go func() {
		actual, _ := r.debtor.SubmitTransfers(t.Context(), []client.TransferRequest{transfer}, untilTerminal)
		results <- actual
	}()
	r.WaitUntilStatus(r.Nodes[0], transfer.ID, client.StatusReserved)
	acceptance := r.expectState(client.StatusFinal, "")(r.acceptTransfer(transfer.ID))
	if actual := (<-results)[0].Operation; actual == nil || actual.Status != client.StatusFinal || *actual.DecisionPosition != *acceptance.Position {
		t.Errorf("transfer %+v, expected final with decision position %d", actual, *acceptance.Position)
	}
}

func TestFailoverNodeProvesDecisions(t *testing.T) {
	t.Parallel()
	r := newRemittances(t)
	transfer := r.reserveTransfer()
	r.expectState(client.StatusFinal, "")(r.acceptTransfer(transfer.ID))
	failover := r.newFailoverClient()
	r.expectState(client.StatusFinal, "")(failover.GetTransfer(t.Context(), remitter, transfer.ID, client.Options{}))
	r.assertEvents(failover, client.EventQuery{Member: remitter}, "debit transfer reserved []", "applied acceptance final []")
}

func TestReturnsCannotExceedTheOriginal(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	accepted, refused, automatic := r.reserveTransfer(), r.reserveTransfer(), newRemittance()
	r.expectProblem(client.CodeNotFinal, "original_id")(r.creditor.ReturnTransfer(ctx, newReturn(accepted.ID, "1"), untilTerminal))
	r.expectState(client.StatusFinal, "")(r.acceptTransfer(accepted.ID))
	r.expectState(client.StatusFinal, "AC04")(r.refuseTransfer(refused.ID, "AC04"))
	r.expectProblem(client.CodeNotFinal, "original_id")(r.creditor.ReturnTransfer(ctx, newReturn(refused.ID, "1"), untilTerminal))
	r.setPolicy(client.IncomingClosed)
	r.expectState(client.StatusRejected, "AC04")(r.debtor.SubmitTransfer(ctx, newRemittance(), untilTerminal))
	r.setPolicy(client.IncomingAutomatic)
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(ctx, automatic, untilTerminal))

	for _, id := range []string{accepted.ID, automatic.ID} {
		recall := r.expectState(client.StatusFinal, "DUPL")(r.debtor.RecallTransfer(ctx, client.RecallRequest{ID: uuid.NewString(), OriginalID: id, Reason: "DUPL"}, untilTerminal))
		if actual := r.expectState(client.StatusFinal, "CUST")(r.refuseTransfer(recall.ID, "CUST")); actual.Type != "recall_refusal" || actual.OriginalID != id {
			t.Errorf("operation %+v, expected a recall_refusal for %s", actual, id)
		}
		partial := newReturn(id, "60")
		for range 2 { // The repeat has another proof.
			r.expectState(client.StatusFinal, "FOCR")(r.creditor.ReturnTransfer(ctx, partial, untilTerminal))
		}
		r.expectState(client.StatusRejected, "AM09")(r.creditor.ReturnTransfer(ctx, newReturn(id, "40.01"), untilTerminal))
		r.expectState(client.StatusFinal, "FOCR")(r.creditor.ReturnTransfer(ctx, newReturn(id, "40"), untilTerminal))
		if actual := r.expectState(client.StatusFinal, "")(r.other.GetTransfer(ctx, remitter, id, client.Options{})); actual.ReturnedAmount != "100.00" {
			t.Errorf("returned amount %q, expected 100.00", actual.ReturnedAmount)
		}
	}
	r.assertBalance(remitter, "1000000.00", "0.00")
	r.assertAuditPasses()
}

func TestSignerAcceptsAndReturns(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	transfer, seed := r.reserveTransfer(), protocoltest.GetSeed(1, "payment")
	network, err := r.creditor.GetNetwork(ctx)
	r.checkError(err)
	signer, err := client.NewSigner(network, "member-001", ed25519.NewKeyFromSeed(seed[:]))
	r.checkError(err)
	fetchProof := func() client.OriginalProof {
		proof, err := r.creditor.GetOriginalProof(ctx, remitter, transfer.ID)
		r.checkError(err)
		return proof
	}
	submitBatch := func(batch client.SignedBatch, err error) (client.Operation, error) {
		r.checkError(err)
		results, err := r.creditor.SubmitBatch(ctx, batch, untilTerminal)
		r.checkError(err)
		return *results[0].Operation, nil
	}
	r.expectState(client.StatusRejected, "NOOR")(submitBatch(signer.SignReturn(newReturn(transfer.ID, "1"), fetchProof())))
	r.expectState(client.StatusFinal, "")(submitBatch(signer.SignAcceptance(client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfer.ID}, fetchProof())))
	if actual := r.expectState(client.StatusFinal, "FOCR")(submitBatch(signer.SignReturn(newReturn(transfer.ID, "1"), fetchProof()))); actual.Memo != "less charges" {
		t.Errorf("memo %q, expected that of the return", actual.Memo)
	}
	if _, err := signer.SignReturn(newReturn(uuid.NewString(), "1"), fetchProof()); err == nil {
		t.Error("the signer used the proof of another transfer")
	}
}

func TestInvalidLinkedRequestsNameTheField(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	transfer := r.reserveTransfer()
	r.expectProblem(client.CodeInvalidField, "reason")(r.refuseTransfer(transfer.ID, "closed"))
	r.expectProblem(client.CodeInvalidField, "original_id")(r.acceptTransfer("17"))
	r.expectProblem(client.CodeNotFound, "")(r.creditor.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: uuid.NewString()}, client.Options{}))
	r.expectProblem(client.CodeInvalidField, "original_id")(r.debtor.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfer.ID}, untilTerminal))
	policy := client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "manual"}
	r.expectProblem(client.CodeInvalidField, "incoming")(r.creditor.SetAccountPolicy(ctx, policy, untilTerminal))
	policy.Incoming = client.IncomingRequireAcceptance
	for _, seconds := range []int64{0, 12*3600 + 1} {
		policy.TimeoutSeconds = &seconds
		r.expectProblem(client.CodeInvalidField, "timeout_seconds")(r.creditor.SetAccountPolicy(ctx, policy, untilTerminal))
	}
}
