package consensus_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
)

type unreachablePeers struct{}

func (unreachablePeers) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) { return 0, false }

// listProducedSlots runs member 0 alone on disk, from start to end of its clock's time since genesis.
func listProducedSlots(t *testing.T, disk vfs.FS, hasVoteLog bool, start, end time.Duration, getClockOffset func() (time.Duration, bool), options ...func(*consensus.Config)) (slots []protocol.Slot) {
	t.Helper()
	requireNoError := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	fixture := protocoltest.NewFixture(4, 4, 4)
	network, genesisTime := protocol.NewNetwork(fixture.Genesis), fixture.Genesis.StartTime
	state, err := ledgertest.NewState(network, fixture.Balances)
	requireNoError(err)
	blocks, err := blockstore.Open(disk, "blocks", slog.New(slog.DiscardHandler))
	requireNoError(err)
	defer blocks.Close()
	stored := consensus.StoredState{Head: state.GetHead(), IsVoteLogIntact: hasVoteLog}
	if hasVoteLog {
		stored.VoteLog = finality.GetInitialLog()
	}
	config := consensus.Config{
		Network: network, Signer: protocoltest.GetSigner(0, "consensus"), Peers: unreachablePeers{}, Blocks: blocks, State: state,
		StallTimeout: time.Hour, GetClockOffset: getClockOffset,
	}
	for _, applyOption := range options {
		applyOption(&config)
	}
	core, err := consensus.NewCore(config, genesisTime.Add(start), stored)
	requireNoError(err)
	for elapsed := start; elapsed < end; elapsed += 50 * time.Millisecond {
		output, err := core.Advance(genesisTime.Add(elapsed))
		requireNoError(err)
		for _, block := range output.ProducedBlocks {
			slots = append(slots, block.Slot)
		}
	}
	requireNoError(blocks.Flush())
	return slots
}

func TestRestartWithClockBehindSignsNoSlotTwice(t *testing.T) {
	const stopTime, clockOffset = 10 * time.Second, 6 * time.Second
	for name, test := range map[string]struct{ keepsBlocks, keepsVoteLog bool }{"intact disk": {true, true}, "lost disk": {}, "removed block store": {keepsVoteLog: true}} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			earlier := listProducedSlots(t, disk, true, 0, stopTime, nil)
			if !test.keepsBlocks {
				disk = vfs.NewMem()
			}
			callCount := 0 // The offset is unknown at the first slots.
			later := listProducedSlots(t, disk, test.keepsVoteLog, stopTime-clockOffset, 2*stopTime, func() (time.Duration, bool) {
				if callCount++; callCount <= 2 {
					return 0, false
				}
				return clockOffset, true
			})
			if len(earlier) == 0 || len(later) == 0 || later[0] <= earlier[len(earlier)-1] {
				t.Fatalf("produced slots %v and then %v, expected two non-empty ascending ranges", earlier, later)
			}
		})
	}
}

func TestBlockSignedUnderAClockAheadCostsOnlyItsSlot(t *testing.T) {
	const clockOffset = 24 * time.Hour
	disk := vfs.NewMem()
	futureSlots := listProducedSlots(t, disk, true, clockOffset, clockOffset+2*time.Second, nil)
	expected := listProducedSlots(t, vfs.NewMem(), true, 2*time.Second, 10*time.Second, nil)
	actual := listProducedSlots(t, disk, true, 2*time.Second, 10*time.Second, nil)
	if len(futureSlots) == 0 || len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("produced slots %v after the future slots %v, expected %v", actual, futureSlots, expected)
	}
}

func TestNoBlockIsSignedUntilTheClockIsCorroborated(t *testing.T) {
	for _, isCorroborated := range []bool{false, true} {
		slots := listProducedSlots(t, vfs.NewMem(), true, 0, 10*time.Second, nil, func(config *consensus.Config) {
			config.IsClockCorroborated = func() bool { return isCorroborated }
		})
		if len(slots) > 0 != isCorroborated {
			t.Errorf("produced slots %v with IsClockCorroborated %t", slots, isCorroborated)
		}
	}
}
