package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// dropReason is the label of a message that was not sent.
type dropReason string

const (
	dropOversized   dropReason = "oversized"
	dropUnknownPeer dropReason = "unknown_peer"
	dropQueueFull   dropReason = "queue_full"
	dropStale       dropReason = "stale"
	dropUnsupported dropReason = "unsupported"
)

type laneMetrics struct {
	receivedBytes, sentBytes, receivedMessages, sentMessages prometheus.Counter
	connections                                              prometheus.Gauge
}

type metrics struct {
	lanes                                                             [laneCount]laneMetrics
	sentPayloadBytes                                                  *prometheus.CounterVec
	sentDatagramBytes, receivedDatagramBytes                          prometheus.Counter
	droppedMessages                                                   *prometheus.CounterVec
	ignoredMessages, uplinkWaitSeconds                                prometheus.Counter
	invalidMessages, failedDials, failedHandshakes, failedConnections prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, t *Transport) *metrics {
	const (
		prefix            = "lindqvist_network_"
		receivedBytesHelp = "Bytes received, with framing, probes, parity and encryption."
		sentBytesHelp     = "Bytes sent, with framing, probes, parity and encryption."
	)
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels})
	}
	m := &metrics{
		droppedMessages: factory.NewCounterVec(
			prometheus.CounterOpts{Name: prefix + "dropped_messages_total", Help: "Messages that were not sent."}, []string{"lane", "reason"}),
		sentPayloadBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "sent_payload_bytes_total", Help: "Bytes of the messages queued for peers, by the number of their type.",
		}, []string{"type"}),
		uplinkWaitSeconds: newCounter("uplink_queue_seconds_total", "Time that connections waited for the uplink.", nil),
		invalidMessages:   newCounter("invalid_messages_total", "Received messages that closed their connection.", nil),
		ignoredMessages:   newCounter("ignored_messages_total", "Received messages of a type that this build does not handle.", nil),
		failedDials:       newCounter("failed_dials_total", "Outbound connections that were not established.", nil),
		failedHandshakes:  newCounter("failed_handshakes_total", "Inbound connections that were not authenticated.", nil),
		failedConnections: newCounter("failed_connections_total", "Established connections that ended with an error or a timeout.", nil),
	}
	for lane := range laneCount {
		labels := prometheus.Labels{"lane": lane.String()}
		m.lanes[lane] = laneMetrics{
			receivedBytes:    newCounter("received_bytes_total", receivedBytesHelp, labels),
			sentBytes:        newCounter("sent_bytes_total", sentBytesHelp, labels),
			receivedMessages: newCounter("received_messages_total", "Messages received, without probes.", labels),
			sentMessages:     newCounter("sent_messages_total", "Messages sent, without probes.", labels),
			connections:      factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "connections", Help: "Established connections.", ConstLabels: labels}),
		}
	}
	m.receivedDatagramBytes = newCounter("received_bytes_total", receivedBytesHelp, prometheus.Labels{"lane": "datagram"})
	m.sentDatagramBytes = newCounter("sent_bytes_total", sentBytesHelp, prometheus.Labels{"lane": "datagram"})
	for _, path := range []Path{PathTCP, PathDatagrams, PathTCPFallback} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "peer_paths", Help: "Live peers, by how their votes and blocks travel.", ConstLabels: prometheus.Labels{"path": string(path)},
		}, func() float64 { return float64(t.countPeersOnPath(path)) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "queued_bytes", Help: "Bytes in all send queues."},
		func() float64 { return float64(t.queuedBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "live_peers", Help: "Peers that responded recently."},
		func() float64 { return float64(t.countLivePeers()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "uplink_bytes_per_second", Help: "The measured rate of the uplink, or 0 if it has not been full recently.",
	}, func() float64 { return t.pacer.GetRate(time.Now()) })
	return m
}

func (m *metrics) countDrops(lane Lane, reason dropReason, count int) {
	if count > 0 {
		m.droppedMessages.WithLabelValues(lane.String(), string(reason)).Add(float64(count))
	}
}
