package clientcommands_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExchangeListReportsThatItIsIncomplete(t *testing.T) {
	startLedger(t, 1)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		if request.URL.Query().Get("cursor") == "" {
			fmt.Fprint(writer, `{"offers":[],"next_cursor":"1","incomplete_reason":"the record was lost"}`)
		} else {
			fmt.Fprint(writer, `{"offers":[]}`)
		}
	})
	var stderr strings.Builder
	_, err := runCommandWithStderr(t, "exchange list", &stderr)
	require.NoError(t, err)
	require.Contains(t, stderr.String(), "the record was lost")
	expectOutput(t, "exchange list --json", `"incomplete_reason"`, "the record was lost")
}
