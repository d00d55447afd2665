package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestEmptyBoundOfATokenIsRefusedInsteadOfUnlimited(t *testing.T) {
	t.Parallel()
	for _, field := range []string{"per_payment", "daily", "approval_threshold"} {
		err := decodeObject([]byte(`{"name":"a","limits":[{"currency":"EUR"},{"currency":"USD","`+field+`":""}]}`), &client.TokenRequest{})
		var problem *client.Problem
		require.ErrorAs(t, err, &problem, field)
		require.Equal(t, http.StatusUnprocessableEntity, problem.Status)
		require.Equal(t, "limits[1]."+field, problem.Field)
	}
	var request client.TokenRequest
	require.NoError(t, decodeObject([]byte(`{"name":"a","limits":[{"currency":"USD","daily":"5","per_payment":null}]}`), &request))
	require.Equal(t, []client.TokenLimit{{Currency: "USD", Daily: "5"}}, request.Limits)
}
