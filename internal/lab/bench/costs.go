package bench

import (
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// The roles of RoleReport. A producer usually signs too.
const (
	roleProducer = "producer"
	roleSigner   = "signer"
	roleMember   = "member"
)

// RoleReport has the CPU cost of the nodes with one role that ran to the end.
type RoleReport struct {
	Role      string `json:"role"`
	NodeCount int    `json:"node_count"`
	// FixedCores is the median use just before the load, and LoadedCores that during the load.
	FixedCores  Number `json:"fixed_cores"`
	LoadedCores Number `json:"loaded_cores"`
	// The use beyond the fixed cost is fitted to two prices: one for every entry of the ledger, and an additional
	// one for each that the node's member sent. The second includes the credits, which are proportional.
	MarginalMicroseconds    Number `json:"marginal_microseconds_per_transfer"`
	OwnTransferMicroseconds Number `json:"additional_microseconds_per_own_transfer"`
}

// MachineReport has the CPU use of one machine. Steal is the time that its hypervisor gave to others.
type MachineReport struct {
	Host         string `json:"host"`
	BusyPercent  Number `json:"busy_percent"`
	StealPercent Number `json:"steal_percent"`
}

func getRole(spec labnet.Spec, member int) string {
	switch {
	case member < spec.ProducerCount:
		return roleProducer
	case member < spec.SignerCount:
		return roleSigner
	}
	return roleMember
}

func (r *run) measureRoles(entryCount uint64) (reports []RoleReport) {
	sentCounts := make([]Number, len(r.nodes))
	for index, request := range r.record.Workload.Requests {
		if request.Kind < workload.KindRetry && r.debtorEventTimes[index].Load() != 0 {
			sentCounts[request.Debtor]++
		}
	}
	for _, role := range []string{roleProducer, roleSigner, roleMember} {
		var fixedCores, loadedCores, ownCounts, marginalSeconds []Number
		for _, member := range r.senders {
			usage := &r.nodes[member].usage
			if getRole(r.Spec, member) != role || usage.increases == nil {
				continue
			}
			marginal := Number(usage.increases[metricCPUSeconds] - usage.idleCores*usage.getDuration().Seconds())
			fixedCores, loadedCores = append(fixedCores, Number(usage.idleCores)), append(loadedCores, Number(usage.idleCores)+marginal/Number(r.loadDuration.Seconds()))
			ownCounts, marginalSeconds = append(ownCounts, sentCounts[member]), append(marginalSeconds, marginal)
		}
		if len(fixedCores) > 0 {
			intercept, slope := fitLine(ownCounts, marginalSeconds)
			reports = append(reports, RoleReport{role, len(fixedCores), computeMedian(fixedCores), computeMedian(loadedCores), computeRatio(1e6*intercept, Number(entryCount)), 1e6 * slope})
		}
	}
	return reports
}

// fitLine returns the least-squares line.
func fitLine(xs, ys []Number) (intercept, slope Number) {
	meanX, meanY := computeMean(xs), computeMean(ys)
	var covariance, variance Number
	for index, x := range xs {
		covariance += (x - meanX) * (ys[index] - meanY)
		variance += (x - meanX) * (x - meanX)
	}
	slope = computeRatio(covariance, variance)
	return meanY - slope*meanX, slope
}

func computeMedian(values []Number) Number {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// measureMachines covers the driver's machine, and each host that has an honest node of this build.
func (r *run) measureMachines() []MachineReport {
	describe := func(host string, seconds map[string]float64) MachineReport {
		total := seconds[labnet.MetricHostTotalSeconds]
		return MachineReport{host, 100 * computeRatio(seconds[labnet.MetricHostBusySeconds], total), 100 * computeRatio(seconds[labnet.MetricHostStealSeconds], total)}
	}
	reports, secondsByHost := []MachineReport{describe("driver", r.driverUsage.increases)}, map[int]map[string]float64{}
	for _, n := range r.nodes {
		hostIndex := r.Spec.GetHostIndex(n.index)
		if len(r.Spec.Hosts) > 0 && n.usage.increases[labnet.MetricHostTotalSeconds] > secondsByHost[hostIndex][labnet.MetricHostTotalSeconds] {
			secondsByHost[hostIndex] = n.usage.increases
		}
	}
	for _, hostIndex := range slices.Sorted(maps.Keys(secondsByHost)) {
		reports = append(reports, describe(r.Spec.Hosts[hostIndex], secondsByHost[hostIndex]))
	}
	return reports
}
