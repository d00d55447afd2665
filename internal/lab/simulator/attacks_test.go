package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// attackTrace is what the Byzantine members sent to honest ones during an attack.
type attackTrace struct {
	// regionCount is the first octile of the number of regions that got one of their blocks from its producer. It is not
	// the median, because an unmerged block is sent again with its descendants.
	regionCount int
	// hasMixedDelivery means that another eighth of the blocks reached every region in their first delivery.
	hasMixedDelivery                           bool
	hasLargeBlock, hasRevelation, hasEarlySkip bool
}

func newScenarioConfig(t *testing.T, scenario Scenario, version uint32) Config {
	t.Helper()
	scenario.MemberCount, scenario.ProducerCount, scenario.SignerCount, scenario.TransfersPerSecond = 16, 16, 16, 8000
	config, err := scenario.NewConfig(1)
	if err != nil {
		t.Fatal(err)
	}
	config.ProtocolVersion = version
	return config
}

func traceAttack(t *testing.T, name string, version uint32, seed uint64) (trace attackTrace) {
	config := newScenarioConfig(t, Scenario{Name: "byzantine", Behaviors: []string{name}, Duration: 15 * time.Second}, version)
	config.Seed = seed
	if strings.HasPrefix(name, "evasive-") { // An evasion starts once finality is overdue, and every honest vote is needed.
		honest := slices.DeleteFunc(listMemberRange(0, config.SignerCount), func(member protocol.MemberIndex) bool { return slices.Contains(config.ByzantineMembers, member) })
		config.Faults = append(config.Faults, Fault{Kind: FaultPause, At: faultStart, Duration: 3 * time.Second, Members: honest[:1]})
	}
	newHooks, regions := config.NewHooks, map[protocol.Hash]map[int]bool{}
	firstDeliveries, firstRegions := map[protocol.Hash]*byzantine.BlockMessage{}, map[protocol.Hash]map[int]bool{}
	firstSlot := protocol.GetDefaultTiming().CountSlots((faultStart + time.Second).Milliseconds())
	observe := func(self, recipient protocol.MemberIndex, message protocol.Message) {
		addBlock := func(producer protocol.MemberIndex, slot protocol.Slot, hash protocol.Hash, sizeBytes int) {
			if producer != self || slot < firstSlot {
				return
			}
			if regions[hash] == nil {
				regions[hash], firstRegions[hash] = map[int]bool{}, map[int]bool{}
				firstDeliveries[hash], _ = message.(*byzantine.BlockMessage)
			}
			region := int(recipient) % len(protocoltest.Regions)
			regions[hash][region] = true
			if direct, _ := message.(*byzantine.BlockMessage); direct == firstDeliveries[hash] { // Both are nil for a broadcast.
				firstRegions[hash][region] = true
			}
			trace.hasLargeBlock = trace.hasLargeBlock || sizeBytes > map[uint32]int{protocol.Version3: 2_000_000, protocol.Version4: 1_300_000, protocol.Version5: 1_300_000}[version]
		}
		switch message := message.(type) {
		case *byzantine.BlockMessage:
			addBlock(message.Producer, message.Slot, message.Hash, int(message.BodySizeBytes))
		case *broadcast.BlockMessage:
			addBlock(message.Producer, message.Slot, message.Hash, int(message.BodySizeBytes))
		case *broadcast.ShardMessage:
			addBlock(message.Producer, message.Slot, message.Block, message.SizeBytes)
		case *finality.CertificateMessage:
			trace.hasRevelation = trace.hasRevelation || message.Certificates[0].Checkpoint.Slot >= firstSlot
		case *finality.VoteMessage:
			trace.hasEarlySkip = trace.hasEarlySkip || message.Votes[0].Kind == protocol.VoteSkip
		}
	}
	config.NewHooks = func(self protocol.MemberIndex, startTime time.Time) Hooks {
		hooks := newHooks(self, startTime)
		return Hooks{WrapMachine: hooks.WrapMachine, WrapSend: func(send func(protocol.Envelope)) func(protocol.Envelope) {
			return hooks.WrapSend(func(envelope protocol.Envelope) {
				for _, recipient := range envelope.Recipients {
					if !slices.Contains(config.ByzantineMembers, recipient) {
						observe(self, recipient, envelope.Message)
					}
				}
				send(envelope)
			})
		}}
	}
	runOrFail(t, config)
	trace.regionCount = computeRegionCountOctile(regions, 1)
	trace.hasMixedDelivery = trace.regionCount < len(protocoltest.Regions) && computeRegionCountOctile(firstRegions, 7) == len(protocoltest.Regions)
	return trace
}

func computeRegionCountOctile(regions map[protocol.Hash]map[int]bool, octile int) int {
	var counts []int
	for _, reached := range regions {
		counts = append(counts, len(reached))
	}
	slices.Sort(counts)
	return counts[len(counts)*octile/8]
}

func TestEveryCombinedAttackUsesItsTacticsAndIsSurvived(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	expectedTraces := map[string]attackTrace{
		"adapted":                  {regionCount: 5, hasEarlySkip: true, hasRevelation: true},
		"majority":                 {regionCount: 3},
		"rival":                    {regionCount: 3},
		"flip-late":                {regionCount: 3, hasRevelation: true},
		"large":                    {regionCount: 1, hasLargeBlock: true},
		"timely-outranked":         {regionCount: 1, hasMixedDelivery: true, hasLargeBlock: true},
		"private-1":                {regionCount: 1},
		"private-17":               {regionCount: 3},
		"private-region":           {regionCount: 1},
		"private-1-large":          {regionCount: 1, hasLargeBlock: true},
		"private-17-large":         {regionCount: 3, hasLargeBlock: true},
		"private-region-large":     {regionCount: 1, hasLargeBlock: true},
		"liar-region":              {regionCount: 1},
		"rotating-flip":            {regionCount: 1, hasRevelation: true},
		"split-confirmation-large": {regionCount: 3, hasLargeBlock: true},
		"boundary":                 {regionCount: 3, hasLargeBlock: true, hasRevelation: true},
		"boundary-listed":          {regionCount: 3, hasLargeBlock: true, hasRevelation: true},
		"timely-large":             {regionCount: 5, hasLargeBlock: true},
		"evasive-flip":             {regionCount: 3, hasMixedDelivery: true, hasRevelation: true},
		"evasive-large":            {regionCount: 3, hasMixedDelivery: true, hasLargeBlock: true},
		"false-reports-large":      {regionCount: 1, hasLargeBlock: true},
		"false-region":             {regionCount: 4}, // The fifth has no honest member.
		"false-region-large":       {regionCount: 3, hasLargeBlock: true, hasRevelation: true},
		"unreported-large":         {regionCount: 4, hasLargeBlock: true, hasRevelation: true},
		"false-inventory-large":    {regionCount: 4, hasLargeBlock: true, hasRevelation: true},

		"timely-unmerged":           {regionCount: 5},
		"boundary-echoed":           {regionCount: 3, hasLargeBlock: true, hasRevelation: true},
		"false-region-voting":       {regionCount: 4, hasRevelation: true},                      // They forward certificates.
		"false-region-voting-large": {regionCount: 3, hasLargeBlock: true, hasRevelation: true}, // They forward certificates.
	}
	for _, name := range slices.Concat(byzantine.Attacks, byzantine.CoordinationAttacks) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, version := range liveVersions {
				expected, actual := expectedTraces[name], traceAttack(t, name, version, 1)
				// A revelation needs a split of the honest votes, which some schedules lack.
				for seed := uint64(2); seed <= 3 && expected.hasRevelation && !actual.hasRevelation; seed++ {
					actual = traceAttack(t, name, version, seed)
				}
				if actual != expected {
					t.Errorf("version %d: expected %+v, actual %+v", version, expected, actual)
				}
			}
		})
	}
}

// Signers follow a nominator after a pause of too many of them, and never on a healthy network.
func TestOrderingShowsWhenANominatorDecides(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, hasPause := range []bool{false, true} {
		config := newScenarioConfig(t, Scenario{Name: "steady", Duration: quorumPause}, protocoltest.GetDefaultVersion())
		if hasPause {
			config.Faults = []Fault{{Kind: FaultPause, At: faultStart, Duration: 8 * time.Second, Members: listMemberRange(10, 6)}}
		}
		actual := runOrFail(t, config).Ordering
		if (actual.NominatedViews.Count > 0) != hasPause {
			t.Errorf("%+v, expected nominated views: %t", actual, hasPause)
		}
		if hasPause && actual.ReversedTransfers.Count == 0 {
			t.Errorf("%+v, expected reversals", actual)
		}
		if !hasPause && (actual.UncitedTipBlocks.Total == 0 || actual.UncitedTipBlocks.Count > 0 || actual.DisplacedBlocks.GetPercent() > 10) {
			t.Errorf("%+v, expected few displaced blocks, and blocks that cite every tip", actual)
		}
	}
}

// The replay without anchors must accept the blocks that exceed the base size limit.
func TestOrderingAcceptsBlocksAboveTheBaseSizeLimit(t *testing.T) {
	t.Parallel()
	config := newScenarioConfig(t, Scenario{Name: "max-size", Duration: 4 * time.Second}, protocoltest.GetDefaultVersion())
	if actual := runOrFail(t, config).Ordering.DisplacedBlocks; actual.Total == 0 || actual.Count == actual.Total {
		t.Errorf("displaced blocks: %+v, expected some blocks to keep their position", actual)
	}
}

func TestCitationAttacksKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, name := range byzantine.CitationAttacks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithinPromisedLatency(t, newScenarioConfig(t, Scenario{Name: "byzantine", Behaviors: []string{name}, Duration: 15 * time.Second}, protocoltest.GetDefaultVersion()))
		})
	}
}
