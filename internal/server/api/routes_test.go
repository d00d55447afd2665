package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The configuration has no store, so a request that reached its handler would panic.
func TestEveryRouteRefusesBeforeItsHandlerRuns(t *testing.T) {
	config := Config{Network: protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), Tokens: openTokenStore(t), Console: &console.Monitor{}, CaptureImage: func() (*backup.Image, error) { panic("a backup started") }}
	handler := NewHandler(config)
	expectRefusal := func(method, target string, expectedStatus int, expectedText string) {
		request, recorder := httptest.NewRequest(method, pathParameterPattern.ReplaceAllString(target, "name"), nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		handler.ServeHTTP(recorder, request)
		if recorder.Code != expectedStatus || !strings.Contains(recorder.Body.String(), expectedText) {
			t.Errorf("%s %s: status %d and %s, expected %d and %q", method, target, recorder.Code, recorder.Body, expectedStatus, expectedText)
		}
	}
	for _, route := range newServer(config, nil).listRoutes() {
		expectRefusal(route.method, route.path+"?wiat=final", http.StatusBadRequest, "wiat: unknown parameter")
		expectRefusal(route.method, route.path+"?a;b", http.StatusBadRequest, "malformed_request")
		for _, parameter := range route.parameters {
			expectRefusal(route.method, route.path+"?"+parameter.name+"=1&"+parameter.name+"=1", http.StatusBadRequest, parameter.name+": the parameter occurs 2 times")
		}
	}
	expectRefusal(http.MethodHead, "/v1/backup", http.StatusMethodNotAllowed, "takes GET")
	expectRefusal(http.MethodHead, "/v1/events", http.StatusMethodNotAllowed, "takes GET")
}
