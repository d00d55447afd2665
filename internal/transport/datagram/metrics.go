package datagram

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// packetKind is the label of sent bytes.
type packetKind uint8

const (
	dataPacket packetKind = iota
	parityPacket
	repeatedPacket
	retransmittedPacket
	controlPacket
	packetKindCount
)

type metrics struct {
	sentBytes                     [packetKindCount]prometheus.Counter
	receivedBytes, totalSentBytes prometheus.Counter
	sentPackets, lostPackets      prometheus.Counter
	sendErrors, pathFailures      prometheus.Counter
	unauthenticatedPackets        prometheus.Counter
	replayedPackets               prometheus.Counter
	rateLimitedPackets            prometheus.Counter
	memoryLimitedPackets          prometheus.Counter
	staleMessages                 prometheus.Counter
	incompleteMessages            prometheus.Counter
	queuedBytes, reassemblyBytes  prometheus.Gauge
}

func newMetrics(config Config) *metrics {
	const prefix = "lindqvist_datagram_"
	factory := promauto.With(config.Registerer)
	newCounters := func(name, help string, labelNames ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labelNames)
	}
	rejectedPackets := newCounters("rejected_packets_total", "Received packets that were discarded.", "reason")
	droppedMessages := newCounters("dropped_messages_total", "Messages that were not completely sent or received.", "reason")
	m := &metrics{
		receivedBytes:          config.ReceivedBytes,
		totalSentBytes:         config.SentBytes,
		sentPackets:            newCounters("sent_packets_total", "Packets sent.").WithLabelValues(),
		lostPackets:            newCounters("lost_packets_total", "Sent packets that their recipient reported as missing.").WithLabelValues(),
		sendErrors:             newCounters("send_errors_total", "Writes that the kernel refused.").WithLabelValues(),
		pathFailures:           newCounters("path_failures_total", "Times that a peer's messages returned to TCP.").WithLabelValues(),
		unauthenticatedPackets: rejectedPackets.WithLabelValues("unauthenticated"),
		replayedPackets:        rejectedPackets.WithLabelValues("replayed"),
		rateLimitedPackets:     rejectedPackets.WithLabelValues("rate_limit"),
		memoryLimitedPackets:   rejectedPackets.WithLabelValues("memory_limit"),
		staleMessages:          droppedMessages.WithLabelValues("stale"),
		incompleteMessages:     droppedMessages.WithLabelValues("incomplete"),
		queuedBytes:            factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "queued_bytes", Help: "Bytes of unacknowledged messages."}),
		reassemblyBytes:        factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "reassembly_bytes", Help: "Memory of incomplete messages."}),
	}
	sentBytes := newCounters("sent_bytes_total", "UDP payload bytes sent.", "kind")
	for kind, name := range [packetKindCount]string{"data", "parity", "repeat", "retransmission", "control"} {
		m.sentBytes[kind] = sentBytes.WithLabelValues(name)
	}
	return m
}
