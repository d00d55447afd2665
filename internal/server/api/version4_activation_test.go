package api_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// callbackReader calls onRead before each Read.
type callbackReader struct {
	io.Reader
	onRead func()
}

func (r callbackReader) Read(buffer []byte) (int, error) {
	r.onRead()
	return r.Reader.Read(buffer)
}

func TestRowBuiltInVersion3AndAdmittedInVersion4DoesNotPayAfterItsVariant(t *testing.T) {
	ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
	node, row, unrelated, variant, later := ledger.Nodes[0], newFileRow(""), newFileRow(""), newFileRow("january"), newRemittance()
	unrelated.Amount = "7.77"
	payVariant := func() {
		ledger.CommitActivation(protocol.Version4)
		must(node.Client.SubmitTransfer(t.Context(), variant, client.Options{}))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, variant.ID))
	}
	// The handler reads the node's status between building the last row and admitting the first.
	encoded := must(json.Marshal(client.BulkRequest{Transfers: []client.TransferRequest{row, unrelated}}))
	body, recorder := callbackReader{bytes.NewReader(encoded), func() { node.SetStatusHook(payVariant) }}, httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/transfers/bulk", body)
	request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "Content-Type": {"application/json"}}
	node.Handler.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body)
	require.Equal(t, "rejected FF01", finalizeTransfer(t, ledger, node, row.ID))
	require.Equal(t, "final ", finalizeTransfer(t, ledger, node, unrelated.ID))
	must(node.Client.SubmitTransfer(t.Context(), later, client.Options{}))
	require.Equal(t, "final ", finalizeTransfer(t, ledger, node, later.ID))
	remittances{t: t, other: node.Client}.assertAuditPasses()
}

func TestVariantDoesNotPayAfterAVersion3RowThatFollowedItsCheck(t *testing.T) {
	for _, sharesBlock := range []bool{false, true} {
		ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
		node, row, variant, unequal := ledger.Nodes[0], newFileRow(""), newFileRow("january"), newFileRow("january")
		must(node.Client.SubmitTransfer(t.Context(), row, client.Options{}))
		delayed := ledger.DelayBatches(1)
		ledger.CommitActivation(protocol.Version4)
		must(node.Client.SubmitTransfer(t.Context(), variant, client.Options{}))
		var variantBatch *protocol.Batch
		for variantBatch == nil { // The router can resend the batch of row.
			for _, batch := range ledger.DelayBatches(1) {
				if batch.NeedsVersion4 {
					variantBatch = batch
				}
			}
		}
		if !sharesBlock {
			ledger.CommitDelayedBatches(delayed)
			delayed = nil
		}
		ledger.CommitDelayedBatches(append(delayed, variantBatch))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, row.ID))
		require.Equal(t, "rejected FF01", finalizeTransfer(t, ledger, node, variant.ID))

		// A later check finds row in the history, and compares the memo too.
		assertCode(t, client.CodeEqualPayment, getError(node.Client.SubmitTransfer(t.Context(), newFileRow("january"), client.Options{})))
		unequal.Memo = "another invoice"
		must(node.Client.SubmitTransfer(t.Context(), unequal, client.Options{}))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, unequal.ID))
		remittances{t: t, other: node.Client}.assertAuditPasses()
	}
}

func TestRevocationFailsWhileOperationsOfVersion3CanPay(t *testing.T) {
	fixture, ctx := protocoltest.NewVersion3Fixture(4, 4, 4), t.Context()
	ledger := apitest.NewLedgerFrom(t, 1, fixture)
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, submittingClerk).Client
	must(node.Client.CreateToken(ctx, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}}))
	ledger.CommitActivation(protocol.Version4)
	must(node.Client.CreateToken(ctx, client.TokenRequest{Name: "later", Scopes: submittingClerk.Scopes}))
	ledger.StartFinalizing()

	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "clerk")), "before protocol version 4 can pay until")
	assertCode(t, client.CodeUnauthenticated, getError(clerk.SubmitTransfer(ctx, newTransfer("1"), client.Options{})))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "reader")))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "later")))
	ledger.PassDuplicateWindow()
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "clerk")))
}
