package statestore

import (
	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "lindqvist_state_"

type metrics struct {
	commitSeconds  prometheus.Histogram
	savepointCount prometheus.Counter
	collectors     []prometheus.Collector
}

func newMetrics(store *ledgerReader) *metrics {
	commitSeconds := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "commit_seconds", Help: "Duration of a commit to the final state.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	})
	savepointCount := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "savepoints_total", Help: "Savepoints written."})
	return &metrics{commitSeconds, savepointCount, []prometheus.Collector{
		commitSeconds, savepointCount,
		newGauge("accounts", "Accounts in the final state.", func() int { return store.accounts.GetCount() }),
		newGauge("account_memory_bytes", "Memory of the account table.", func() int { return store.accounts.GetMemoryBytes() }),
		newGauge("records", "Records of the keyed state: policies, reservations and returned totals.", func() int { return store.GetHead().Records.CountRecords() }),
		newGauge("fingerprints", "Fingerprints that the ledger retains, of at most 2 million.", func() int { return int(store.GetHead().Records.CountFingerprints()) }),
		newGauge("id_runs", "Run files of the ID index.", func() int { return store.ids.GetStatistics().RunCount }),
		newGauge("id_filter_bytes", "Memory of the ID index's Bloom filters.", func() int { return store.ids.GetStatistics().FilterSizeBytes }),
		newGauge("member_gap_entries", "Ledger entries among which the member's own are not held.", func() int { return int(store.GetCoverage().CountGapEntries()) }),
		newCounter("id_page_reads_total", "Pages that ID look-ups read from run files.", func() uint64 { return store.ids.GetStatistics().PageReadCount }),
		newCounter("id_filter_shrinks_total", "Times that a Bloom filter lost bits to fit the memory limit.", func() uint64 { return store.ids.GetStatistics().ShrinkCount }),
		newCounter("id_stalls_total", "Commits that waited for a flush of the ID index.", func() uint64 { return store.ids.GetStatistics().StallCount }),
		newCounter("history_stalls_total", "Commits that waited for the member history's queue.", func() uint64 { return store.history.GetIndexStatistics().StallCount }),
		newCounter("id_screening_reads_total", "Pages of the ID index that were read in parallel, ahead of a look-up.", func() uint64 { return store.ids.GetStatistics().ScreeningReadCount }),
		newCounter("history_index_searches_total", "Files of the member history's index that look-ups searched.", func() uint64 { return store.history.GetIndexStatistics().SearchCount }),
		newGauge("history_filter_bytes", "Memory of the Bloom filters of the member history's index.", func() int { return store.history.GetIndexStatistics().FilterSizeBytes }),
		newCounter("history_cache_misses_total", "Reads of the member history by position that memory could not serve.", func() uint64 { return store.history.GetCacheMissCount() }),
		newCounter("block_cache_misses_total", "Final blocks read and decoded for queries.", store.blocks.getMissCount),
		newCounter("leaf_cache_misses_total", "Groups of Merkle leaves computed from blocks for proofs.", store.leaves.getMissCount),
	}}
}

func newGauge(name, help string, getValue func() int) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func newCounter(name, help string, getValue func() uint64) prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func (m *metrics) registerCollectors(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	for _, collector := range m.collectors {
		if err := registerer.Register(collector); err != nil {
			return err
		}
	}
	return nil
}
