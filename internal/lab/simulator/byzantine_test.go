package simulator

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// attackRecord is the result of a run, with what the Byzantine members were seen to send.
type attackRecord struct {
	Result
	// oldNominationCount counts own nominations over three slots below the best block.
	oldNominationCount, historyResponseCount, wrappedCertificateCount uint64
	// conflictingVoteCount and conflictingNominationCount count those that differ from an earlier one of their sender and position.
	conflictingVoteCount, conflictingNominationCount uint64
	// unknownBlockVoteCount counts the notarize votes for a block that their sender lacks, and revelationCount the
	// notarizations that go to one signer alone.
	unknownBlockVoteCount, revelationCount uint64
	// announcementCount counts the headers that replace a block, and partialDeliveryCount the blocks sent outside the
	// broadcast to some but not all honest members.
	announcementCount, partialDeliveryCount uint64
}

// quorumPause is how long the setting "nominations" has no quorum of honest signers.
const quorumPause = 15 * time.Second

// runAttack runs ten nodes of which three have fault. For the behaviors that need it,
// five plain members are cut off and then fetch history, or two honest signers
// pause until the nominators take turns.
func runAttack(t *testing.T, version uint32, seed uint64, fault, setting string) attackRecord {
	var record attackRecord
	duration := 30 * time.Second
	if setting == "several periods" { // The schedule decides whether the branch of one stall is the heaviest at its release.
		duration = 70 * time.Second
	}
	config := newAttackConfig(seed, "wan", fault, 10, 10, duration)
	config.TransfersPerSecond = 20
	switch setting {
	case "nominations":
		config.Faults = []Fault{{Kind: FaultPause, At: faultStart, Duration: quorumPause, Members: listMemberRange(8, 2)}}
	case "catch-up":
		config.MemberCount += 5
		config.Faults = []Fault{{Kind: FaultPartition, At: faultStart, Duration: 20 * time.Second, Members: listMemberRange(10, 5)}}
	}
	if newHooks := config.NewHooks; newHooks != nil {
		config.NewHooks = func(member protocol.MemberIndex, startTime time.Time) Hooks {
			return record.observeHooks(member, newHooks(member, startTime))
		}
	}
	record.Result = runVersion(t, version, config)
	return record
}

func (r *attackRecord) observeHooks(self protocol.MemberIndex, hooks Hooks) Hooks {
	var core *consensus.Core
	firstAttackSlot := protocol.GetDefaultTiming().CountSlots(faultStart.Milliseconds())
	votedBlocks, nominatedBlocks := map[protocol.View]protocol.Hash{}, map[protocol.View]protocol.Hash{}
	countConflict := func(count *uint64, firstBlocks map[protocol.View]protocol.Hash, position protocol.View, block protocol.Hash) {
		if firstBlocks[position] = cmp.Or(firstBlocks[position], block); firstBlocks[position] != block {
			*count++
		}
	}
	observe := func(envelope protocol.Envelope) {
		switch message := envelope.Message.(type) {
		case *broadcast.AnnounceMessage:
			r.announcementCount++
		case *byzantine.BlockMessage:
			isHonest := func(member protocol.MemberIndex) bool { return !slices.Contains(listFaultyThird(10, 10), member) }
			if len(envelope.Recipients) < 7 && slices.ContainsFunc(envelope.Recipients, isHonest) {
				r.partialDeliveryCount++
			}
		case *finality.CertificateMessage:
			if len(envelope.Recipients) == 1 && message.Certificates[0].Kind == protocol.VoteNotarize && message.Certificates[0].Checkpoint.Slot > firstAttackSlot {
				r.revelationCount++
			}
		case *finality.NominationMessage:
			countConflict(&r.conflictingNominationCount, nominatedBlocks, message.Nomination.View, message.Nomination.Block)
			_, _, best := core.GetForkChoice()
			if block := core.GetDAG().GetBlock(message.Nomination.Block); message.Nomination.Nominator == self && block.Slot+3 < best.Slot {
				r.oldNominationCount++
			}
		case *finality.VoteMessage:
			if vote := message.Votes[0]; vote.Kind == protocol.VoteNotarize && vote.Signer == self {
				countConflict(&r.conflictingVoteCount, votedBlocks, vote.View, vote.Checkpoint.Block)
				if core.GetDAG().GetBlock(vote.Checkpoint.Block) == nil {
					r.unknownBlockVoteCount++
				}
			}
		case *finality.RestartReply:
			if message.Nonce == (finality.Nonce{}) {
				r.wrappedCertificateCount++
			}
		case *catchup.HistoryResponse:
			r.historyResponseCount += uint64(len(message.Segments))
		}
	}
	return Hooks{
		WrapMachine: func(wrapped *consensus.Core, config consensus.Config) consensus.Machine {
			core = wrapped
			return hooks.WrapMachine(wrapped, config)
		},
		WrapSend: func(send func(protocol.Envelope)) func(protocol.Envelope) {
			return hooks.WrapSend(func(envelope protocol.Envelope) {
				observe(envelope)
				send(envelope)
			})
		},
	}
}

// attackEffect is a count that an attack must raise above that of the same run with a control fault.
type attackEffect struct {
	setting, control string
	count            func(r attackRecord) int64
}

var attackEffects = map[string]attackEffect{
	"equivocate":            {"", "healthy", func(r attackRecord) int64 { return int64(r.EvidenceCount) }},
	"equivocation-flood":    {"", "healthy", func(r attackRecord) int64 { return int64(min(r.EvidenceCount, r.DroppedBlockCount)) }},
	"withhold-blocks":       {"", "healthy", func(r attackRecord) int64 { return int64(r.RequestTimeoutCount) }},
	"withhold-shards":       {"", "censor", func(r attackRecord) int64 { return int64(r.announcementCount / 10) }},
	"partial-delivery":      {"", "censor", func(r attackRecord) int64 { return int64(r.partialDeliveryCount / 10) }},
	"late-branch":           {"", "healthy", func(r attackRecord) int64 { return int64(r.LargestReorganization) }},
	"periodic-late-branch":  {"several periods", "late-branch", func(r attackRecord) int64 { return int64(r.LargestReorganization) }},
	"balance":               {"", "silent", func(r attackRecord) int64 { return int64(r.AnchorOverrideCount + r.SkippedViewCount) }},
	"stale-parents":         {"", "healthy", func(r attackRecord) int64 { return int64(r.RedBlockCount) }},
	"backfill":              {"", "healthy", func(r attackRecord) int64 { return int64(r.RedBlockCount) }},
	"censor":                {"", "healthy", func(r attackRecord) int64 { return int64(r.OmissionCount / 20) }},
	"full-blocks":           {"", "healthy", func(r attackRecord) int64 { return int64(r.ExecutedOperationCount / 1e6) }},
	"invalid-blocks":        {"", "healthy", func(r attackRecord) int64 { return int64(r.InvalidBlockCount) }},
	"silent":                {"", "censor", func(r attackRecord) int64 { return -int64(r.FinalBlockCount / 100) }},
	"double-vote":           {"", "censor", func(r attackRecord) int64 { return int64(r.conflictingVoteCount / 100) }},
	"invalid-vote":          {"", "silent", func(r attackRecord) int64 { return int64(r.unknownBlockVoteCount / 100) }},
	"split-nomination":      {"nominations", "balance", func(r attackRecord) int64 { return int64(r.conflictingNominationCount) }},
	"stale-nomination":      {"nominations", "balance", func(r attackRecord) int64 { return int64(r.oldNominationCount) }},
	"late-notarization":     {"", "balance", func(r attackRecord) int64 { return int64(r.revelationCount) }},
	"late-vote":             {"", "healthy", func(r attackRecord) int64 { return r.GetLatency(500, faultStart, forever).Milliseconds() / 20 }},
	"false-history":         {"catch-up", "healthy", func(r attackRecord) int64 { return int64(r.RejectedHistoryCount) }},
	"stall-history":         {"catch-up", "censor", func(r attackRecord) int64 { return -int64(r.historyResponseCount) }},
	"request-flood":         {"", "healthy", func(r attackRecord) int64 { return int64(r.RefusedRequestCount / 100) }},
	"withhold-certificates": {"", "censor", func(r attackRecord) int64 { return int64(r.wrappedCertificateCount) }},
	"sponsor-equivocations": {"", "healthy", func(r attackRecord) int64 { return int64(r.EvidenceCount) }},
	"invent-parents":        {"", "healthy", func(r attackRecord) int64 { return int64(r.RequestedBlockCount / 100) }},
	"mixed-all":             {"", "healthy", func(r attackRecord) int64 { return int64(r.RequestedBlockCount/100 + r.EvidenceCount) }},
	"mixed":                 {"", "healthy", func(r attackRecord) int64 { return int64(r.RequestedBlockCount/100 + r.EvidenceCount) }},
}

func TestEveryAttackTakesEffectAndIsSurvived(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, checkEveryAttack)
}

func checkEveryAttack(t *testing.T, version uint32) {
	for _, behavior := range byzantine.Behaviors {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			effect, seedCount := attackEffects[behavior], uint64(1)
			if effect.setting == "nominations" {
				seedCount = 4 // A run has few turns, and a third of them are a Byzantine member's.
			}
			if behavior == "late-branch" {
				seedCount = 4 // In about one run of ten, the Byzantine members fail no view for long enough to reorder more.
			}
			if behavior == "split-nomination" {
				seedCount = 4 // In about one run of ten, the control fails a view of each Byzantine nominator too.
			}
			var actual, baseline int64
			for seed := uint64(1); seed <= seedCount; seed++ {
				attacked, control := runAttack(t, version, seed, behavior, effect.setting), runAttack(t, version, seed, effect.control, effect.setting)
				actual, baseline = actual+effect.count(attacked), baseline+effect.count(control)
				limit := 12 * time.Second
				if effect.setting == "nominations" {
					limit += quorumPause
					checkStall(t, attacked.Result, faultStart, faultStart+quorumPause)
				}
				if latency := attacked.GetLatency(1000, 0, forever); effect.setting != "catch-up" && latency > limit {
					t.Errorf("a transfer took %s of simulated time with seed %d, expected at most %s", latency, seed, limit)
				}
			}
			t.Logf("count %d, and %d with %s", actual, baseline, effect.control)
			if actual <= baseline {
				t.Errorf("the attack's count is %d, expected more than the %d of %s", actual, baseline, effect.control)
			}
		})
	}
}

// A signer drops the votes of a final view unverified, and double-vote alone rarely completes a pair before that.
// With invalid-vote, the first vote of each pair arrives before its view starts.
func TestTimelyDoubleVotesBecomeEvidence(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		const honestCount = 7
		for seed := uint64(1); seed <= 6; seed++ {
			config := newAttackConfig(seed, "wan", "healthy", 10, 10, 10*time.Second)
			attack := Attack{Members: listFaultyThird(10, 10), Behaviors: []string{"double-vote", "invalid-vote"}, At: faultStart}
			require.NoError(t, config.SetAttack(attack))
			maxEvidenceCount := uint64(honestCount * len(attack.Members))
			require.Greater(t, runVersion(t, version, config).EvidenceCount, maxEvidenceCount/2, "seed %d", seed)
		}
	})
}

// A third of the signers can hold the anchor only by luck, so one honest signer is paused too.
func TestLateBranchReordersSecondsOfTransfers(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, checkLateBranch)
}

func checkLateBranch(t *testing.T, version uint32) {
	const minReorderedTime = 2500 * time.Millisecond // 20,000 transfers at 8,000/s.
	config := newAttackConfig(1, "wan", "periodic-late-branch", 16, 16, 70*time.Second)
	config.ProtocolVersion = version
	result := runOrFail(t, config)
	if expected := uint64(time.Duration(len(result.Samples)) * minReorderedTime / config.Duration); result.LargestReorganization < expected {
		t.Errorf("the largest reorganization has %d entries, expected at least %d", result.LargestReorganization, expected)
	}
	if latency := result.GetLatency(990, faultStart-onsetDuration, forever); latency > 6*time.Second {
		t.Errorf("p99 is %s of simulated time, expected at most 6 s", latency)
	}
}

// The Byzantine members are a third of both committees, and attack while each replaces the other.
func TestEpochsChangeWhileAThirdIsByzantine(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		for _, behavior := range []string{"mixed", "equivocate", "double-vote", "late-branch", "late-notarization", "split-nomination", "false-history"} {
			t.Run(behavior, func(t *testing.T) {
				t.Parallel()
				config := newAttackConfig(1, "wan", behavior, 7, 7, 30*time.Second)
				config.MemberCount, config.TransfersPerSecond = 12, 5
				for step, firstHonest := range []int{7, 2, 7} {
					change := &governance.Change{}
					for _, member := range listMemberRange(2, 10) {
						hasRoles := slices.Contains(listMemberRange(firstHonest, 5), member)
						change.Roles = append(change.Roles, governance.Roles{Member: protocoltest.NewMember(member).Name, IsSigner: hasRoles, IsProducer: hasRoles})
					}
					config.Faults = append(config.Faults, Fault{Kind: FaultEpochChange, At: faultStart + time.Duration(1+9*step)*time.Second, Change: change})
				}
				if result := runVersion(t, version, config); result.FinalEpoch != 3 {
					t.Errorf("the last epoch is %d, expected 3", result.FinalEpoch)
				}
			})
		}
	})
}

func TestAttackRejectsUnknownBehavior(t *testing.T) {
	t.Parallel()
	if err := new(Config).SetAttack(Attack{Behaviors: []string{"censor", "unknown"}}); err == nil {
		t.Error("SetAttack accepted an unknown behavior")
	}
}
