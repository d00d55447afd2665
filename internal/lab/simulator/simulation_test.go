package simulator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(GCPercent)
	m.Run()
}

func newWANConfig(memberCount, producerCount, signerCount int, duration time.Duration, faults ...Fault) Config {
	return Config{
		Seed: 1, MemberCount: memberCount, ProducerCount: producerCount, SignerCount: signerCount,
		GetRoundTripTime: GetNamedNetwork("wan"),
		Duration:         duration, RecoveryTimeout: 30 * time.Second, TransfersPerSecond: 5, Faults: faults,
	}
}

func runOrFail(t *testing.T, config Config) Result {
	t.Helper()
	result, err := Run(config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// runOnEachVersion runs test in parallel for each protocol version that this build runs. The older ones need the full tier.
func runOnEachVersion(t *testing.T, test func(t *testing.T, version uint32)) {
	for version := uint32(protocol.OldestLiveVersion); version <= protocol.LatestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			if version != protocol.LatestVersion {
				testtier.RequireFull(t)
			}
			t.Parallel()
			test(t, version)
		})
	}
}

// liveVersions are the protocol versions that this build runs.
var liveVersions = []uint32{protocol.Version3, protocol.Version4, protocol.Version5}

// runVersion is runOrFail with version in genesis.
func runVersion(t *testing.T, version uint32, config Config) Result {
	t.Helper()
	config.ProtocolVersion = version
	return runOrFail(t, config)
}

func countBetween(times []time.Duration, from, to time.Duration) (count int) {
	for _, at := range times {
		if at >= from && at < to {
			count++
		}
	}
	return count
}

// checkStall requires no commit from shortly after from until to, and one within 12 s afterwards.
func checkStall(t *testing.T, result Result, from, to time.Duration) {
	t.Helper()
	if count := countBetween(result.CommitTimes, from+2*time.Second, to); count > 0 {
		t.Errorf("%d checkpoints were finalized without a quorum", count)
	}
	if countBetween(result.CommitTimes, to, to+12*time.Second) == 0 {
		t.Errorf("finality did not resume within 12 s of %s", to)
	}
}

func TestRandomFaultsKeepPromises(t *testing.T) {
	t.Parallel()
	var epochCount, segmentCount, tieBreakViewCount uint64
	RunSeeds(t.Context(), 0, testtier.SelectSeedCount(40, 600), NewRandomConfig, func(_ uint64, result Result, err error) {
		if err != nil {
			t.Error(err)
		}
		epochCount += uint64(result.FinalEpoch)
		segmentCount += result.HistorySegmentCount
		tieBreakViewCount += result.TieBreakViewCount
	})
	if epochCount == 0 || segmentCount == 0 || tieBreakViewCount == 0 {
		t.Errorf("the seeds cover %d epoch changes, %d history segments and %d tie-break views, expected some of each", epochCount, segmentCount, tieBreakViewCount)
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	for seed := range testtier.SelectSeedCount(4, 12) {
		if first, second := runOrFail(t, NewRandomConfig(seed)), runOrFail(t, NewRandomConfig(seed)); !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d took %d steps, then %d", seed, first.StepCount, second.StepCount)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const seedCount = 1000
	for name, bug := range map[string]Bug{"no chain check": BugNoSlotChainCheck, "no fsync": BugNoSyncBeforeVote, "small quorum": BugSmallQuorum} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			RunSeeds(ctx, 0, seedCount, func(seed uint64) Config {
				config := NewRandomConfig(seed)
				config.Bug = bug
				return config
			}, func(_ uint64, _ Result, err error) {
				if errors.Is(err, ErrSafety) {
					t.Logf("%.200v", err)
					cancel()
				}
			})
			if ctx.Err() == nil {
				t.Error("no seed reported a safety violation")
			}
		})
	}
}

func TestFinalityNeedsExactlyAQuorumOfOneHundredSigners(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const second = time.Second
		result := runVersion(t, version, newWANConfig(100, 50, 100, 46*second,
			Fault{Kind: FaultPowerLoss, At: 2 * second, Duration: forever, Members: listMemberRange(34, 33)},
			Fault{Kind: FaultPowerLoss, At: 8 * second, Duration: 35 * second, Members: listMemberRange(99, 1)}))
		if countBetween(result.CommitTimes, 5*second, 8*second) == 0 {
			t.Error("nothing was finalized with 33 signers down")
		}
		checkStall(t, result, 8*second, 43*second)
		if countBetween(result.RefusalTimes, 40*second, 43*second) == 0 || countBetween(result.RefusalTimes, 4*second, 35*second) > 0 {
			t.Errorf("refusals at %v, expected them only after the stall timeout", result.RefusalTimes)
		}
	})
}

func TestFinalityResumesAfterStallBeyondMergeDepth(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = 5 * time.Second, 3 * time.Minute
		for name, fault := range map[string]Fault{
			"signers down": {Kind: FaultPowerLoss, Members: listMemberRange(0, 2)},
			"even split":   {Kind: FaultPartition, Members: listMemberRange(0, 2)},
		} {
			t.Run(name, func(t *testing.T) {
				fault.At, fault.Duration = start, end-start
				config := newWANConfig(5, 5, 4, end+5*time.Second, fault)
				config.AdjustGenesis = func(genesis *protocol.Genesis) {
					genesis.Timing.MergeDepthMs, genesis.Timing.EpochGraceMs = 30_000, 1000
				}
				checkStall(t, runVersion(t, version, config), start, end)
			})
		}
	})
}

func TestNetworkResumesDaysLater(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = 5 * time.Second, 72 * time.Hour
		config := newWANConfig(5, 5, 4, end+5*time.Second, Fault{Kind: FaultPowerLoss, At: start, Duration: end - start, Members: listMemberRange(0, 5)})
		config.TransfersPerSecond = 1
		checkStall(t, runVersion(t, version, config), start, end)
	})
}

func TestSignersReturningAtDifferentTimesResumeFinality(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		var faults []Fault
		for index, member := range listMemberRange(2, 4) {
			faults = append(faults, Fault{Kind: FaultPowerLoss, At: 5 * time.Second, Duration: time.Duration(600+15*index) * time.Second, Members: []protocol.MemberIndex{member}})
		}
		checkStall(t, runVersion(t, version, newWANConfig(10, 5, 10, 660*time.Second, faults...)), 5*time.Second, 605*time.Second)
	})
}

func TestMessageRateStaysBoundedThroughDayWithoutQuorum(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const start, end = time.Minute, 24 * time.Hour
		config := newWANConfig(4, 4, 4, end+time.Minute, Fault{Kind: FaultPowerLoss, At: start, Duration: end - start, Members: listMemberRange(0, 2)})
		config.TransfersPerSecond = 0
		config.AdjustGenesis = func(genesis *protocol.Genesis) { genesis.Timing.SlotMs = 2000 }
		result := runVersion(t, version, config)
		checkStall(t, result, start, end)
		if messagesPerSecond := result.MessageCount / uint64(end/time.Second); messagesPerSecond > 40 {
			t.Errorf("two nodes sent %d messages per second, expected at most 40", messagesPerSecond)
		}
	})
}

func TestSplitWithSignersAndProducersOnOppositeSides(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		for name, cutOffCount := range map[string]int{"the signers keep a quorum": 3, "no side has a quorum": 4} {
			t.Run(name, func(t *testing.T) {
				config := newWANConfig(10, 5, 10, 70*time.Second, Fault{Kind: FaultPartition, At: 5 * time.Second, Duration: time.Minute, Members: listMemberRange(0, cutOffCount)})
				config.IgnoresStalls = true
				result := runVersion(t, version, config)
				if actual := countBetween(result.CommitTimes, 10*time.Second, 65*time.Second) > 0; actual != (cutOffCount == 3) {
					t.Errorf("finality during the split is %t", actual)
				}
				if slices.ContainsFunc(result.Samples, func(sample Sample) bool { return sample.IsExpired }) {
					t.Error("a transfer expired instead of being merged")
				}
			})
		}
	})
}

func TestSkewedClockDelaysOnlyItsOwnNode(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		for _, offset := range []time.Duration{2 * time.Second, 30 * time.Second, 10 * time.Minute} {
			for _, signedOffset := range []time.Duration{offset, -offset} {
				// The operator corrects the clock while the node is stopped.
				result := runVersion(t, version, newWANConfig(7, 7, 7, 30*time.Second,
					Fault{Kind: FaultClockSkew, At: 3 * time.Second, Duration: 20 * time.Second, Members: listMemberRange(3, 1), ClockOffset: signedOffset},
					Fault{Kind: FaultPowerLoss, At: 22 * time.Second, Duration: 2 * time.Second, Members: listMemberRange(3, 1)}))
				for from := 2 * time.Second; from < 28*time.Second; from += 4 * time.Second {
					if countBetween(result.CommitTimes, from, from+4*time.Second) == 0 {
						t.Errorf("offset %s stopped finality at %s", signedOffset, from)
					}
				}
			}
		}
	})
}

func TestWipedSignerDoesNotCompleteAQuorum(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		checkStall(t, runVersion(t, version, newWANConfig(4, 4, 4, 30*time.Second,
			Fault{Kind: FaultPowerLoss, At: 3 * time.Second, Duration: 20 * time.Second, Members: listMemberRange(0, 1)},
			Fault{Kind: FaultEmptyDisk, At: 5 * time.Second, Duration: time.Second, Members: listMemberRange(1, 1)})), 5*time.Second, 23*time.Second)
	})
}

func TestWholeCommitteeIsReplacedDuringPartition(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		faults := []Fault{{Kind: FaultPartition, At: 7 * time.Second, Duration: 25 * time.Second, Members: listMemberRange(0, 1)}}
		for step := range 4 {
			faults = append(faults, Fault{Kind: FaultEpochChange, At: time.Duration(3+6*step) * time.Second, Change: &governance.Change{Roles: []governance.Roles{
				{Member: "member-00" + string(rune('0'+step))},
				{Member: "member-00" + string(rune('4'+step)), IsProducer: true, IsSigner: true},
			}}})
		}
		if result := runVersion(t, version, newWANConfig(8, 4, 4, 35*time.Second, faults...)); result.FinalEpoch != 4 {
			t.Errorf("the last epoch is %d, expected 4", result.FinalEpoch)
		}
	})
}
