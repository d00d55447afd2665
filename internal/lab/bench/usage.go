package bench

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// The metrics that the report derives figures from.
const (
	counterPrefix            = "lindqvist_"
	hostPrefix               = "host_"
	metricCPUSeconds         = "process_cpu_seconds_total"
	metricStartTime          = "process_start_time_seconds"
	metricResidentBytes      = "process_resident_memory_bytes"
	metricReorganizationSize = "lindqvist_largest_reorganization_entries"
	metricReceivedBytes      = "lindqvist_network_received_bytes_total"
	metricSentPayloadBytes   = "lindqvist_network_sent_payload_bytes_total"
	metricSentDatagramBytes  = "lindqvist_datagram_sent_bytes_total"
	metricSentBytes          = "lindqvist_network_sent_bytes_total"
)

// usage accumulates one node's metrics across its restarts. Labeled series are summed, except metricSentPayloadBytes
// and metricSentDatagramBytes.
type usage struct {
	// increases holds each counter's growth since the first scrape.
	increases map[string]float64
	latest    map[string]float64
	memory    []memorySample
	// peakSentBytesPerSecond is the highest mean between two scrapes.
	peakSentBytesPerSecond float64
	// idleCores is the CPU use just before the load.
	idleCores float64
}

type memorySample struct {
	at            time.Duration
	residentBytes float64
}

// scrapeMetrics adds the node's current metrics to its usage, unless it does not respond.
func (n *node) scrapeMetrics(ctx context.Context, now time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, err := n.openResponse(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if name == metricResidentBytes || name == metricStartTime || name == metricReorganizationSize {
				values[name] = metric.GetGauge().GetValue()
			} else if name == metricSentPayloadBytes || name == metricSentDatagramBytes {
				label := metric.GetLabel()[0]
				values[name+"{"+label.GetName()+"="+label.GetValue()+"}"] = metric.Counter.GetValue()
			} else if metric.Counter != nil && (name == metricCPUSeconds || strings.HasPrefix(name, hostPrefix) || strings.HasPrefix(name, counterPrefix)) {
				values[name] += metric.Counter.GetValue()
			}
		}
	}
	n.usage.addScrape(now, values)
}

// measureIdleCost takes a node's first two scrapes, the second at the start of the load.
func (r *run) measureIdleCost(ctx context.Context, n *node) {
	n.scrapeMetrics(ctx, r.getElapsed())
	sleepFor(ctx, -r.getElapsed()-pollInterval)
	n.scrapeMetrics(ctx, r.getElapsed())
	if duration := n.usage.getDuration(); duration >= time.Second {
		n.usage.idleCores = n.usage.increases[metricCPUSeconds] / duration.Seconds()
	}
}

// getDuration returns the time from the first scrape to the last.
func (u *usage) getDuration() time.Duration {
	if len(u.memory) == 0 {
		return 0
	}
	return u.memory[len(u.memory)-1].at - u.memory[0].at
}

func (u *usage) addScrape(now time.Duration, values map[string]float64) {
	if u.latest == nil {
		u.increases, u.latest = map[string]float64{}, values
	} else if values[metricStartTime] != u.latest[metricStartTime] {
		clear(u.latest) // The counters of a new process start at 0.
	} else if interval := now - u.memory[len(u.memory)-1].at; interval >= time.Second {
		u.peakSentBytesPerSecond = max(u.peakSentBytesPerSecond, (values[metricSentBytes]-u.latest[metricSentBytes])/interval.Seconds())
	}
	for name, value := range values {
		u.increases[name] += value - u.latest[name]
	}
	u.latest, u.memory = values, append(u.memory, memorySample{now, values[metricResidentBytes]})
}

// getPeakMemory returns the highest resident size that was sampled from start until end.
func (u *usage) getPeakMemory(start, end time.Duration) (peakBytes float64) {
	for _, sample := range u.memory {
		if start <= sample.at && sample.at < end {
			peakBytes = max(peakBytes, sample.residentBytes)
		}
	}
	return peakBytes
}
