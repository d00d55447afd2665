package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// assertLatencyUnderAttack requires a p99 within 6 s while a third of the members has behavior.
func assertLatencyUnderAttack(t *testing.T, behavior string) {
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		for _, signerCount := range []int{10, 100} {
			t.Run(fmt.Sprint(signerCount, " signers"), func(t *testing.T) {
				if signerCount > 10 {
					testtier.RequireFull(t)
				}
				t.Parallel()
				config := newAttackConfig(1, "wan", behavior, min(signerCount, 50), signerCount, 30*time.Second)
				config.TransfersPerSecond = 20
				result := runVersion(t, version, config)
				if latency := result.GetLatency(990, faultStart-onsetDuration, forever); latency > 6*time.Second {
					t.Errorf("p99 is %s of simulated time, expected at most 6 s", latency)
				}
			})
		}
	})
}

func TestCertificatesThatOnlyTheVoteFilterHoldsDoNotStallFinality(t *testing.T) {
	t.Parallel()
	assertLatencyUnderAttack(t, "withhold-certificates")
}

func TestSponsoredEquivocationsDoNotIsolateHonestProducers(t *testing.T) {
	t.Parallel()
	assertLatencyUnderAttack(t, "sponsor-equivocations")
}

// One producer of 50 is Byzantine, among 100 members.
func TestInventedParentsOfOneProducerAtMostDoubleTheMessages(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		config := newAttackConfig(1, "wan", "healthy", 50, 100, 5*time.Second)
		healthy := runVersion(t, version, config)
		if err := config.SetAttack(Attack{Members: listMemberRange(0, 1), Behaviors: []string{"invent-parents"}}); err != nil {
			t.Fatal(err)
		}
		if actual := runVersion(t, version, config).MessageCount; actual > 2*healthy.MessageCount {
			t.Errorf("the nodes sent %d messages, expected at most twice %d", actual, healthy.MessageCount)
		}
	})
}
