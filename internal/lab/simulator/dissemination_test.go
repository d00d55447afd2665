package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func enableRelays(config Config) Config {
	config.VoteDissemination = voterelay.ModeRegional
	return config
}

// checkRandomFaultsWithRelays runs the random schedules with relays.
func checkRandomFaultsWithRelays(tb testing.TB, seedCount uint64) {
	var fallbackCount uint64
	RunSeeds(tb.Context(), 0, seedCount, func(seed uint64) Config { return enableRelays(NewRandomConfig(seed)) }, func(_ uint64, result Result, err error) {
		if err != nil {
			tb.Error(err)
		}
		fallbackCount += result.VoteFallbackCount
	})
	if fallbackCount == 0 {
		tb.Error("no seed caused a fallback")
	}
}

func TestRandomFaultsKeepPromisesWithRelays(t *testing.T) {
	t.Parallel()
	checkRandomFaultsWithRelays(t, testtier.SelectSeedCount(8, 40))
}

// BenchmarkRandomFaultsWithRelays is the long form of the test.
func BenchmarkRandomFaultsWithRelays(b *testing.B) {
	for b.Loop() {
		checkRandomFaultsWithRelays(b, 2000)
	}
}

func TestRelaysReduceMessagesWithoutFallbacks(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	// Of 75 signers a third are relays, and of 45 over half, which leaves a measured 70% of the messages.
	for signerCount, maxPercent := range map[int]uint64{75: 50, 45: 75} {
		t.Run(fmt.Sprint(signerCount, " signers"), func(t *testing.T) {
			t.Parallel()
			checkMessageReduction(t, signerCount, maxPercent)
		})
	}
}

// checkMessageReduction requires that relays leave at most maxPercent of the finality messages.
func checkMessageReduction(t *testing.T, signerCount int, maxPercent uint64) {
	config := newDisseminationConfig(1, "wan", "healthy", 10, signerCount, 0)
	config.TransfersPerSecond, config.LateMessagesPerMille = 5, 0
	regional := runOrFail(t, enableRelays(config))
	config.VoteDissemination = voterelay.ModeDirect
	direct := runOrFail(t, config)
	if regional.VoteFallbackCount > 0 || direct.RelayedVoteCount > 0 || 100*regional.Costs.FinalityMessageCount > maxPercent*direct.Costs.FinalityMessageCount {
		t.Errorf("%d fallbacks and %d messages with relays; %d relayed votes and %d messages without",
			regional.VoteFallbackCount, regional.Costs.FinalityMessageCount, direct.RelayedVoteCount, direct.Costs.FinalityMessageCount)
	}
}

// Five of the six or seven signers of two regions are silent, so every honest vote is needed.
// Not every seed needs a fallback.
func TestRegionWithSilentRelaysStillVotes(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		// One of three seeds must need a fallback. The genesis hash selects the relays, and depends on the version.
		hasFallback, firstFallbackSeed := false, map[uint32]uint64{protocol.Version5: 3}[version]
		for seed := range firstFallbackSeed + 3 {
			config := newDisseminationConfig(seed, "wan", "silent-relays", 10, 31, 20*time.Second)
			config.TransfersPerSecond, config.ByzantineMembers = 5, nil
			for _, member := range listMemberRange(0, 31) {
				if member%5 <= 1 && len(config.ByzantineMembers) < 10 {
					config.ByzantineMembers = append(config.ByzantineMembers, member)
				}
			}
			result := runVersion(t, version, enableRelays(config))
			hasFallback = hasFallback || (seed >= firstFallbackSeed && result.VoteFallbackCount > 0)
			if actual := result.GetLatency(1000, 0, forever); actual > 12*time.Second {
				t.Errorf("seed %d: a highest latency of %s, expected at most 12 s", seed, actual)
			}
		}
		if !hasFallback {
			t.Error("expected a fallback, actual none")
		}
	})
}
