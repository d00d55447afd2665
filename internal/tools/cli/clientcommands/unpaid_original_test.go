package clientcommands_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalForAnUnpaidOriginalStatesThatNothingWasSent(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	const problem = `{"type":"urn:lindqvist:problem:not_final","status":409,"code":"not_final","retryable":true}`
	var losesResponse atomic.Bool
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case losesResponse.Swap(false):
			panic(http.ErrAbortHandler)
		case request.URL.Path == "/v1/acceptances/bulk":
			fmt.Fprintf(writer, `{"results":[{"error":%[1]s},{"error":%[1]s}]}`, problem)
		default:
			writer.WriteHeader(http.StatusConflict)
			fmt.Fprint(writer, problem)
		}
	})
	const original = "member-001/" + transferID
	const returnCommand = "transfer return " + original + " --amount 1 --reason AC04"
	expectError(t, returnCommand, "this command sent nothing")
	output, err := runCommand(t, "transfer accept "+original+" member-002/"+transferID)
	require.ErrorContains(t, err, "2 of 2 decisions failed")
	require.Contains(t, output, "not sent")

	losesResponse.Store(true)
	expectError(t, returnCommand, "the outcome is not known yet")
}
