package main

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/promisecheck"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestPromisesHoldWithAnOldDisk(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	plan, err := bench.NewPlan(bench.Options{Scenario: "steady", AccountCount: 100, Cluster: labnet.Spec{NodeCount: 4, Network: "lan", Seed: 1}})
	devnettest.RequireNoError(t, err)
	for index, action := range []string{labnet.ActionCopyDisk, labnet.ActionRestart, labnet.ActionRestoreDisk, labnet.ActionRestart} {
		plan.Spec.Faults = append(plan.Spec.Faults, labnet.Fault{AtSeconds: []float64{1, 1.1, 3, 3.1}[index], Action: action, Members: []int{3}})
	}
	verdicts, err := promisecheck.Run(t.Context(), promisecheck.Options{Spec: plan.Spec, RatePerSecond: 100, Duration: 4 * time.Second, RunGovernance: plan.RunGovernance, Progress: t.Output()})
	devnettest.RequireNoError(t, err)
	for _, verdict := range verdicts {
		if verdict.ViolationCount > 0 || (verdict.Name == "finality" && verdict.CheckCount == 0) {
			t.Errorf("expected checks and no violation, actual %+v", verdict)
		}
	}
}
