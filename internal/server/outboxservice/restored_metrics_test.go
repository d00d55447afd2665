package outboxservice

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestMetricsCoverRestoredOperationsBeforeAnyCommit(t *testing.T) {
	f := newFixture(t)
	startTime := f.config.Network.StartTime
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0), newTransfer(2, 5, 0)), outbox.StatusPending, outbox.StatusPending)
	require.NoError(t, f.stopService())
	registry := prometheus.NewRegistry()
	f.config.Registerer, f.config.GetTime = registry, func() time.Time { return startTime.Add(10 * time.Minute) }
	f.startService()
	families, err := registry.Gather()
	require.NoError(t, err)
	gauges := map[string]float64{}
	for _, family := range families {
		gauges[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	require.EqualValues(t, 2, gauges["lindqvist_outbox_operations"])
	require.Positive(t, gauges["lindqvist_outbox_bytes"])
	require.InDelta(t, 600, gauges["lindqvist_oldest_pending_transfer_seconds"], 60)
}
