package labnet

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadFaultsNamesTheInvalidFault(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	for fault, expected := range map[string]string{
		`{"action": "burn", "members": [1]}`:                         `fault 2: action "burn"`,
		`{"action": "kill"}`:                                         "fault 2: members is required",
		`{"action": "kill", "members": [-1]}`:                        "fault 2: member -1",
		`{"action": "kill", "members": [1], "at_seconds": -1}`:       "fault 2: at_seconds",
		`{"action": "kill", "member": 1}`:                            `unknown field "member"`,
		`{"action": "partition", "sides": [[0, 1]]}`:                 "fault 2: sides",
		`{"action": "partition", "sides": [[0, 1], [1]]}`:            "fault 2: member 1 is repeated",
		`{"action": "lie", "members": [1]}`:                          "fault 2: behaviors",
		`{"action": "lie", "members": [0], "behaviors": ["silent"]}`: "fault 2: member 0 is repeated",
	} {
		require.NoError(t, os.WriteFile(path, []byte(`[{"action": "lie", "members": [0], "behaviors": ["censor"]}, `+fault+"]"), 0o600))
		if _, err := ReadFaults(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q in it", fault, err, expected)
		}
	}
}

func TestPastFaultsLeaveOnlyTheirEffect(t *testing.T) {
	future := Fault{AtSeconds: 20, Action: ActionRestart, Members: []int{1}}
	actual := collapseFaults([]Fault{
		future,
		{AtSeconds: 1, Action: ActionWipe, Members: []int{0, 1}},
		{AtSeconds: 2, Action: ActionRestart, Members: []int{0}},
		{AtSeconds: 3, Action: ActionPause, Members: []int{1, 2}},
		{AtSeconds: 4, Action: ActionResume, Members: []int{1, 2}},
	}, 10*time.Second)
	if expected := []Fault{{AtSeconds: 10, Action: ActionKill, Members: []int{1}}, future}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("faults %+v, expected %+v", actual, expected)
	}
}

func TestNodeLearnsWhenItsLieStarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), conditionsFileName)
	conditions := Conditions{Network: NetworkLAN, Faults: []Fault{{AtSeconds: 2, Action: ActionByzantine, Members: []int{3}, Behaviors: []string{"one"}}}}
	require.NoError(t, conditions.writeFile(path))
	synctest.Test(t, func(t *testing.T) {
		emulator, err := NewEmulator(t.Context(), path, 3)
		require.NoError(t, err)
		attack, _ := emulator.FindAttack()
		if _, isKnown := attack.GetStartTime(); isKnown {
			t.Error("the start time is known before the load is scheduled")
		}
		conditions.LoadStart = time.Now()
		require.NoError(t, conditions.writeFile(path))
		time.Sleep(2 * loadStartPollInterval)
		if actual, _ := attack.GetStartTime(); !actual.Equal(conditions.LoadStart.Add(2 * time.Second)) {
			t.Errorf("start time %v, expected 2 s after %v", actual, conditions.LoadStart)
		}
	})
}

func TestHostsServeOneRegionAndShareRolesEvenly(t *testing.T) {
	signerCounts := make([]int, 50)
	for member := range 100 {
		host := (&Spec{Hosts: make([]string, len(signerCounts))}).GetHostIndex(member)
		if signerCounts[host]++; host/10 != member%5 {
			t.Errorf("member %d is on host %d of another region", member, host)
		}
	}
	if slices.Max(signerCounts) != 2 {
		t.Errorf("signers per host %v, expected 2 each", signerCounts)
	}
}
