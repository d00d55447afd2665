package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

func newTestPlan(t *testing.T, options Options) *Plan {
	t.Helper()
	options.Scenario, options.AccountCount = cmp.Or(options.Scenario, "steady"), 20_000
	plan, err := NewPlan(options)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestEveryScenarioHasContiguousPhases(t *testing.T) {
	for _, scenario := range Scenarios {
		for _, nodeCount := range []int{0, 4, 7, 400} {
			if scenario.fault == faultCommitteeChange && nodeCount > 0 {
				nodeCount = max(nodeCount, 8) // Two disjoint committees of 4.
			}
			plan := newTestPlan(t, Options{Scenario: scenario.Name, RatePerSecond: 1, Cluster: labnet.Spec{NodeCount: nodeCount}})
			_, duration, err := plan.buildWorkload()
			phases, end := plan.buildPhases(duration), time.Duration(0)
			for _, phase := range phases {
				if phase.start != end || phase.end <= phase.start {
					t.Errorf("%s: phases %+v", scenario.Name, phases)
				}
				end = phase.end
			}
			if err != nil || end != duration || phases[len(phases)-1].p99 != scenario.p99 {
				t.Errorf("%s: duration %v, phases %+v, error %v", scenario.Name, duration, phases, err)
			}
		}
	}
}

func TestAThirdOfEachRoleIsFaultyAndGetsNoLoad(t *testing.T) {
	hosts := strings.Fields(strings.Repeat("host ", 50))
	for _, test := range []struct {
		options  Options
		expected [3]int // Producers, signers and members.
	}{
		{Options{Scenario: "crash"}, [3]int{5, 5, 5}},
		{Options{Scenario: "byzantine", Cluster: labnet.Spec{NodeCount: 400}}, [3]int{16, 33, 33}},
		{Options{Scenario: "crash", Cluster: labnet.Spec{NodeCount: 400, Hosts: hosts}, LoadStart: time.Unix(2e9, 0)}, [3]int{16, 33, 16*8 + 1}},
	} {
		plan := newTestPlan(t, test.options)
		faulty := plan.Spec.Faults[0].Members
		if actual := [3]int{countBelow(faulty, plan.Spec.ProducerCount), countBelow(faulty, plan.Spec.SignerCount), len(faulty)}; actual != test.expected {
			t.Errorf("expected %v, actual %v", test.expected, actual)
		}
		if len(plan.senders)+len(faulty) != plan.Spec.NodeCount || slices.Contains(plan.senders, faulty[0]) {
			t.Errorf("senders %v are not the complement of %v", plan.senders, faulty)
		}
	}
}

func TestPartitionsLeaveTheExpectedMembersWithoutAQuorum(t *testing.T) {
	for scenario, expected := range map[string]string{
		"partition-region":      "10 producers, 20 signers, 80 members; 80 without a quorum",
		"partition-split":       "20 producers, 40 signers, 160 members; 400 without a quorum",
		"partition-split-roles": "40 producers, 40 signers, 160 members; 400 without a quorum",
	} {
		plan := newTestPlan(t, Options{Scenario: scenario, Cluster: labnet.Spec{NodeCount: 400}})
		side := plan.Spec.Faults[0].Sides[0]
		actual := fmt.Sprintf("%d producers, %d signers, %d members; %d without a quorum", countBelow(side, 50), countBelow(side, 100), len(side), len(slices.Concat(plan.outages...)))
		if actual != expected || len(plan.senders) != 400 {
			t.Errorf("%s: expected %q, actual %q with %d senders", scenario, expected, actual, len(plan.senders))
		}
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]Options{
		"--scenario":    {Scenario: "unknown"},
		"--rate":        {RatePerSecond: -1},
		"--network":     {Cluster: labnet.Spec{Network: "fast"}},
		"--load-start":  {Cluster: labnet.Spec{Hosts: []string{"host"}}},
		"--behaviors":   {Behaviors: []string{"silent"}},
		"--submit":      {Scenario: "steady-client-signed", SubmitMode: "bulk"},
		"nodes":         {Cluster: labnet.Spec{NodeCount: 3}},
		"twice as many": {Scenario: "committee-change", Cluster: labnet.Spec{NodeCount: 7}},
		"account":       {Cluster: labnet.Spec{NodeCount: 400}},
	} {
		options.Scenario, options.AccountCount = cmp.Or(options.Scenario, "steady"), 1000
		if _, err := NewPlan(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error about %s, actual %v", expected, err)
		}
	}
}
