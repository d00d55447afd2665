package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
)

const metricPrefix = "lindqvist_"

// metrics holds the instruments that the node's goroutines update. The core's figures come from its
// published status.
type metrics struct {
	stepSeconds, syncSeconds, blockDelaySeconds, checkpointDelaySeconds prometheus.Histogram
	droppedMessages, unpositionedBytes                                  *prometheus.CounterVec
}

func newMetrics(n *node) *metrics {
	n.registry.MustRegister(n.Collectors...)
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, n.registry))
	newHistogram := func(name, help string, firstBucket float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucket, 2, 11)})
	}
	registerCounters(n, factory)
	registerGauges(n, factory)
	m := &metrics{
		stepSeconds:            newHistogram("consensus_step_seconds", "Time of one step of the protocol logic, execution included.", 0.001),
		syncSeconds:            newHistogram("sync_seconds", "Time to sync the block log or the vote log.", 0.001),
		blockDelaySeconds:      newHistogram("block_delay_seconds", "Time from a recent block's slot to its acceptance.", 0.025),
		checkpointDelaySeconds: newHistogram("checkpoint_delay_seconds", "Time from a checkpoint's slot to its commit.", 0.125),
		unpositionedBytes: factory.NewCounterVec(prometheus.CounterOpts{Name: "unpositioned_bytes_total", Help: "Operations in final blocks that took no position, in bytes."},
			[]string{"producer"}),
		droppedMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "dropped_messages_total", Help: "Peer messages that were not processed."},
			[]string{"reason"}),
	}
	epoch := n.network.GetCurrentEpoch()
	for _, producer := range epoch.Producers { // Prometheus sees no increase in a first sample.
		m.unpositionedBytes.WithLabelValues(epoch.GetMemberName(producer))
	}
	return m
}

func registerCounters(n *node, factory promauto.Factory) {
	type status = consensus.Status
	add := func(name, help string, getValue func(*status) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue(&n.status.Load().core)) })
	}
	add("accepted_blocks_total", "Blocks added to the DAG.", func(s *status) uint64 { return s.Statistics.AcceptedBlockCount })
	add("produced_blocks_total", "Blocks that this node produced.", func(s *status) uint64 { return s.Statistics.ProducedBlockCount })
	add("invalid_blocks_total", "Blocks that broke a validity rule.", func(s *status) uint64 { return s.Statistics.InvalidBlockCount })
	add("final_blocks_total", "Blocks that were finalized.", func(s *status) uint64 { return s.Statistics.FinalBlockCount })
	add("red_blocks_total", "Finalized blocks that are red.", func(s *status) uint64 { return s.Statistics.RedBlockCount })
	add("anchor_overrides_total", "Notarizations off this node's selected chain.", func(s *status) uint64 { return s.Statistics.AnchorOverrideCount })
	add("executed_operations_total", "Operations executed, with repeats.", func(s *status) uint64 { return s.Statistics.ExecutedOperationCount })
	add("reorganizations_total", "Changes of the tentative order.", func(s *status) uint64 { return s.Statistics.ReorganizationCount })
	add("dropped_blocks_total", "Unsolicited blocks over a budget.", func(s *status) uint64 { return s.Fetching.DroppedBlockCount })
	add("requested_blocks_total", "Blocks and headers requested from peers.", func(s *status) uint64 { return s.Fetching.RequestedBlockCount })
	add("request_timeouts_total", "Requests that a peer did not respond to.", func(s *status) uint64 { return s.Fetching.RequestTimeoutCount })
	add("pull_mode_entries_total", "Times that the node lagged and left the block broadcast.", func(s *status) uint64 { return s.Fetching.PullModeCount })
	add("history_segments_total", "Finalized segments received.", func(s *status) uint64 { return s.Fetching.HistorySegmentCount })
	add("rejected_history_total", "Finalized segments refused.", func(s *status) uint64 { return s.Fetching.RejectedHistoryCount })
	add("tie_break_views_total", "Tie-break views entered.", func(s *status) uint64 { return s.Voting.Statistics.TieBreakViewCount })
	add("nominated_views_total", "Views or turns in which this signer followed a nominator.", func(s *status) uint64 { return s.Voting.Statistics.TieBreakViewCount })
	add("checkpoints_total", "Finalizations received.", func(s *status) uint64 { return s.Voting.Statistics.FinalizationCount })
	add("conflicting_anchors_total", "Notarizations that conflicted with the previous one.", func(s *status) uint64 { return s.Voting.Statistics.ConflictCount })
	add("uncited_tip_blocks_total", "Own blocks that left an accepted tip uncited.", func(s *status) uint64 { return s.Statistics.UncitedTipBlockCount })
	add("tie_overrides_total", "Own blocks whose selected parent won a tie against a higher blue score.", func(s *status) uint64 { return s.Statistics.TieOverrideCount })
	add("reversed_entries_total", "Tentative entries that a reorganization undid.", func(s *status) uint64 { return s.Statistics.ReversedEntryCount })
	add("skipped_views_total", "Views with a skip certificate.", func(s *status) uint64 { return s.Voting.Statistics.SkippedViewCount })
	add("certificate_requests_total", "Pulls of missing certificates.", func(s *status) uint64 { return s.Voting.Statistics.CertificateRequestCount })
	add("relayed_votes_total", "Own votes sent to relays only.", func(s *status) uint64 { return s.VoteRouting.RelayedVoteCount })
	add("vote_fallbacks_total", "Relayed votes sent to all signers after a timeout.", func(s *status) uint64 { return s.VoteRouting.FallbackCount })
	add("double_votes_total", "Conflicting votes seen.", func(s *status) uint64 { return s.Voting.Statistics.DoubleVoteCount })
	add("unlogged_own_votes_total", "Votes with this node's key that its log lacks.", func(s *status) uint64 { return s.Voting.Statistics.UnloggedOwnVoteCount })
	add("producer_queue_taken_batches_total", "Queued batches that this producer put in a block.", func(s *status) uint64 { return s.Queue.TakenCount })
	add("producer_queue_duplicate_batches_total", "Batches that were already queued or in a block.", func(s *status) uint64 { return s.Queue.DuplicateCount })
	add("producer_queue_unauthorized_batches_total", "Batches whose key has no authority.", func(s *status) uint64 { return s.Queue.UnauthorizedCount })
	add("producer_queue_stale_batches_total", "Batches dropped after their last slot.", func(s *status) uint64 { return s.Queue.StaleCount })
	add("producer_queue_over_quota_batches_total", "Batches refused for a byte quota or a peak rate.", func(s *status) uint64 { return s.Queue.OverQuotaCount })
	add("producer_queue_overflow_batches_total", "Batches evicted from a full queue.", func(s *status) uint64 { return s.Queue.OverflowCount })
	add("dropped_future_votes_total", "Votes too far above the current view.", func(s *status) uint64 { return s.Voting.Statistics.FutureMessageDropCount })
}

func registerGauges(n *node, factory promauto.Factory) {
	type snapshot = statusSnapshot
	add := func(name, help string, getValue func(*snapshot) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(n.status.Load()) })
	}
	add("ready", "1 if the node is ready.", func(*snapshot) float64 { return convertBool(n.GetStatus().State == client.NodeReady) })
	add("is_signer", "1 if the member is a signer.", func(*snapshot) float64 { return convertBool(n.network.GetCurrentEpoch().IsSigner(n.self)) })
	add("is_voting", "1 if this node votes.", func(s *snapshot) float64 { return convertBool(n.isVoting(s)) })
	add("disk_available_bytes", "Free space on the data directory's file system.", func(*snapshot) float64 {
		usage, err := n.fileSystem.GetDiskUsage(n.DataDirectory)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes)
	})
	add("producer_queue_batches", "Batches that wait for this producer's next block.", func(s *snapshot) float64 { return float64(s.core.Queue.BatchCount) })
	add("producer_queue_bytes", "Size of the queued batches.", func(s *snapshot) float64 { return float64(s.core.Queue.SizeBytes) })
	add("checkpoint_age_seconds", "Age of the last committed checkpoint.", func(*snapshot) float64 {
		return n.getSlotAge(n.state.GetHead().Checkpoint.Slot).Seconds()
	})
	add("account_pool_bytes", "Size of the pool for accounts opened after genesis.", func(s *snapshot) float64 { return float64(s.accountPool.CapacityBytes) })
	add("account_pool_used_bytes", "Use of the account pool by all members.", func(s *snapshot) float64 { return float64(s.accountPool.UsedBytes) })
	add("account_pool_member_used_bytes", "Use of the account pool by this member.", func(s *snapshot) float64 { return float64(s.accountPool.MemberUsedBytes) })
	add("account_pool_member_limit_bytes", "What this member's use of the account pool can reach.", func(s *snapshot) float64 { return float64(s.accountPool.MemberLimitBytes) })
	add("tips", "Tips of the DAG.", func(s *snapshot) float64 { return float64(s.core.TipCount) })
	add("pending_blocks", "Blocks that wait for a dependency.", func(s *snapshot) float64 { return float64(s.core.Fetching.PendingCount) })
	add("unfinalized_operations", "Operations above the final block.", func(s *snapshot) float64 { return float64(s.core.Unfinalized.Operations) })
	add("largest_reorganization_entries", "Most tentative entries undone at once.", func(s *snapshot) float64 { return float64(s.core.Statistics.LargestReorganization) })
	add("reachable_signers", "Signers with a live connection.", func(s *snapshot) float64 { return float64(s.report.Finality.ReachableSignerCount) })
	add("quorum", "Signers that a certificate needs.", func(s *snapshot) float64 { return float64(s.report.Finality.Quorum) })
	add("equivocators", "Items of evidence against members.", func(s *snapshot) float64 { return float64(len(s.report.Evidence)) })
	add("clock_offset_seconds", "Median offset of the peers' clocks.", func(s *snapshot) float64 { return float64(s.report.ClockOffsetMs) / 1000 })
	add("event_queue_length", "Messages that wait for the protocol logic.", func(*snapshot) float64 { return float64(len(n.replica.Load().events)) })
	add("commit_queue_length", "Checkpoints that wait for the state store.", func(*snapshot) float64 { return float64(n.replica.Load().GetBacklog().CommitCount) })
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
