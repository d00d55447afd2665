package api_test

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func newTransfers(count int, memo string) []client.TransferRequest {
	transfers := make([]client.TransferRequest, count)
	for index := range transfers {
		transfers[index] = newTransfer("1")
		transfers[index].Memo = memo
	}
	return transfers
}

func TestLedgerPagesReproduceTheLogRoot(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0].Client
	must(node.SubmitTransfers(t.Context(), append(newTransfers(2500, "memo"), newTransfer("99999999")), wait))
	tree := testonly.New(rfc6962.DefaultHasher)
	for {
		page := must(node.ReadLedger(t.Context(), client.LedgerQuery{From: tree.Size(), Limit: 2100, IncludeEncoding: true}))
		for _, entry := range page.Entries {
			hash := sha256.Sum256(entry.Encoded)
			assertEqual(t, "operation hash", hex.EncodeToString(hash[:]), entry.OperationHash)
			tree.AppendData(must(hex.DecodeString(fmt.Sprintf("%016x%s%02x%016x", *entry.Position, entry.OperationHash, entry.Outcome, entry.LeafSlot))))
		}
		if len(page.Entries) == 0 {
			assertEqual(t, "ledger size", 2501, tree.Size())
			assertEqual(t, "log root", hex.EncodeToString(tree.Hash()), page.Checkpoint.LogRoot)
			return
		}
	}
}

func TestReceiptsAndConsistencyProofVerify(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0].Client
	genesis := must(node.GetGenesis(t.Context()))
	var checkpoints []receipt.Checkpoint
	for _, expectedMemo := range []string{"secret", ""} {
		transfers := newTransfers(21, "secret")
		must(node.SubmitTransfers(t.Context(), transfers, client.Options{}))
		document := must(node.GetReceipt(t.Context(), "member-000", transfers[20].ID, client.Options{Wait: true, OmitMemos: expectedMemo == ""}))
		verified := must(receipt.Verify(genesis, document))
		assertEqual(t, "receipt", transfers[20].ID+expectedMemo, verified.ID+verified.Memo)
		checkpoints = append(checkpoints, verified.Checkpoint)
	}
	proof := must(node.GetConsistencyProof(t.Context(), checkpoints[0].LedgerSize, checkpoints[1].LedgerSize))
	assertEqual(t, "consistency error", nil, receipt.VerifyConsistency(checkpoints[0], checkpoints[1], proof.Hashes))
	_, err := node.GetConsistencyProof(t.Context(), 1, 43)
	assertCode(t, client.CodeNotFinal, err)
}

func TestStatementPagesReconcile(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	debtor, creditor := ledger.Nodes[0].Client, ledger.Nodes[1]
	must(debtor.SubmitTransfers(t.Context(), append(newTransfers(5, " =1+1"), newTransfer("99999999")), wait))
	last := must(debtor.SubmitTransfer(t.Context(), newTransfer("0.25"), wait))
	must(creditor.Client.GetTransfer(t.Context(), "member-000", last.ID, wait))
	summarize := func(query client.StatementQuery) (summary string) {
		query.Member, query.Account = "member-001", "usd"
		for page, err := range creditor.Client.IterateStatement(t.Context(), query) {
			summary += fmt.Sprintf("[%s %d %s]", must(page, err).OpeningBalance, len(page.Entries), page.ClosingBalance)
		}
		return summary
	}
	assertEqual(t, "pages", "[1000000.00 4 1000004.00][1000004.00 2 1000005.25]", summarize(client.StatementQuery{Limit: 4}))
	assertEqual(t, "from is inclusive", "[1000005.00 1 1000005.25]", summarize(client.StatementQuery{From: last.Time}))
	assertEqual(t, "to is exclusive", "[1000000.00 5 1000005.00]", summarize(client.StatementQuery{To: last.Time}))
	assertEqual(t, "after the last entry", "[1000005.25 0 1000005.25]", summarize(client.StatementQuery{From: last.Time.Add(time.Nanosecond)}))
	assertEqual(t, "before genesis", "[1000000.00 0 1000000.00]", summarize(client.StatementQuery{To: time.Unix(1, 0)}))

	response := sendRequest(creditor, "GET", "/v1/accounts/member-001/usd/statement?format=csv&limit=1", "")
	rows := must(csv.NewReader(strings.NewReader(string(response.body))).ReadAll())
	assertEqual(t, "row types", "opening_balance transfer closing_balance", rows[1][0]+" "+rows[2][0]+" "+rows[3][0])
	assertEqual(t, "cells", "|1.00|1000001.00|USD|member-000|usd|' =1+1", strings.Join(rows[2][5:], "|"))
	assertEqual(t, "Next-Cursor", "1", response.header.Get("Next-Cursor"))
}

func TestStatementNeedsAClosedPeriod(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	transfer := must(node.Client.SubmitTransfer(t.Context(), newTransfer("1"), wait))
	slotDuration := time.Duration(protocol.GetDefaultTiming().SlotMs) * time.Millisecond
	for offset, expected := range map[time.Duration]bool{0: true, time.Millisecond: true, slotDuration: true, slotDuration + time.Millisecond: false, time.Second: false} {
		// The plus sign of the UTC offset is not escaped, as people type it.
		to := transfer.Time.Add(offset).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
		response := sendRequest(node, "GET", "/v1/accounts/member-000/usd/statement?to="+to, "")
		if !expected {
			problem := decodeResponse[client.Problem](response)
			assertEqual(t, "open period", "409 not_final to true", fmt.Sprintf("%d %s %s %t", problem.Status, problem.Code, problem.Field, problem.IsRetryable))
			continue
		}
		statement := decodeResponse[client.Statement](response)
		assertEqual(t, "period ending "+offset.String()+" after the checkpoint", fmt.Sprint(expected, transfer.Time.Add(offset)), fmt.Sprint(statement.IsPeriodClosed, statement.To))
	}
}

func TestInputThatJSONCannotEncodeGetsAProblem(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	for _, query := range []string{"to=9999-12-31T23:59:59-05:00", "from=0000-01-01T00:00:00%2B01:00", "%ff=1"} {
		assertEqual(t, query, client.CodeInvalidField, decodeResponse[client.Problem](sendRequest(node, "GET", "/v1/accounts/member-000/usd/statement?"+query, "")).Code)
	}
	assertEqual(t, "path", client.CodeMethodNotAllowed, decodeResponse[client.Problem](sendRequest(node, "PUT", "/v1/accounts/%ff/usd", "")).Code)
}

func TestMisspelledParametersAreRefused(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	for name, path := range map[string]string{
		"form":      "/v1/accounts/member-000/usd/statement?form=2030-01-01T00:00:00Z",
		"omit_memo": "/v1/transfers/member-000/" + newTransfer("1").ID + "/receipt?omit_memo=true",
		"after":     "/v1/events?after=5",
	} {
		assertEqual(t, path, name, decodeResponse[client.Problem](sendRequest(node, "GET", path, "")).Field)
	}
	assertEqual(t, "old_size beyond this node", client.CodeNotFinal, decodeResponse[client.Problem](sendRequest(node, "GET", "/v1/ledger/consistency?old_size=5", "")).Code)
}
