package outboxservice

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// slowOperationMs selects the timelines that operators ask about, which faster ones never evict.
const slowOperationMs = 3000

type stage uint8

const (
	stageAccepted stage = iota
	stageSent
	stageIncluded
	stageFinal
	stageCount
)

// timeline holds the time of each stage in Unix milliseconds, or 0. An operation that was restored from the log
// has no time of acceptance.
type timeline [stageCount]int64

// paymentMonitor observes the operations that this node accepted. Nothing in it is durable or affects them.
type paymentMonitor struct {
	config          *Config
	startTimeMs     int64
	finalitySeconds prometheus.Histogram
	outcomes        *prometheus.CounterVec
	finalOutcomes   prometheus.Counter // The usual element of outcomes.
	// rejectionReasons is the set of the reasons that have a series in outcomes.
	rejectionReasons map[string]bool

	mutex sync.Mutex
	// restoredTimesMs estimates when each restored operation of pending was accepted, which the log does not hold.
	restoredTimesMs map[protocol.OperationKey]int64
	pending         map[protocol.OperationKey]*timeline // The outbox's limits bound it.
	pendingCounts   [protocol.MaxMemberCount]int32
	reserved        map[protocol.OperationKey]bool          // The accepted transfers that await a decision.
	earlyDecisions  map[protocol.OperationKey]outcomeLabels // Of elements of pending.
	fast, slow      timelineCache
	accounts        accountWatch
}

func newPaymentMonitor(config *Config) *paymentMonitor {
	factory := promauto.With(config.Registerer)
	m := &paymentMonitor{
		config: config, startTimeMs: config.GetTime().UnixMilli(), pending: map[protocol.OperationKey]*timeline{}, restoredTimesMs: map[protocol.OperationKey]int64{},
		reserved: map[protocol.OperationKey]bool{}, earlyDecisions: map[protocol.OperationKey]outcomeLabels{}, rejectionReasons: map[string]bool{},
		accounts: accountWatch{accounts: map[string]*watchedAccount{}, getBalance: func(name string) (uint64, bool) {
			account, exists := config.Store.GetAccount(config.Self, []byte(name))
			return account.Balance, exists
		}},
		finalitySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lindqvist_transfer_finality_seconds", Help: "Time from this node's acceptance of a transfer to its final position.",
			Buckets: []float64{0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 8, 15, 30, 60, 300},
		}),
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lindqvist_transfer_outcomes_total", Help: "Transfers that this node accepted, by outcome and ISO 20022 reason. A reserved one counts again at its decision.",
		}, []string{"status", "reason"}),
	}
	m.finalOutcomes = m.outcomes.WithLabelValues(outbox.StatusFinal.String(), "")
	reasons := slices.Clone(decisionReasons)
	for outcome := range protocol.Outcome(math.MaxUint8) {
		if reason, _ := outcome.GetReason(); reason != "" {
			reasons = append(reasons, reason)
		}
	}
	for _, reason := range reasons { // Prometheus sees no increase in a first sample.
		m.outcomes.WithLabelValues(outbox.StatusRejected.String(), reason)
		m.rejectionReasons[reason] = true
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_incoming_reservations", Help: "Transfers that await a decision of this node's member."}, m.countIncomingReservations)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_oldest_pending_transfer_seconds", Help: "Age of the oldest accepted operation that has no position yet. After a restart, estimated from its expiry."},
		func() float64 { return m.getOldestPendingAge().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_low_balance_accounts", Help: "Frequently debited accounts that are nearly empty. The status names them."},
		func() float64 { return float64(len(m.listLowAccounts())) })
	return m
}

// ObserveAttempt implements outbox.Observer.
func (m *paymentMonitor) ObserveAttempt(now time.Time, operation *protocol.Operation, isRestored bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var times timeline
	if isRestored {
		lifetimeMs := m.config.Network.GetCurrentEpoch().Parameters.DefaultLifetimeMs
		m.restoredTimesMs[operation.GetKey()] = min(m.startTimeMs, operation.ExpiresAtMs-lifetimeMs)
	} else {
		times[stageAccepted] = now.UnixMilli()
	}
	m.pending[operation.GetKey()] = &times
	m.pendingCounts[operation.Member]++
	if operation.Kind == protocol.KindTransfer && operation.Member == m.config.Self {
		m.accounts.recordDebit(now, operation.DebitAccount, operation.Amount)
	}
}

// ObserveResolution implements outbox.Observer.
func (m *paymentMonitor) ObserveResolution(operation *protocol.Operation, resolution outbox.Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key, nowMs := operation.GetKey(), m.config.GetTime().UnixMilli()
	times, hasPosition := *cmp.Or(m.pending[key], &timeline{}), resolution.Err == nil && resolution.HasPosition()
	delete(m.pending, key)
	delete(m.restoredTimesMs, key)
	m.pendingCounts[operation.Member]--
	durationMs := nowMs - m.getAcceptanceTimeMs(times)
	if hasPosition {
		times[stageFinal] = nowMs
	}
	switch {
	case resolution.Err != nil:
	case durationMs >= slowOperationMs:
		m.slow.addTimeline(key, times)
	default:
		m.fast.addTimeline(key, times)
	}
	m.recordReservationLocked(key, resolution)
	if operation.Kind != protocol.KindTransfer {
		return
	}
	if hasPosition && resolution.Status == outbox.StatusFinal {
		m.finalOutcomes.Inc()
	} else {
		m.outcomes.WithLabelValues(getOutcomeLabels(resolution)).Inc()
	}
	if hasPosition {
		m.finalitySeconds.Observe(float64(durationMs) / 1000)
	}
}

func getOutcomeLabels(resolution outbox.Result) (status, reason string) {
	if resolution.Err != nil {
		return "error", ""
	}
	reason, _ = resolution.Outcome.GetReason()
	return resolution.Status.String(), reason
}

// getAcceptanceTimeMs returns the start of the process for a restored operation.
func (m *paymentMonitor) getAcceptanceTimeMs(times timeline) int64 {
	return cmp.Or(times[stageAccepted], m.startTimeMs)
}

func (m *paymentMonitor) recordEnvelope(envelope protocol.Envelope) {
	if message, hasBatches := envelope.Message.(*submission.BatchMessage); hasBatches {
		m.recordStage(m.config.GetTime(), stageSent, message.Batches)
	}
}

// recordStage keeps the first time at which each pending operation of batches reached a stage.
func (m *paymentMonitor) recordStage(now time.Time, reached stage, batches []*protocol.Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, batch := range batches {
		if m.pendingCounts[batch.Member] == 0 {
			continue
		}
		for index := range batch.Operations {
			key := batch.Operations[index].GetKey()
			if times, isPending := m.pending[key]; isPending && times[reached] == 0 {
				times[reached] = now.UnixMilli()
			}
		}
	}
}

func (m *paymentMonitor) getOldestPendingAge() (age time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	nowMs := m.config.GetTime().UnixMilli()
	for key, times := range m.pending {
		age = max(age, time.Duration(nowMs-cmp.Or(times[stageAccepted], m.restoredTimesMs[key]))*time.Millisecond)
	}
	return age
}

func (m *paymentMonitor) listLowAccounts() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.accounts.listLowAccounts(m.config.GetTime())
}

// ListLowBalanceAccounts returns the frequently debited accounts of the node's member that are nearly empty, sorted.
func (s *Service) ListLowBalanceAccounts() []string { return s.monitor.listLowAccounts() }

// FindTimeline describes the latest attempt with key. It returns nil unless this process accepted it recently.
func (s *Service) FindTimeline(key protocol.OperationKey) *client.Timeline {
	m := s.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var latest timeline
	for _, times := range []timeline{*cmp.Or(m.pending[key], &timeline{}), m.fast.findTimeline(key), m.slow.findTimeline(key)} {
		if times[stageAccepted] > latest[stageAccepted] {
			latest = times
		}
	}
	if latest[stageAccepted] == 0 {
		return nil
	}
	getTime := func(reached stage) time.Time {
		if latest[reached] == 0 {
			return time.Time{}
		}
		return time.UnixMilli(latest[reached]).UTC()
	}
	return &client.Timeline{AcceptedAt: getTime(stageAccepted), SentAt: getTime(stageSent), IncludedAt: getTime(stageIncluded), FinalAt: getTime(stageFinal)}
}
