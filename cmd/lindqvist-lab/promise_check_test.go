package main

import (
	"context"
	"errors"
	"io"
	"os"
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
	requirePromisesHeld(t, verdicts)
}

func requirePromisesHeld(t *testing.T, verdicts []promisecheck.Verdict) {
	t.Helper()
	for _, verdict := range verdicts {
		if verdict.ViolationCount > 0 || (verdict.Name == "finality" && verdict.CheckCount == 0) {
			t.Errorf("expected checks and no violation, actual %+v", verdict)
		}
	}
}

func TestVerdictsFollowAFailedFaultAndGovernanceAction(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	plan, err := bench.NewPlan(bench.Options{Scenario: "steady", AccountCount: 100, Cluster: labnet.Spec{NodeCount: 4, Network: "lan", Seed: 1}})
	devnettest.RequireNoError(t, err)
	plan.Spec.Faults = []labnet.Fault{ // The restore fails, because there is no backup.
		{AtSeconds: 1, Action: labnet.ActionRestoreBackup, Members: []int{3}}, {AtSeconds: 1.1, Action: labnet.ActionRestart, Members: []int{3}},
	}
	governanceErr := errors.New("the vote failed")
	verdicts, err := promisecheck.Run(t.Context(), promisecheck.Options{
		Spec: plan.Spec, RatePerSecond: 100, Duration: 3 * time.Second, Progress: t.Output(),
		RunGovernance: func(context.Context, labnet.Description, time.Time, io.Writer) error { return governanceErr },
	})
	if len(verdicts) == 0 || !errors.Is(err, governanceErr) || !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("expected verdicts and both failures, actual %d verdicts and error %v", len(verdicts), err)
	}
	requirePromisesHeld(t, verdicts)
}
