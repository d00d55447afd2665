package broadcast

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// dropReason says why input was dropped without blame on its sender. It is a metric label.
type dropReason string

const (
	dropOtherEpoch      dropReason = "other_epoch"
	dropInvalidProducer dropReason = "invalid_producer"
	dropOversized       dropReason = "oversized"
	dropUntimely        dropReason = "untimely"
	dropEquivocation    dropReason = "equivocation"
	dropAssemblyEvicted dropReason = "assembly_evicted"
	dropInvalidCoding   dropReason = "invalid_coding"
	dropForwardLimit    dropReason = "forward_limit"
	dropRepairRefused   dropReason = "repair_refused"
)

func (r dropReason) Error() string { return "dropped: " + string(r) }

type metrics struct {
	wholeBlocks, reconstructedBlocks, announcedBlocks prometheus.Counter
	forwardedMessages, repairRequests, repairShards   prometheus.Counter
	drops                                             *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "lindqvist_broadcast_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		wholeBlocks:         newCounter("whole_blocks_total", "Blocks delivered from one message."),
		reconstructedBlocks: newCounter("reconstructed_blocks_total", "Blocks delivered from shards."),
		announcedBlocks:     newCounter("overdue_blocks_total", "Blocks that consensus was asked to pull."),
		forwardedMessages:   newCounter("forwarded_total", "Shards forwarded within the region."),
		repairRequests:      newCounter("repair_requests_total", "Requests to a producer for another shard."),
		repairShards:        newCounter("repair_shards_total", "Shards sent in response to a repair request."),
		drops: factory.NewCounterVec(
			prometheus.CounterOpts{Name: prefix + "dropped_total", Help: "Messages and blocks dropped at a limit."}, []string{"reason"}),
	}
}

func (m *metrics) countDrop(reason dropReason) { m.drops.WithLabelValues(string(reason)).Inc() }
