package api_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

type openAPIOperation struct {
	Parameters []struct {
		Name, In string
		Required bool
	}
	Responses map[string]struct{ Headers map[string]any }
}

func fetchOpenAPIPaths(node *apitest.Node) map[string]map[string]openAPIOperation {
	return decodeResponse[struct {
		Paths map[string]map[string]openAPIOperation
	}](sendRequest(node, "GET", "/openapi.json", "")).Paths
}

func TestOpenAPIDeclaresEveryResponseHeader(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	node, transfer := ledger.Nodes[0], newTransfer("1")
	must(node.Client.SubmitTransfers(t.Context(), []client.TransferRequest{transfer, newTransfer("2")}, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	paths := fetchOpenAPIPaths(node)
	for path, target := range map[string]string{
		"/readyz":                     "/readyz",
		"/v1/transfers/{debtor}/{id}": "/v1/transfers/member-000/" + transfer.ID + "?wait=final&format=pacs.008",
		"/v1/accounts/{member}/{account}/statement": "/v1/accounts/member-000/usd/statement?format=csv&limit=1",
	} {
		response := sendRequest(node, "GET", target, "")
		assertEqual(t, target, http.StatusOK, response.status)
		expected := []string{"Content-Length", "Content-Type", "Date"}
		expected = slices.AppendSeq(expected, maps.Keys(paths[path]["get"].Responses["200"].Headers))
		slices.Sort(expected)
		assertEqual(t, target, fmt.Sprint(expected), fmt.Sprint(slices.Sorted(maps.Keys(response.header))))
	}
}

func TestOpenAPIDeclaresRequiredQueryParameters(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	for path, operations := range fetchOpenAPIPaths(node) {
		operation, hasGet := operations["get"]
		if !hasGet || path == "/v1/events" || strings.Contains(path, "{") {
			continue
		}
		hasRequiredParameter := false
		for _, parameter := range operation.Parameters {
			hasRequiredParameter = hasRequiredParameter || parameter.Required
		}
		status := sendRequest(node, "GET", path, "").status
		assertEqual(t, path+" is refused without parameters", hasRequiredParameter, status == http.StatusBadRequest || status == http.StatusUnprocessableEntity)
	}
}

func TestContractCheckDetectsEachContradiction(t *testing.T) {
	const pattern, jsonType = "GET /v1/transfers/known", "application/json"
	require.NoError(t, apitest.CheckResponse(pattern, http.StatusOK, jsonType, []byte(`{"ids":[]}`)))
	for _, body := range []string{`{}`, `{"ids":[1]}`, `{"ids":[],"undeclared":1}`, `{"ids"`} {
		require.Error(t, apitest.CheckResponse(pattern, http.StatusOK, jsonType, []byte(body)), body)
	}
	require.Error(t, apitest.CheckResponse(pattern, http.StatusOK, "text/csv", nil))
	require.Error(t, apitest.CheckResponse(pattern, http.StatusAccepted, jsonType, []byte(`{"ids":[]}`)))
	require.Error(t, apitest.CheckResponse("GET /v1/events", http.StatusOK, "text/event-stream", []byte("data: {\"event\":\"credit\",\"cursor\":\"1\"}\n")))
}

func TestExchangeSchemasOmitFieldsOfTransfersAlone(t *testing.T) {
	document := decodeResponse[struct {
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}](sendRequest(apitest.NewLedger(t, 1).Nodes[0], "GET", "/openapi.json", ""))
	for _, field := range []string{"payment", "duplicate_check"} {
		require.Contains(t, document.Components.Schemas["TransferRequest"].Properties, field)
		require.NotContains(t, document.Components.Schemas["ExchangeRequest"].Properties, field)
		require.NotContains(t, document.Components.Schemas["ExchangeOffer"].Properties, field)
	}
}
