package api_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestMessageWhosePlanIsInterruptedGetsARetryableRefusal(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	executeUncommittedTransfer(t, ledger)
	ledger.Commit()
	creditor := ledger.Nodes[1]
	// No later checkpoint comes, so every delay ends within the plan.
	for _, delay := range []time.Duration{0, 200 * time.Millisecond} {
		ctx, cancel := context.WithCancelCause(t.Context())
		time.AfterFunc(delay, func() { cancel(errors.New("the node changed between primary and secondary")) })
		request := httptest.NewRequestWithContext(ctx, "POST", "/v1/iso20022", strings.NewReader(formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>")))
		request.Header.Set("Authorization", "Bearer "+creditor.Token)
		response := httptest.NewRecorder()
		creditor.Handler.ServeHTTP(response, request)
		require.Equal(t, http.StatusServiceUnavailable, response.Code, response.Body.String())
		require.Contains(t, response.Body.String(), `"retryable":true`)
	}
}
