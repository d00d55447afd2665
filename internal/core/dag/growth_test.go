package dag

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestOnlyAMajorityOfRecentProducersRaisesTheBlockLimits(t *testing.T) {
	type earlierBlock struct {
		producer                  protocol.MemberIndex
		sizeBytes, operationCount uint32
	}
	majority := []earlierBlock{{1, 1000, 0}, {2, 700, 0}, {3, 900, 0}}
	for name, test := range map[string]struct {
		blocks             []earlierBlock
		anchorName         string
		slot, mergeDepth   protocol.Slot
		expectedLimitBytes uint32
	}{
		"twice the size that a majority reaches": {majority, "3", 11, 100, 1400},
		"full by operations":                     {[]earlierBlock{{1, 0, 100}, {2, 0, 100}, {3, 0, 100}}, "3", 4, 100, 2000},
		"a minority with several blocks":         {[]earlierBlock{{1, 1000, 0}, {2, 1000, 0}, {1, 1000, 0}, {3, 500, 0}}, "4", 5, 100, 1000},
		"a block above the anchor":               {majority, "2", 4, 100, 1000},
		"an anchor from an earlier busy period":  {majority, "3", 12, 100, 1000},
		"a block below the merge depth":          {majority, "3", 7, 5, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			config := makeConfig(makeParameters(3, 10, 20), test.mergeDepth)
			config.GetGrowthRule = func(uint32) protocol.GrowthRule {
				return protocol.GrowthRule{BaseLimits: protocol.BlockLimits{SizeBytes: 1000, OperationCount: 100}, QuorumCount: 3, WindowSlots: 10}
			}
			f, parent := newFixture(t, config), "A"
			for index, block := range test.blocks {
				header := f.makeHeader(fmt.Sprint(index+1), protocol.Slot(index+1), parent)
				header.Producer, header.BodySizeBytes, header.OperationCount = block.producer, block.sizeBytes, block.operationCount
				parent = getName(f.insertHeader(header))
			}
			f.setAnchor(0, 1, test.anchorName)
			for _, excess := range []earlierBlock{{sizeBytes: 1}, {operationCount: 1}, {}} {
				header := f.makeHeader("large", test.slot, parent)
				header.BodySizeBytes, header.OperationCount = test.expectedLimitBytes+excess.sizeBytes, test.expectedLimitBytes/10+excess.operationCount
				_, err := f.Insert(header)
				if isValid := excess == (earlierBlock{}); (err == nil) != isValid || (!isValid && !errors.Is(err, ErrInvalid)) {
					t.Errorf("excess %+v: expected valid = %t, actual error %v", excess, isValid, err)
				}
			}
		})
	}
}

func TestASupermajorityOfFullBlocksRaisesTheLimitsInOneStep(t *testing.T) {
	for name, test := range map[string]struct {
		sizesBytes                      []uint32
		nominalPercent, expectedPercent int
	}{
		"eight times the smallest block":       {[]uint32{1000, 750, 900, 1000}, 900, 500},
		"at most the nominal size":             {[]uint32{1000, 750, 900, 1000}, 174, 174},
		"at least twice the majority's size":   {[]uint32{1000, 750, 900, 1000}, -46, 80},
		"one block below three quarters":       {[]uint32{1000, 749, 900, 1000}, 900, 80},
		"a majority that is no supermajority":  {[]uint32{1000, 1000, 1000}, 900, 100},
		"a full third beside ordinary traffic": {[]uint32{1000, 400, 400, 400, 400}, 900, 0},
	} {
		config := makeConfig(makeParameters(3, 10, 20), 100)
		config.GetGrowthRule = func(uint32) protocol.GrowthRule {
			return protocol.GrowthRule{
				BaseLimits: protocol.BlockLimits{SizeBytes: 1000, OperationCount: 100}, QuorumCount: 3, WindowSlots: 10,
				SupermajorityCount: 4, NominalPercent: test.nominalPercent,
			}
		}
		f, parent := newFixture(t, config), "A"
		var anchor protocol.Anchor
		for index, sizeBytes := range test.sizesBytes {
			header := f.makeHeader(fmt.Sprint(index+1), protocol.Slot(index+1), parent)
			header.Producer, header.BodySizeBytes = protocol.MemberIndex(index), sizeBytes
			parent, anchor.Block = getName(f.insertHeader(header)), header.Hash
		}
		if actual := f.ComputeGrowthPercent(anchor, 6); actual != test.expectedPercent {
			t.Errorf("%s: the growth is %d%%, expected %d%%", name, actual, test.expectedPercent)
		}
	}
}

func TestProducersWithoutARecentBlockPreventGrowthOnlyUpToVersion4(t *testing.T) {
	const producerCount = 9
	for name, test := range map[string]struct {
		fullCount, emptyCount            int
		version4Percent, version5Percent int
	}{
		"a majority of all producers":            {5, 4, 100, 100},
		"all producers that are up":              {4, 0, 0, 100},
		"a majority of those that are up":        {4, 3, 0, 100},
		"half of those that are up":              {4, 4, 0, 0},
		"fewer than a third, with no other ones": {2, 0, 0, 0},
	} {
		for version, expectedPercent := range map[uint32]int{protocol.Version4: test.version4Percent, protocol.Version5: test.version5Percent} {
			genesis := protocoltest.NewFixture(producerCount, producerCount, producerCount).Genesis
			genesis.Configuration.ProtocolVersion = version
			rule := protocol.NewNetwork(genesis).GetCurrentEpoch().GetGrowthRule(genesis.Timing)
			config := makeConfig(makeParameters(3, 10, 20), 100)
			config.GetGrowthRule = func(uint32) protocol.GrowthRule { return rule }
			f, parent := newFixture(t, config), "A"
			var anchor protocol.Anchor
			for index := range test.fullCount + test.emptyCount {
				header := f.makeHeader(fmt.Sprint(index+1), protocol.Slot(index+1), parent)
				if header.Producer = protocol.MemberIndex(index); index < test.fullCount {
					header.BodySizeBytes = uint32(rule.BaseLimits.SizeBytes)
				}
				parent, anchor.Block = getName(f.insertHeader(header)), header.Hash
			}
			if actual := f.ComputeGrowthPercent(anchor, producerCount+1); actual != expectedPercent {
				t.Errorf("%s, version %d: the growth is %d%%, expected %d%%", name, version, actual, expectedPercent)
			}
		}
	}
}

func TestLyingSignersRaiseTheBlockLimitOnlyIfNotAllSignersProduce(t *testing.T) {
	const producerCount = 50
	computeGrowthPercent := func(signerCount int) int {
		network := protocol.NewNetwork(protocoltest.NewFixture(signerCount, producerCount, signerCount).Genesis)
		epoch, config := network.GetCurrentEpoch(), makeConfig(makeParameters(3, 10, 20), 100)
		rule := epoch.GetGrowthRule(network.Timing)
		config.GetGrowthRule = func(uint32) protocol.GrowthRule { return rule }
		f, parent := newFixture(t, config), "A"
		var anchor protocol.Anchor
		for index := range producerCount {
			header := f.makeHeader(fmt.Sprint(index+1), protocol.Slot(index+1), parent)
			if header.Producer = protocol.MemberIndex(index); index >= producerCount-(signerCount-epoch.Quorum) {
				header.BodySizeBytes = uint32(rule.BaseLimits.SizeBytes)
			}
			parent, anchor.Block = getName(f.insertHeader(header)), header.Hash
		}
		return f.ComputeGrowthPercent(anchor, producerCount)
	}
	if actual := computeGrowthPercent(producerCount); actual != 0 {
		t.Errorf("the growth is %d%% with equal sets, expected 0", actual)
	}
	testtier.RequireKnownIssue(t, "lying-producers-raise-block-limit", computeGrowthPercent(2*producerCount) > 0)
}
