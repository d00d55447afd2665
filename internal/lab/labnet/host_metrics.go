package labnet

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// The CPU seconds of a node's whole machine since the node started.
const (
	MetricHostTotalSeconds = "host_cpu_seconds_total"
	MetricHostBusySeconds  = "host_cpu_busy_seconds_total"
	MetricHostStealSeconds = "host_cpu_steal_seconds_total"
)

// ReadHostCPU returns the machine's CPU seconds since its boot by metric name, or nil without /proc/stat.
func ReadHostCPU() map[string]float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return nil
	}
	cpu := statistics.CPUTotal
	busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return map[string]float64{
		MetricHostTotalSeconds: busySeconds + cpu.Idle + cpu.Iowait + cpu.Steal, MetricHostBusySeconds: busySeconds, MetricHostStealSeconds: cpu.Steal,
	}
}

// NewHostCollectors returns the counters of ReadHostCPU, which start at zero.
func NewHostCollectors() (collectors []prometheus.Collector) {
	for name, initial := range ReadHostCPU() {
		options := prometheus.CounterOpts{Name: name, Help: "CPU time of the machine since the node started."}
		collectors = append(collectors, prometheus.NewCounterFunc(options, func() float64 { return max(0, ReadHostCPU()[name]-initial) }))
	}
	return collectors
}
