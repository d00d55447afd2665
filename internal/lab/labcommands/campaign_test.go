package labcommands

import (
	"strings"
	"testing"
	"time"
)

func buildTestTimetable(hostIndex int, runFlags ...string) ([]campaignRun, error) {
	c := campaign{start: "2027-03-01T12:00:00Z", runFlags: runFlags, setupDuration: 30 * time.Second, drainDuration: 10 * time.Second, checkRatePerSecond: 100_000, hostIndex: hostIndex}
	return c.buildTimetable(strings.Fields("--nodes 10 --accounts 1000 --duration 60s --hosts a,b,c,d,e"))
}

func TestRunsFollowEachOtherAndOverrideSharedFlags(t *testing.T) {
	runs, err := buildTestTimetable(-1, "steady", "crash --nodes 20")
	if err != nil {
		t.Fatal(err)
	}
	// 30 s of setup, 75 s of load, 10 s to drain, and 8 s for 600,000 entries.
	if expected, actual := "2027-03-01T12:02:33Z", formatTime(runs[1].plan.GetLoadStart()); actual != expected || !runs[1].start.Equal(runs[0].end) {
		t.Errorf("expected the second load at %s, actual %s in %+v", expected, actual, runs)
	}
	if first, second := runs[0].plan.Spec, runs[1].plan.Spec; first.NodeCount != 10 || second.NodeCount != 20 || first.StartTime.Equal(second.StartTime) {
		t.Errorf("expected ledgers of 10 and 20 nodes with different start times, actual %+v and %+v", first, second)
	}
}

func TestInvalidRunIsRefusedBeforeTheFirstStarts(t *testing.T) {
	for expected, runFlags := range map[string]string{"--scenario": "unknown", "not a flag": "steady crash", "--released-binary": "upgrade"} {
		if _, err := buildTestTimetable(0, "steady", runFlags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("--run %q: expected an error about %q, actual %v", runFlags, expected, err)
		}
	}
}

func TestHostMayHaveNoNodeInOneRun(t *testing.T) {
	runs, err := buildTestTimetable(4, "steady --nodes 4")
	if err == nil {
		err = (&campaign{hostIndex: 4}).hostRun(t.Context(), nil, runs[0])
	}
	if err != nil {
		t.Errorf("expected the host to skip the run, actual %v", err)
	}
}
