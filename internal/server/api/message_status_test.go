package api

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
)

func TestRequestThatStoredATransactionIsNoPermanentRefusal(t *testing.T) {
	for _, status := range []int{http.StatusConflict, http.StatusUnprocessableEntity, http.StatusForbidden, http.StatusUnauthorized, http.StatusTooManyRequests} {
		for isRepeat, expectedStatus := range map[bool]int{false: http.StatusServiceUnavailable, true: status} {
			results := []paymentfile.Result{{Status: client.StatusFinal, IsRepeat: isRepeat}, {Status: paymentfile.StatusRefused}, {Status: paymentfile.StatusUnsent}}
			_, err := new(server).checkMessageResults(results, &client.Problem{Status: status}, errors.New("the stage end was refused"))
			var problem *client.Problem
			require.ErrorAs(t, err, &problem)
			require.Equal(t, expectedStatus, problem.Status)
		}
	}
}
