package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

func runOnFakeCluster(t *testing.T, options Options, defects defects) *Report {
	options.RatePerSecond, options.Duration, options.Cluster = 400, time.Second, labnet.Spec{NodeCount: 4, Seed: 5}
	r, err := newRun(newTestPlan(t, options), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if defects.losesAcknowledged {
		r.debtorEventTimeout = time.Second
	}
	report, err := r.executePlan(t.Context(), startFakeCluster(t, r.accounts, defects), nil, func(context.Context, time.Time) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestRunReachesTheRightVerdict(t *testing.T) {
	var runs sync.WaitGroup // The runs mostly wait, so they overlap whatever the number of cores.
	for name, test := range map[string]struct {
		options          Options
		defects          defects
		expectedRule     history.Rule
		expectedInfinite bool
	}{
		"single requests":      {},
		"bulk requests":        {options: Options{SubmitMode: "bulk"}},
		"connection resets":    {defects: defects{resetsConnections: true}},
		"refusals":             {defects: defects{refusesSome: true}, expectedInfinite: true},
		"refusals in overload": {options: Options{Scenario: "overload"}, defects: defects{refusesSome: true}},
		"lost acknowledgments": {defects: defects{losesAcknowledged: true}, expectedRule: history.RuleLostTransfer, expectedInfinite: true},
		"created money":        {defects: defects{createsMoney: true}, expectedRule: history.RuleWrongBalance},
		"410 without a wipe":   {defects: defects{prunesRepeats: true}, expectedRule: history.RuleLostHistory},
		"diverging node":       {defects: defects{reportsWrongRoot: true}, expectedRule: history.RuleDivergence},
	} {
		runs.Go(func() {
			t.Run(name, func(t *testing.T) {
				report, text := runOnFakeCluster(t, test.options, test.defects), &strings.Builder{}
				if _, err := json.Marshal(report); err != nil || report.WriteText(text) != nil {
					t.Fatalf("encode the report: %v", err)
				}
				rules := slices.Collect(maps.Keys(report.History.Violations))
				if len(rules) > 1 || append(rules, "")[0] != test.expectedRule || report.HasViolation() == strings.Contains(text.String(), "no violation") {
					t.Errorf("expected rule %q, actual report:\n%s", test.expectedRule, text)
				}
				if isInfinite := report.Latency.P99 == infinity; isInfinite != test.expectedInfinite || (isInfinite && !report.HasMissedLimit()) {
					t.Errorf("expected an infinite p99 and a missed limit: %t, actual report:\n%s", test.expectedInfinite, text)
				}
				if result := report.History; result.EntryCount < 300 || result.EventCount < 600 || result.BalanceCount == 0 || result.CheckpointCount == 0 {
					t.Errorf("expected evidence of every kind, actual %+v", result)
				}
			})
		})
	}
	runs.Wait()
}

func TestWipeDoesNotExcuseEventsAfterTheRecovery(t *testing.T) {
	r, err := newRun(newTestPlan(t, Options{RatePerSecond: 400, Duration: time.Second, Cluster: labnet.Spec{NodeCount: 4}}), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	r.debtorEventTimeout = time.Second
	r.wipedMembers, r.Spec.Faults = []int{2}, []labnet.Fault{{AtSeconds: -10, Action: labnet.ActionWipe, Members: []int{2}}}
	report, err := r.executePlan(t.Context(), startFakeCluster(t, r.accounts, defects{prunesEvents: true}), nil, func(context.Context, time.Time) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	if actual := report.History.Violations; len(actual) != 1 || !strings.Contains(fmt.Sprint(actual[history.RuleLostHistory]), "continue at position 1048576") {
		t.Errorf("expected only the skipped events as a violation, actual %v", actual)
	}
}

func TestQuantilesCountInfiniteLatencies(t *testing.T) {
	var h histogram
	for milliseconds := range time.Duration(995) {
		h.recordLatency((milliseconds + 1) * time.Millisecond)
	}
	for range 5 {
		h.recordLatency(never)
	}
	if expected, actual := (Latency{1000, 5, 0.5, 0.99, infinity, infinity}), h.summarizeLatency(); actual != expected {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

func TestUsageAccumulatesAcrossARestart(t *testing.T) {
	var u usage
	for index, scrape := range [][2]float64{{1, 5}, {1, 8}, {2, 9}, {2, 10}} {
		u.addScrape(time.Duration(index)*time.Second, map[string]float64{metricStartTime: scrape[0], metricCPUSeconds: scrape[1]})
	}
	if actual := u.increases[metricCPUSeconds]; actual != 13 {
		t.Fatalf("expected 13 CPU seconds, actual %v", actual)
	}
}

func TestRecoveryIsMeasuredFromTheRepair(t *testing.T) {
	r, err := newRun(newTestPlan(t, Options{Scenario: "power-loss", RatePerSecond: 100, Cluster: labnet.Spec{NodeCount: 4}}), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	const second = time.Second // The nodes are down from 20 s to 30 s.
	for index := range 4 {
		r.nodes = append(r.nodes, &node{statuses: []statusSample{
			{receivedAt: 31 * second, checkpointAt: 19 * second, isReady: true},
			{receivedAt: time.Duration(34+index) * second, checkpointAt: 33 * second, isReady: true},
		}})
	}
	for index, request := range r.record.Workload.Requests {
		if request.ScheduledAt < 18*second || request.ScheduledAt > 45*second {
			r.responseTimes[index] = timestamp((request.ScheduledAt + second).Milliseconds())
		}
	}
	l := r.measureLatencies()
	if expected, actual := (Recovery{FinalityResume: 4, CatchUp: 7, NormalLatency: 20}), *r.measureRecovery(l); actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
	leadIn, outage, recovery := l.byPhase[0].all.summarizeLatency(), l.byPhase[1].all.summarizeLatency(), l.byPhase[2].all.summarizeLatency()
	if leadIn.InfiniteCount != 0 || outage.Count != 0 || recovery.P99 != infinity {
		t.Errorf("expected only the failures after the catch-up to count, actual %+v, %+v and %+v", leadIn, outage, recovery)
	}
}
