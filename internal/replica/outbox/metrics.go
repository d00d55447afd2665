package outbox

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	operations, blockedOperations, sizeBytes prometheus.Gauge
	refusedOperations, expiredOperations     prometheus.Counter
	sequenceBytes                            prometheus.Gauge
	resentSequenceBatches                    prometheus.Counter
	syncSeconds                              prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, router *Router) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "lindqvist_outbox_" + name, Help: help})
	}
	m := &metrics{
		operations:            factory.NewGauge(prometheus.GaugeOpts{Name: "lindqvist_outbox_operations", Help: "Accepted operations that are not terminal."}),
		sizeBytes:             factory.NewGauge(prometheus.GaugeOpts{Name: "lindqvist_outbox_bytes", Help: "Size of the accepted operations that are not terminal."}),
		blockedOperations:     factory.NewGauge(prometheus.GaugeOpts{Name: "lindqvist_outbox_blocked_operations", Help: "Accepted operations that wait for an earlier row, for authority or for an expiry marker."}),
		refusedOperations:     newCounter("refused_operations_total", "Operations refused for overload."),
		expiredOperations:     newCounter("expired_operations_total", "Accepted operations that expired."),
		resentSequenceBatches: newCounter("resent_sequence_batches_total", "Batches of ordered requests that the ledger dropped before their turn."),
		sequenceBytes:         factory.NewGauge(prometheus.GaugeOpts{Name: "lindqvist_ledger_sequence_bytes", Help: "Use of the pool for all members' sequences and buffered batches."}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lindqvist_outbox_sync_seconds", Help: "Time to write and fsync one group.", Buckets: prometheus.ExponentialBuckets(0.0005, 4, 7),
		}),
	}
	addRouterCounter := func(name, help string, getValue func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "lindqvist_router_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addRouterCounter("signed_batches_total", "Batches that the node signed.", func() uint64 { return router.getStatus().SignedBatchCount })
	addRouterCounter("sent_bytes_total", "Batch bytes sent to producers, including resends.", func() uint64 { return router.getStatus().SentBytes })
	addRouterCounter("resent_bytes_total", "Batch bytes resent to producers.", func() uint64 { return router.getStatus().ResentBytes })
	addRouterCounter("omissions_total", "Blocks that omitted batches sent for them.", func() uint64 { return router.getStatus().OmissionCount })
	addRouterCounter("overdue_blocks_total", "Awaited blocks that did not arrive in time.", func() uint64 { return router.getStatus().OverdueCount })
	addRouterCounter("bypassed_batches_total", "Included batches that finality bypassed.", func() uint64 { return router.getStatus().BypassedBatchCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_router_margin_seconds", Help: "Margin that the router has learned from missed slots."},
		func() float64 { return router.getStatus().LearnedMargin.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_outbox_queue_delay_seconds", Help: "Wait of messages for this node, or for more than a third of the producers."},
		func() float64 { return router.getStatus().allowance.QueueDelay.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_outbox_window_usage_ratio", Help: "Part of the admission window that the network's unfinalized work takes."},
		func() float64 { return router.getStatus().allowance.WindowUsage })
	return m
}

func (m *metrics) setBacklog(current, blocked *backlog) {
	m.operations.Set(float64(current.count + blocked.count))
	m.sizeBytes.Set(float64(current.sizeBytes + blocked.sizeBytes))
	m.blockedOperations.Set(float64(blocked.count))
}

func (m *metrics) countRefusals(results []Result) {
	for index := range results {
		if err := results[index].Err; err != nil && errors.Is(err, ErrOverloaded) {
			m.refusedOperations.Inc()
		}
	}
}
