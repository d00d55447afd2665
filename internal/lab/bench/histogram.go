package bench

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Number is a figure that may be infinite, which JSON shows as the string "inf".
type Number float64

var infinity = Number(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if n == infinity {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(n)*1e4)/1e4, 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(data []byte) error {
	if string(data) == `"inf"` {
		*n = infinity
		return nil
	}
	return json.Unmarshal(data, (*float64)(n))
}

func (n Number) String() string {
	switch {
	case n == infinity:
		return "inf"
	case n >= 100 || n == Number(math.Trunc(float64(n))):
		return strconv.FormatFloat(float64(n), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(n), 'f', 2, 64)
}

// Latency summarizes a distribution, in seconds.
type Latency struct {
	Count         int64  `json:"count"`
	InfiniteCount int64  `json:"infinite_count"`
	P50           Number `json:"p50_seconds"`
	P99           Number `json:"p99_seconds"`
	P999          Number `json:"p99_9_seconds"`
	Max           Number `json:"max_seconds"`
}

// maxFiniteLatency exceeds the longest transfer lifetime.
const maxFiniteLatency = 2 * time.Hour

// histogram holds latencies in whole milliseconds, to three significant digits. The zero value is empty.
type histogram struct {
	finite        *hdrhistogram.Histogram
	infiniteCount int64
}

// recordLatency adds a latency, which is infinite if it is never.
func (h *histogram) recordLatency(latency time.Duration) {
	if h.finite == nil {
		h.finite = hdrhistogram.New(1, maxFiniteLatency.Milliseconds(), 3)
	}
	if latency > maxFiniteLatency || h.finite.RecordValue(max(0, latency.Milliseconds())) != nil {
		h.infiniteCount++
	}
}

func (h *histogram) summarizeLatency() Latency {
	if h.finite == nil {
		return Latency{}
	}
	finiteCount := h.finite.TotalCount()
	getQuantile := func(perMille int64) Number {
		rank := ((finiteCount+h.infiniteCount)*perMille + 999) / 1000
		if rank > finiteCount {
			return infinity
		}
		return Number(h.finite.ValueAtPercentile(100*float64(rank)/float64(finiteCount))) / 1000
	}
	return Latency{finiteCount + h.infiniteCount, h.infiniteCount, getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000)}
}
