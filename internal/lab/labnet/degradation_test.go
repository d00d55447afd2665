package labnet

import (
	"io"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newDegradedEmulator returns the emulator of member 0, which is degraded from 1 s to 11 s.
func newDegradedEmulator(conditions Conditions, degradation Degradation) *Emulator {
	conditions.LoadStart = time.Now()
	conditions.Faults = []Fault{{AtSeconds: 1, Action: ActionDegrade, Members: []int{0}, Degradation: degradation}, {AtSeconds: 11, Action: ActionRecover}}
	return newTestEmulator(conditions)
}

type discardingSocket struct{ socket }

func (discardingSocket) Write(data []byte) (int, error) { return io.Discard.Write(data) }

func measureDuration(t *testing.T, count int, operation func() error) time.Duration {
	start := time.Now()
	for range count {
		require.NoError(t, operation())
	}
	return time.Since(start).Round(100 * time.Millisecond)
}

func TestDegradationsLastUntilTheRecovery(t *testing.T) {
	measureDelay := func(_ *testing.T, e *Emulator) time.Duration { return e.newLink(1).drawTransitTime(1) }
	for name, test := range map[string]struct {
		conditions                        Conditions
		degradation                       Degradation
		measure                           func(*testing.T, *Emulator) time.Duration
		expectedHealthy, expectedDegraded time.Duration
	}{
		"added delay":             {Conditions{Network: NetworkWAN}, Degradation{DelayMs: 200}, measureDelay, 45 * time.Millisecond, 245 * time.Millisecond},
		"doubled real delay":      {Conditions{Network: NetworkWAN, HostNetwork: NetworkWAN}, Degradation{DoublesDelay: true}, measureDelay, 0, 45 * time.Millisecond},
		"harsh on top of the wan": {Conditions{Network: NetworkHarsh, HostNetwork: NetworkWAN}, Degradation{DoublesDelay: true}, measureDelay, 255 * time.Millisecond, 555 * time.Millisecond},
		"clock": {degradation: Degradation{ClockOffsetMs: -800}, expectedDegraded: -800 * time.Millisecond, measure: func(_ *testing.T, e *Emulator) time.Duration {
			return time.Until(e.NewClock().GetWallTime())
		}},
		"bandwidth": {degradation: Degradation{MbitPerSecond: 8}, expectedDegraded: time.Second, measure: func(t *testing.T, e *Emulator) time.Duration {
			limit := e.newBandwidthLimit()
			return measureDuration(t, 10, func() error { // Ten connections share the limit.
				_, err := limit.wrapSocket(discardingSocket{}).Write(make([]byte, 100_000))
				return err
			})
		}},
		"disk": {degradation: Degradation{DiskOperationsPerSecond: 4}, expectedDegraded: time.Second, measure: func(t *testing.T, e *Emulator) time.Duration {
			file, err := e.NewFileSystem().Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			defer file.Close()
			return measureDuration(t, 3, file.SyncData)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				emulator := newDegradedEmulator(test.conditions, test.degradation)
				for step, expected := range []time.Duration{test.expectedHealthy, test.expectedDegraded, test.expectedHealthy} {
					if actual := test.measure(t, emulator); actual != expected {
						t.Errorf("step %d: expected %v, actual %v", step, expected, actual)
					}
					time.Sleep(6 * time.Second)
				}
			})
		})
	}
}

func TestUnevenRegionsGetHostsInProportion(t *testing.T) {
	spec, hostCounts := Spec{NodeCount: 400, IsUneven: true, Hosts: make([]string, 40)}, make([]int, 5)
	for hostIndex := range spec.Hosts {
		members := spec.ListHostMembers(hostIndex)
		region := spec.GetRegionIndex(members[0])
		hostCounts[region]++
		if len(members) != 10 || slices.ContainsFunc(members, func(member int) bool { return spec.GetRegionIndex(member) != region }) {
			t.Errorf("host %d has the members %v, expected 10 of one region", hostIndex, members)
		}
	}
	if expected := []int{16, 10, 8, 4, 2}; !slices.Equal(hostCounts, expected) {
		t.Errorf("expected %v hosts per region, actual %v", expected, hostCounts)
	}
}
