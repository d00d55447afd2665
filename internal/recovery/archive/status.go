package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxReportedRangeCount bounds Status.Ranges.
const maxReportedRangeCount = 100

// KeptRange is a range with the number of its keepers that hold it.
type KeptRange struct {
	Range
	KeeperCount int
}

// Status is the result of the latest poll of all peers. It covers the entries that keepers have had time to fetch, and those before a handover.
type Status struct {
	// KeeperCount is the number of keepers of each segment, and Quorum the number that confirms a range.
	KeeperCount, Quorum int
	// Ranges are those with the fewest keepers, in ascending order of that number and then of position.
	Ranges []KeptRange
	// UnconfirmedEntryCount entries are held by some node, but by fewer than Quorum keepers. No reachable node holds UnavailableEntryCount others.
	UnconfirmedEntryCount, UnavailableEntryCount uint64
	// MissingEntryCount is the number of entries that this node must hold and has not downloaded.
	MissingEntryCount uint64
	// HandoverEntryCount is the number of unconfirmed entries that this node has from before it lost its roles. It does not wait for a poll.
	HandoverEntryCount uint64
	// IsPollPending is set before the first poll, which a ledger without entries does not need. Only KeeperCount, Quorum and HandoverEntryCount are then known.
	IsPollPending bool
}

type assessment struct {
	Status
	// heldRanges has every position that some node claims, settled or not.
	heldRanges Ranges
	// keptRanges has those that more than a third of their keepers claim, one of which is honest.
	keptRanges Ranges
	// inventories omits the peers that failed a sample. The holders of the entries before settledSize list them there.
	inventories map[protocol.MemberIndex]inventory
	settledSize uint64
}

func newAssessment(counts []copyCount, assigned *assignment, settledSize uint64) *assessment {
	result := &assessment{Status: Status{KeeperCount: assigned.keeperCount, Quorum: assigned.getQuorum()}}
	var held, kept []Range
	for _, count := range counts {
		if count.isHeld {
			held = append(held, count.Range)
		}
		if 3*count.keeperCount > assigned.keeperCount {
			kept = append(kept, count.Range)
		}
		if count.End = min(count.End, settledSize); count.First >= count.End {
			continue
		}
		if last := len(result.Ranges) - 1; last >= 0 && result.Ranges[last].KeeperCount == count.keeperCount {
			result.Ranges[last].End = count.End
		} else {
			result.Ranges = append(result.Ranges, KeptRange{count.Range, count.keeperCount})
		}
		if !count.isHeld {
			result.UnavailableEntryCount += count.End - count.First
		} else if count.keeperCount < result.Quorum {
			result.UnconfirmedEntryCount += count.End - count.First
		}
	}
	slices.SortStableFunc(result.Ranges, func(a, b KeptRange) int { return cmp.Compare(a.KeeperCount, b.KeeperCount) })
	result.Ranges, result.heldRanges = slices.Clone(result.Ranges[:min(len(result.Ranges), maxReportedRangeCount)]), newRanges(held...)
	result.keptRanges = newRanges(kept...)
	return result
}

// GetStatus waits for no peer.
func (s *Service) GetStatus() (status Status) {
	if assessed := s.assessment.Load(); assessed != nil {
		status = assessed.Status
	} else {
		assigned := s.getAssignment()
		status = Status{KeeperCount: assigned.keeperCount, Quorum: assigned.getQuorum(), IsPollPending: s.getLedgerSize() > 0}
	}
	status.HandoverEntryCount = s.countHandoverEntries()
	return status
}

// ListWarnings returns what threatens the archive. It waits for no peer.
func (s *Service) ListWarnings() (warnings []string) {
	if err := s.workError.Load(); err != nil && *err != nil {
		warnings = append(warnings, fmt.Sprintf("this node is not updating its archive: %v", *err))
	}
	if err := s.scrubError.Load(); err != nil && *err != nil {
		warnings = append(warnings, fmt.Sprintf("the background scan cannot read the stored history, so keep the earlier backups, and stop the node to repair it: %v", *err))
	}
	// Before version 4, the keepers may run release 0.3.0, which reports nothing.
	status := s.GetStatus()
	if !s.Network.GetCurrentEpoch().IsVersion4() {
		return warnings
	}
	if status.HandoverEntryCount > 0 {
		warnings = append(warnings, fmt.Sprintf("keep this node running, and keep its disk: it has %d ledger entries from its time as a signer or producer "+
			"that their keepers have not confirmed yet", status.HandoverEntryCount))
	}
	if status.UnavailableEntryCount > 0 {
		warnings = append(warnings, fmt.Sprintf("no reachable node holds %d ledger entries of the archive: see archive.ranges", status.UnavailableEntryCount))
	}
	if status.UnconfirmedEntryCount > 0 {
		warnings = append(warnings, fmt.Sprintf("fewer than %d of their %d keepers hold %d ledger entries of the archive: see archive.ranges",
			status.Quorum, status.KeeperCount, status.UnconfirmedEntryCount))
	}
	return warnings
}

type metrics struct {
	failures, falseResponses, failedSamples, droppedRequests, downloadedEntries, receivedBytes, servedBytes prometheus.Counter
}

func newMetrics(s *Service) metrics {
	const prefix = "lindqvist_archive_"
	factory := promauto.With(s.Registerer)
	addGauge := func(name, help string, getValue func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue(s.GetStatus())) })
	}
	addGauge("min_keepers", "The lowest number of keepers that hold a range of the archive.", func(status Status) uint64 {
		if len(status.Ranges) == 0 {
			return uint64(status.KeeperCount)
		}
		return uint64(status.Ranges[0].KeeperCount)
	})
	addGauge("unconfirmed_entries", "Entries that some node holds, but fewer than two thirds of their keepers.", func(status Status) uint64 { return status.UnconfirmedEntryCount })
	addGauge("unavailable_entries", "Entries that no reachable node holds.", func(status Status) uint64 { return status.UnavailableEntryCount })
	addGauge("missing_entries", "Entries that this node must hold and has not downloaded.", func(status Status) uint64 { return status.MissingEntryCount })
	addGauge("handover_entries", "Unconfirmed entries that this node has from its time as a signer or producer.", func(status Status) uint64 { return status.HandoverEntryCount })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "damaged_chunks_total", Help: "Files of the archive that were found damaged or missing."},
		func() float64 { return float64(s.chunks.damagedCount.Load() + s.cores.damagedCount.Load()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return metrics{
		newCounter("failures_total", "Failed attempts to read, write or delete files of the archive."),
		newCounter("false_responses_total", "Pages from peers that failed verification."),
		newCounter("failed_samples_total", "Claimed entries that a peer did not serve."),
		newCounter("dropped_requests_total", "Peers' requests beyond the serving queue's limits."),
		newCounter("downloaded_entries_total", "Whole entries that were downloaded and verified."),
		newCounter("received_bytes_total", "Archive data received from peers."),
		newCounter("served_bytes_total", "Archive data sent to peers."),
	}
}
