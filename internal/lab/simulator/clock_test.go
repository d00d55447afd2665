package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

func newClockStep(firstMember, memberCount int, offset time.Duration, startSecond, endSecond int) Fault {
	return Fault{
		Kind: FaultClockSkew, Members: listMemberRange(firstMember, memberCount), ClockOffset: offset,
		At: time.Duration(startSecond) * time.Second, Duration: time.Duration(endSecond-startSecond) * time.Second,
	}
}

func newRestart(firstMember, memberCount, second int) Fault {
	return Fault{Kind: FaultPowerLoss, Members: listMemberRange(firstMember, memberCount), At: time.Duration(second) * time.Second, Duration: time.Second}
}

func TestWrongClocksCostTimeOnlyWhileTheyAreWrong(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const duration = 30 * time.Second
		isolation := Fault{Kind: FaultPartition, Members: listMemberRange(0, 1), At: 2 * time.Second, Duration: 12 * time.Second}
		outage := Fault{Kind: FaultPowerLoss, Members: listMemberRange(0, 4), At: 3 * time.Second, Duration: 6 * time.Second}
		for name, test := range map[string]struct {
			faults           []Fault
			plainMemberCount int
			// recoveryTime is the time from which no node may refuse a transfer, and finality may not pause.
			recoveryTime         time.Duration
			expectedLedgerOffset time.Duration
		}{
			"three of four a year ahead":   {faults: []Fault{newClockStep(0, 3, year, 5, 10)}},
			"three of four a year behind":  {faults: []Fault{newClockStep(0, 3, -year, 5, 10)}},
			"two of four stay ahead":       {faults: []Fault{newClockStep(0, 2, day, 5, 1000)}},
			"each producer in turn":        {faults: []Fault{newClockStep(0, 1, day, 3, 5), newClockStep(1, 1, day, 6, 8), newClockStep(2, 1, day, 9, 11), newClockStep(3, 1, day, 12, 14)}},
			"members without a role":       {faults: []Fault{newClockStep(4, 6, time.Hour, 0, 1000)}, plainMemberCount: 6},
			"start ahead, never repaired":  {faults: []Fault{newClockStep(0, 1, day, 5, 1000), newRestart(0, 1, 6)}, recoveryTime: 7 * time.Second},
			"isolated start ahead":         {faults: []Fault{isolation, newClockStep(0, 1, day, 5, 12), newRestart(0, 1, 7), newRestart(0, 1, 15)}, recoveryTime: 16 * time.Second},
			"quorum starts before genesis": {faults: []Fault{newClockStep(0, 3, -time.Hour, 0, 8)}, recoveryTime: 10 * time.Second},
			"all start behind the ledger":  {faults: []Fault{outage, newClockStep(0, 4, -year, 4, 15)}, recoveryTime: 17 * time.Second},
			"start ahead, then another fails": {
				faults:       []Fault{newClockStep(0, 1, day, 5, 1000), newRestart(0, 1, 6), {Kind: FaultPowerLoss, Members: listMemberRange(1, 1), At: 10 * time.Second, Duration: forever}},
				recoveryTime: 10 * time.Second,
			},
			"ledger time in the future": {
				faults:       []Fault{newClockStep(0, 4, year, 4, 10), newRestart(0, 4, 5), newRestart(0, 4, 14), newRestart(0, 2, 16)},
				recoveryTime: 19 * time.Second, expectedLedgerOffset: year,
			},
		} {
			t.Run(name, func(t *testing.T) {
				result := runVersion(t, version, newWANConfig(4+test.plainMemberCount, 4, 4, duration, test.faults...))
				readyTime := test.recoveryTime + 4*time.Second // A node that starts waits for a checkpoint.
				if count := countBetween(result.RefusalTimes, readyTime, duration); count > 0 {
					t.Errorf("%d transfers were refused after %s", count, readyTime)
				}
				for from := readyTime; from < duration-2*time.Second; from += time.Second {
					if countBetween(result.CommitTimes, from, from+2*time.Second) == 0 {
						t.Errorf("no checkpoint within 2 s of %s", from)
					}
				}
				ledgerTime := time.Duration(int64(result.FinalCheckpoint.Slot)*protocol.GetDefaultTiming().SlotMs) * time.Millisecond
				maxLag := 2 * time.Second
				if test.expectedLedgerOffset > 0 {
					maxLag = 10 * time.Second // It stands still during the outage, and slews toward the clocks.
				}
				if lag := result.CommitTimes[len(result.CommitTimes)-1] + test.expectedLedgerOffset - ledgerTime; lag < 0 || lag > maxLag {
					t.Errorf("the ledger time lags by %s, expected 0 to %s", lag, maxLag)
				}
			})
		}
	})
}

func TestSignerFollowsACertifiedTimeThatNoQuorumReports(t *testing.T) {
	t.Parallel()
	for _, version := range liveVersions {
		// Members 0 to 2 finalize a future slot. Member 0 stops before member 3 can measure their times.
		config := newWANConfig(4, 4, 4, 15*time.Second, newClockStep(0, 3, time.Hour, 2, 9), newRestart(0, 3, 3),
			Fault{Kind: FaultPartition, Members: listMemberRange(3, 1), At: time.Second, Duration: 7 * time.Second},
			Fault{Kind: FaultPowerLoss, Members: listMemberRange(0, 1), At: 8 * time.Second, Duration: forever})
		config.ProtocolVersion, config.RecoveryTimeout = version, time.Minute
		if result := runOrFail(t, config); countBetween(result.CommitTimes, 10*time.Second, forever) == 0 {
			t.Errorf("protocol version %d: no checkpoint was finalized without member 0", version)
		}
	}
}

func TestSignersFollowAFutureNotarizationThatIsNotFinal(t *testing.T) {
	t.Parallel()
	// The outage starts at several times, so that one falls between a notarization and its finalization.
	const firstOutageTime = 4300 * time.Millisecond
	for _, version := range liveVersions {
		for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 100 * time.Millisecond {
			config := newWANConfig(4, 4, 4, 12*time.Second, newClockStep(0, 4, time.Hour, 2, 8), newRestart(0, 4, 3),
				Fault{Kind: FaultPowerLoss, Members: listMemberRange(0, 4), At: firstOutageTime + delay, Duration: 5 * time.Second})
			config.ProtocolVersion = version
			if result := runOrFail(t, config); countBetween(result.CommitTimes, 9*time.Second, forever) == 0 {
				t.Errorf("protocol version %d: no checkpoint was finalized after the outage at %s", version, firstOutageTime+delay)
			}
		}
	}
}

func TestCheckerAcceptsAVoteBelowTheVotersFinalBlockAfterPruning(t *testing.T) {
	t.Parallel()
	// The outage exceeds the retention, so the first finalization after it prunes the last committed block.
	config := newWANConfig(4, 4, 4, 25*time.Second,
		Fault{Kind: FaultPowerLoss, Members: listMemberRange(0, 4), At: 3 * time.Second, Duration: 17 * time.Second}, newClockStep(0, 2, -day, 5, 21))
	config.Seed, config.GetRoundTripTime = 6, GetNamedNetwork("lan")
	config.AdjustGenesis = func(genesis *protocol.Genesis) { genesis.Timing.MergeDepthMs, genesis.Timing.EpochGraceMs = 4000, 2000 }
	checkStall(t, runOrFail(t, config), 3*time.Second, 20*time.Second)
}
