package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

func newSubscriberConfig(memberCount, holderCount int, duration time.Duration, faults ...Fault) Config {
	config := newWANConfig(memberCount, holderCount, holderCount, duration, faults...)
	config.MemoSizeBytes, config.TransfersPerSecond = 300, 40
	return config
}

func TestByzantineHoldersCostSubscribersOnlyTime(t *testing.T) {
	t.Parallel()
	// Each function changes a body, and reports whether it is sent.
	for name, changeBlock := range map[string]func(*protocol.FilteredBlock) bool{
		"silent": func(*protocol.FilteredBlock) bool { return false },
		"altering": func(filtered *protocol.FilteredBlock) bool {
			filtered.Body = slices.Clone(filtered.Body)
			filtered.Body[len(filtered.Body)-1] ^= 1
			return true
		},
		"omitting": func(filtered *protocol.FilteredBlock) bool {
			block, _ := protocol.DecodeFilteredBody(filtered.Header, filtered.Body)
			filtered.Body = protocol.NewBlockFilter(block).AppendBody(nil, protocol.MaxMemberCount-1)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newSubscriberConfig(20, 10, 14*time.Second, Fault{Kind: FaultEmptyDisk, At: 4 * time.Second, Duration: time.Second, Members: listMemberRange(10, 2)})
			config.ByzantineMembers = listMemberRange(0, 3)
			config.NewHooks = func(protocol.MemberIndex, time.Time) Hooks {
				return Hooks{WrapSend: func(send func(protocol.Envelope)) func(protocol.Envelope) {
					return func(envelope protocol.Envelope) {
						isSent := true
						switch message := envelope.Message.(type) {
						case *subscription.BlockMessage:
							isSent = changeBlock(&message.FilteredBlock)
						case *subscription.CertificateMessage:
							isSent = name != "silent"
						case *catchup.FilteredBlockResponse:
							isSent = changeBlock(&message.FilteredBlock)
						}
						if isSent {
							send(envelope)
						}
					}
				}}
			}
			result := runOrFail(t, config)
			require.Positive(t, result.FilteredBlockCount)
			require.Equal(t, name != "silent", result.DropCounts[subscription.DropInvalidBody] > 0)
			require.Less(t, result.GetLatency(990, 10*time.Second, forever), 2*time.Second)
		})
	}
}

func TestSourceThatWithholdsOnlyFinalizationsIsReplaced(t *testing.T) {
	t.Parallel()
	config := newSubscriberConfig(20, 10, 10*time.Second)
	config.ByzantineMembers = listMemberRange(0, 3)
	config.NewHooks = func(protocol.MemberIndex, time.Time) Hooks {
		return Hooks{WrapSend: func(send func(protocol.Envelope)) func(protocol.Envelope) {
			return func(envelope protocol.Envelope) {
				if message, isCertificate := envelope.Message.(*subscription.CertificateMessage); !isCertificate || message.Kind != protocol.VoteFinalize {
					send(envelope)
				}
			}
		}}
	}
	result := runOrFail(t, config)
	require.Less(t, result.GetLatency(990, 5*time.Second, forever), 1200*time.Millisecond)
}

func TestRegionOfSubscribersCatchesUpAfterAPartition(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const memberCount, start, end = 60, 5 * time.Second, 65 * time.Second
	var region []protocol.MemberIndex
	for member := protocol.MemberIndex(4); member < memberCount; member += 5 {
		region = append(region, member)
	}
	result := runOrFail(t, newSubscriberConfig(memberCount, 15, end+20*time.Second, Fault{Kind: FaultPartition, At: start, Duration: end - start, Members: region}))
	require.Positive(t, result.HistorySegmentCount)
	require.Zero(t, countBetween(result.RefusalTimes, end+10*time.Second, forever))
	require.Less(t, result.GetLatency(990, end+10*time.Second, forever), 2500*time.Millisecond, "the limit of the scenario partition-region")
}

func TestSubscribersOn20MbitKeepTheLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	requireSubscriberLatency(t, 100)
}

// Each of 53 members is a party to 302 of the 8,000 transfers per second, and docs/operations.md allows 300 on 20 Mbit/s.
func TestSubscribersAtTheDocumentedMaximumKeepTheLatencyOn20Mbit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	requireSubscriberLatency(t, 53)
}

func requireSubscriberLatency(t *testing.T, memberCount int) {
	scenario := Scenario{
		Name: "steady", MemberCount: memberCount, ProducerCount: 25, SignerCount: 25, TransfersPerSecond: 8000,
		LinkMbit: 1000, PlainLinkMbit: 20, Duration: 8 * time.Second,
	}
	// The version changes the genesis hash, and so the producers' rotation. The p99 of one short run varies with that by 0.1 s.
	for version, seeds := range map[uint32][]uint64{protocol.Version4: {1}, protocol.LatestVersion: {1, 2, 3}} {
		var pooled Result
		for _, seed := range seeds {
			config, err := scenario.NewConfig(seed)
			require.NoError(t, err)
			result := runVersion(t, version, config)
			pooled.AddResult(&result)
		}
		require.Zero(t, pooled.CountScenarioRefusals(), "version %d", version)
		require.Less(t, pooled.GetScenarioLatency(990), 1200*time.Millisecond, "version %d", version)
	}
}

func TestPlainMembersSubscribeAtTheActivation(t *testing.T) {
	t.Parallel()
	config := newSubscriberConfig(12, 6, 12*time.Second, Fault{Kind: FaultEpochChange, At: 3 * time.Second, Change: &governance.Change{ProtocolVersion: protocol.Version4}})
	config.ProtocolVersion = protocol.Version3
	result := runOrFail(t, config)
	require.EqualValues(t, 1, result.FinalEpoch)
	require.Positive(t, result.FilteredBlockCount)
	require.Less(t, result.GetLatency(1000, 0, forever), 3*time.Second)
}

// newCommitteeChange replaces all four holders by subscribers, and then cuts everyone's power and wipes a holder and a subscriber.
func newCommitteeChange() Config {
	change := &governance.Change{}
	for member := range 8 {
		change.Roles = append(change.Roles, governance.Roles{Member: fmt.Sprintf("member-%03d", member), IsProducer: member >= 4, IsSigner: member >= 4})
	}
	return newSubscriberConfig(10, 4, 22*time.Second,
		Fault{Kind: FaultEpochChange, At: 4 * time.Second, Change: change},
		Fault{Kind: FaultPowerLoss, At: 13 * time.Second, Duration: time.Second, Members: listMemberRange(0, 10)},
		Fault{Kind: FaultEmptyDisk, At: 18 * time.Second, Duration: time.Second, Members: listMemberRange(7, 2)})
}

func TestSubscribersReplaceTheWholeCommittee(t *testing.T) {
	t.Parallel()
	for seed := range testtier.SelectSeedCount(1, 10) {
		config := newCommitteeChange()
		config.Seed = seed
		result := runOrFail(t, config)
		require.EqualValues(t, 1, result.FinalEpoch)
		require.Positive(t, result.FilteredBlockCount)
	}
}

func TestSubscriberThatGainsARoleRefusesNoTransfer(t *testing.T) {
	t.Parallel()
	for seed := range testtier.SelectSeedCount(1, 5) {
		config := newCommitteeChange()
		config.Seed, config.Duration, config.Faults = seed, 10*time.Second, config.Faults[:1]
		result := runOrFail(t, config)
		require.EqualValues(t, 1, result.FinalEpoch)
		require.False(t, slices.ContainsFunc(result.RefusalTimes, func(refusedAt time.Duration) bool { return refusedAt > config.Faults[0].At }), "seed %d", seed)
	}
}

func TestCheckerFindsVotesForFilteredBlocks(t *testing.T) {
	t.Parallel()
	config := newCommitteeChange()
	config.Bug = BugNoRefetch
	_, err := Run(config)
	require.ErrorContains(t, err, "have synced its memos")
}
