package api_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// reserveTransfers returns the acceptances of count new reservations.
func (r remittances) reserveTransfers(count int) []client.AcceptanceRequest {
	transfers, acceptances := make([]client.TransferRequest, count), make([]client.AcceptanceRequest, count)
	for index := range transfers {
		transfers[index] = newRemittance()
		acceptances[index] = client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfers[index].ID}
	}
	for _, result := range must(r.debtor.SubmitTransfers(r.t.Context(), transfers, client.Options{Wait: true, SkipDecisions: true})) {
		r.expectState(client.StatusReserved, "")(*result.Operation, nil)
	}
	return acceptances
}

func convertToRefusal(acceptance client.AcceptanceRequest) client.RefusalRequest {
	return client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: acceptance.OriginalID, Reason: "AC04"}
}

func TestBulkDecisionsHaveIndependentResults(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	acceptances := r.reserveTransfers(4)
	unknown := client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: uuid.NewString()}
	body := encodeJSON(client.BulkAcceptanceRequest{Acceptances: []client.AcceptanceRequest{unknown, acceptances[0], {ID: "1"}}})
	results := decodeResponse[client.Results](sendRequest(r.Nodes[1], http.MethodPost, "/v1/acceptances/bulk?wait=final", body)).Results
	assertEqual(t, "code of an unknown original", client.CodeNotFound, results[0].Error.Code)
	assertEqual(t, "status", client.StatusFinal, results[1].Status)
	assertEqual(t, "invalid field", "id", results[2].Error.Field)
	for _, result := range must(r.creditor.AcceptTransfers(ctx, acceptances[:3], untilTerminal)) {
		r.expectState(client.StatusFinal, "")(*result.Operation, nil)
	}
	results = must(r.creditor.RefuseTransfers(ctx, []client.RefusalRequest{convertToRefusal(acceptances[2]), convertToRefusal(acceptances[3])}, untilTerminal))
	r.expectState(client.StatusRejected, "NOOR")(*results[0].Operation, nil)
	r.expectState(client.StatusFinal, "AC04")(*results[1].Operation, nil)
	r.assertBalance(remitter, "999700.00", "0.00")

	reader := connectWithToken(t, r.Nodes[1], client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})
	assertEqual(t, "status without the scope", http.StatusForbidden, sendRequest(reader, http.MethodPost, "/v1/acceptances/bulk", body).status)
	assertEqual(t, "status of another array", http.StatusBadRequest, sendRequest(r.Nodes[1], http.MethodPost, "/v1/refusals/bulk", body).status)
}

func TestConcurrentDecisionsShareRequests(t *testing.T) {
	t.Parallel()
	r := newRemittances(t)
	acceptances := r.reserveTransfers(200)
	decisions, errs := make([]client.Operation, len(acceptances)), make([]error, len(acceptances))
	var group sync.WaitGroup
	for index, acceptance := range acceptances {
		group.Go(func() {
			if index%2 == 0 {
				decisions[index], errs[index] = r.creditor.AcceptTransfer(t.Context(), acceptance, untilTerminal)
			} else {
				decisions[index], errs[index] = r.creditor.RefuseTransfer(t.Context(), convertToRefusal(acceptance), untilTerminal)
			}
		})
	}
	group.Wait()
	for index, decision := range decisions {
		r.expectState(client.StatusFinal, []string{"", "AC04"}[index%2])(decision, errs[index])
		assertEqual(t, "original ID", acceptances[index].OriginalID, decision.OriginalID)
	}
	r.assertBalance(remitter, "990000.00", "0.00")
	metrics := string(sendRequest(r.Nodes[1], http.MethodGet, "/metrics", "").body)
	for _, routeID := range []string{"submitConcurrentAcceptances", "submitConcurrentRefusals"} {
		assertContains(t, metrics, routeID)
		assertEqual(t, "absence of requests to "+routeID, false, strings.Contains(metrics, routeID+`"} 0`))
	}
}

func TestOverloadedNodeAdmitsOnlyDecisionsOfOpenReservations(t *testing.T) {
	t.Parallel()
	r := newRemittances(t)
	acceptances := r.reserveTransfers(3)
	r.expectState(client.StatusFinal, "")(r.acceptTransfer(acceptances[2].OriginalID))
	postRequest := func(path string, body any) int {
		return sendRequest(r.Nodes[1], http.MethodPost, path, encodeJSON(body)).status
	}
	r.ExhaustByteQuota(r.Nodes[1])
	status := http.StatusAccepted
	for status == http.StatusAccepted {
		status = postRequest("/v1/transfers", newRemittance())
	}
	assertEqual(t, "status of a transfer", http.StatusTooManyRequests, status)
	assertEqual(t, "status of a refusal", http.StatusAccepted, postRequest("/v1/refusals", convertToRefusal(acceptances[0])))
	assertEqual(t, "status of bulk acceptances", http.StatusOK, postRequest("/v1/acceptances/bulk", client.BulkAcceptanceRequest{Acceptances: acceptances[1:2]}))
	assertEqual(t, "status of a second decision", http.StatusTooManyRequests, postRequest("/v1/acceptances", acceptances[2]))
}
