package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestDistantNodeReturnsToLiveBlocksAfterAShortOutage(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const signerCount, settledTime = 5, 35 * time.Second
	for role, member := range map[string]protocol.MemberIndex{"signer": signerCount - 1, "subscriber": signerCount} {
		for _, outage := range []time.Duration{2 * time.Second, 5 * time.Second, 9 * time.Second} {
			for _, roundTripTime := range []time.Duration{350 * time.Millisecond, 600 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s at %s after %s", role, roundTripTime, outage), func(t *testing.T) {
					t.Parallel()
					config := newWANConfig(signerCount+1, 4, signerCount, 45*time.Second, Fault{Kind: FaultPartition, At: faultStart, Duration: outage, Members: []protocol.MemberIndex{member}})
					config.GetRoundTripTime = func(a, b protocol.MemberIndex) time.Duration {
						if a == member || b == member {
							return roundTripTime
						}
						return 100 * time.Millisecond
					}
					result := runOrFail(t, config)
					require.Less(t, result.GetLatency(950, settledTime, forever), 2*time.Second, "the settled p95")
				})
			}
		}
	}
}
