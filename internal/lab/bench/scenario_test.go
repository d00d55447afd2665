package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

func TestPhasesHaveTheRequiredLimits(t *testing.T) {
	for expected, options := range map[string]Options{
		"lead-in 3, load 1.2":                         {Scenario: "steady"},
		"lead-in 5, lie 4.5":                          {Scenario: "harsh-byzantine"},
		"lead-in 5, lie 7.2":                          {Scenario: "harsh-byzantine", Behaviors: []string{"boundary"}},
		"lead-in 3, load 2, lie 3.5":                  {Scenario: "large"},
		"lead-in 3, upgrade 6, activate 6":            {Scenario: "upgrade"},
		"lead-in 3, lie 8, double delay 8, recover 8": {Scenario: "delay-step"},
		"lead-in 3, clocks 3, delay 3, loss 3, pauses 3, bandwidth 3, disk 3, partition 3": {Scenario: "gray"},
	} {
		plan := newTestPlan(t, options)
		var descriptions []string
		for _, phase := range plan.buildPhases(plan.GetLoadEnd().Sub(plan.GetLoadStart())) {
			descriptions = append(descriptions, fmt.Sprint(phase.name, " ", phase.p99.Limit))
		}
		if actual := strings.Join(descriptions, ", "); actual != expected {
			t.Errorf("%s: expected %q, actual %q", options.Scenario, expected, actual)
		}
	}
}

func TestUpgradeReplacesEveryNodeAndSpreadsTheSigners(t *testing.T) {
	var order []int
	for _, fault := range newTestPlan(t, Options{Scenario: "upgrade", Cluster: labnet.Spec{NodeCount: 400}}).Spec.Faults {
		if fault.Action == labnet.ActionUpgrade {
			order = append(order, fault.Members...)
		}
	}
	for group := range slices.Chunk(order, 40) {
		if actual := countBelow(group, 100); actual != 10 {
			t.Errorf("%d of the consecutive members %v are signers, expected 10", actual, group)
		}
	}
	if actual := slices.Sorted(slices.Values(order)); !slices.Equal(actual, listMemberRange(0, 400)) {
		t.Errorf("upgraded members %v, expected each once", actual)
	}
}

func TestGreedyMemberOffersThreeKindsOfTransfers(t *testing.T) {
	load, _, err := newTestPlan(t, Options{Scenario: "greedy", RatePerSecond: 100, Duration: 40 * time.Second}).buildWorkload()
	if err != nil {
		t.Fatal(err)
	}
	actual := map[string]int{}
	for _, request := range load.Requests {
		if request.Kind == workload.KindGreedy {
			actual[fmt.Sprint(request.Debtor, request.MemoSizeBytes, request.Amount > load.GetOpeningBalance(request.Debtor, 0))]++
		}
	}
	if expected := map[string]int{"15 0 false": 5000, "15 2048 false": 5000, "15 2048 true": 5000}; !maps.Equal(actual, expected) {
		t.Errorf("expected the counts %v by debtor, memo size and overdraft, actual %v", expected, actual)
	}
	if !slices.IsSortedFunc(load.Requests, func(a, b workload.Request) int { return cmp.Compare(a.ScheduledAt, b.ScheduledAt) }) {
		t.Error("the requests are not in order of time")
	}
}
