package api_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReferenceWithManyVariantsIsPlannedByAWorker(t *testing.T) {
	const unusedPoolSample = `lindqvist_api_worker_seconds_total{pool="history"} 0` + "\n"
	node := newMessageLedger(t).Nodes[0]
	submitAndReadMetrics := func(reference string) string {
		status, report := postMessage(node, "wait=final&reference="+url.QueryEscape(reference), uetrPattern.ReplaceAllString(formatTransferMessage(1), ""))
		require.Equal(t, http.StatusOK, status, report)
		return string(sendRequest(node, "GET", "/metrics", "").body)
	}
	require.Contains(t, submitAndReadMetrics("PAYROLL APRIL"), unusedPoolSample)
	require.NotContains(t, submitAndReadMetrics("ΜΙΣΘΟΣ ΓΙΑ ΤΟΝ ΜΗΝΑ ΙΑΝΟΥΑΡΙΟ ΠΡΟΣΩΠΙΚΟΥ"), unusedPoolSample)
}
