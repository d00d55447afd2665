package statestore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// agedLedger is a store whose entries span many duplicate windows. Half of their IDs are dated.
type agedLedger struct {
	*Store
	chain     *testChain
	executor  *ledger.Executor
	random    *rand.Rand
	keys      []protocol.OperationKey
	readCount atomic.Int64
}

const agedBlockEntryCount = 100

func newAgedLedger(t *testing.T, entryCount int, prunes bool) *agedLedger {
	const windowCount = 50
	aged := &agedLedger{chain: &testChain{fixture: protocoltest.NewFixture(testMemberCount, testMemberCount, testMemberCount)}, random: rand.New(rand.NewPCG(1, 2))}
	timing := &aged.chain.fixture.Genesis.Timing
	timing.DuplicateWindowMs = timing.MaxLifetimeMs
	config := aged.chain.getConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && !strings.Contains(operation.Path, archiveDirectory) { // Pebble compacts that in the background.
			aged.readCount.Add(1)
		}
		return nil
	})))
	var err error
	aged.Store, err = openWithLimits(config, limits{
		segmentSizeBytes: 1 << 20, memtableEntryCount: 150, minSavepointIntervalBytes: 256 << 10, historyMemtableElementCount: 100, historyLargeRunElementCount: 1000,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, aged.Close()) })
	aged.executor = ledger.NewExecutor(config.Network, aged.Store, aged.GetHead().Summary)
	// A window has at least 24 chain blocks, so the last ones have one entry each.
	slotStep := timing.CountSlots(timing.DuplicateWindowMs) * windowCount / protocol.Slot(entryCount/agedBlockEntryCount)
	for index := range entryCount / agedBlockEntryCount {
		aged.commitBlock(t, slotStep, aged.createOperations(protocol.MemberIndex(index%2), agedBlockEntryCount, func(index int) bool { return index%2 == 0 }))
	}
	for range 30 {
		aged.commitBlock(t, slotStep, aged.createOperations(2, 1, func(int) bool { return false }))
	}
	aged.background.Wait()
	require.NoError(t, aged.writeSavepoint(aged.head.Load()))
	for hasPruned := prunes; hasPruned; {
		hasPruned, err = aged.Prune(aged.GetHead().GetWindowStart(*timing)-1, func() error { return nil })
		require.NoError(t, err)
	}
	require.Equal(t, prunes, aged.GetCoverage().FirstPosition > 0)
	aged.waitForBackgroundWork(t)
	return aged
}

func (a *agedLedger) waitForBackgroundWork(t *testing.T) {
	a.background.Wait()
	require.NoError(t, a.ids.Flush())
	a.ids.WaitForTasks()
	a.history.WaitForIndexTasks()
}

func (a *agedLedger) createOperations(member protocol.MemberIndex, count int, isDated func(index int) bool) (operations []protocol.Operation) {
	for index := range count {
		operation := protocoltest.NewTransfer(0, member, 3, 1, 0)
		binary.BigEndian.PutUint64(operation.ID[:], a.random.Uint64()&^0xf000|0x4000)
		binary.BigEndian.PutUint64(operation.ID[8:], a.random.Uint64())
		if isDated(index) {
			operation.ID = protocol.SetIDTime(operation.ID, a.config.Network.GetSlotTimeMs(a.GetHead().Checkpoint.Slot))
		}
		operations = append(operations, operation)
	}
	return operations
}

func (a *agedLedger) commitBlock(t *testing.T, slotStep protocol.Slot, operations []protocol.Operation) {
	network, parent := a.config.Network, a.GetHead().Checkpoint
	slot := parent.Slot + min(slotStep, network.Timing.CountSlots(network.Timing.MaxLifetimeMs)/2)
	for index := range operations {
		operations[index].ExpiresAtMs = network.GetSlotTimeMs(slot)
		a.keys = append(a.keys, operations[index].GetKey())
	}
	signer := unverifiedSigner(network.Configuration.Members[operations[0].Member].Keys.Payment)
	batch, err := protocol.SignNodeBatch(network.GetCurrentEpoch().Configuration, network.GenesisHash, signer, protocol.Reference{Slot: parent.Slot, Block: parent.Block}, nil, operations)
	require.NoError(t, err)
	block := protocol.SignBlock(network.GenesisHash, unverifiedSigner{}, protocol.Header{Slot: slot, Parents: []protocol.Hash{parent.Block}}, []*protocol.Batch{batch})
	a.chain.blocks.Store(block.Hash, block)
	diff, err := a.executor.Execute(parent.Block, []*protocol.Block{block})
	require.NoError(t, err)
	require.NoError(t, a.Commit(a.executor.Finalize(diff.Checkpoint.Block), newCertificate(diff.Summary)))
	a.executor.MarkCommitted(diff.Height)
	require.Len(t, a.keys, int(diff.Checkpoint.LedgerSize))
}

// measureReads admits new IDs as the outbox does, and returns the reads per ID: in total, and on the outbox's serial path.
func (a *agedLedger) measureReads(t *testing.T, member protocol.MemberIndex, isDated bool) (total, serial float64) {
	const count, stepCount = 2048, 256
	var serialCount int64
	a.readCount.Store(0)
	for step := range slices.Chunk(a.createOperations(member, count, func(int) bool { return isDated }), stepCount) {
		a.ScreenIDs(step)
		serialCount -= a.readCount.Load()
		for index := range step {
			resolution, err := a.ResolveID(step[index].GetKey())
			require.NoError(t, err)
			require.Nil(t, resolution.Entry.Operation)
		}
		serialCount += a.readCount.Load()
	}
	return float64(a.readCount.Load()) / count, float64(serialCount) / count
}

func TestReadsPerNewIDDoNotGrowWithTheLedgersAge(t *testing.T) {
	for _, prunes := range []bool{false, true} {
		for _, entryCount := range []int{5_000, 50_000} {
			t.Run(fmt.Sprintf("%d entries, prunes %t", entryCount, prunes), func(t *testing.T) {
				if entryCount > 5_000 {
					testtier.RequireFull(t)
				}
				t.Parallel()
				aged := newAgedLedger(t, entryCount, prunes)
				total, serial := aged.measureReads(t, testSelf, false)
				t.Logf("a random ID costs %.2f reads, %.3f of them serial", total, serial)
				require.Less(t, total, 1.25)
				require.Less(t, serial, 0.05)
				total, _ = aged.measureReads(t, testSelf, true)
				require.Zero(t, total)
				if !prunes { // A pruning node admits only dated IDs of another member, and looks for them in its own history too.
					total, _ = aged.measureReads(t, 1, true)
					require.Zero(t, total)
					total, serial = aged.measureReads(t, 1, false)
					t.Logf("another member's random ID costs %.2f reads, %.3f of them serial", total, serial)
					require.Less(t, serial, 0.05)
				}
				for position := 0; position < entryCount; position += 7 {
					if key := aged.keys[position]; key.Member == testSelf || !prunes {
						aged.ScreenIDs([]protocol.Operation{{Member: key.Member, ID: key.ID}})
						resolution, err := aged.ResolveID(key)
						require.NoError(t, err)
						require.True(t, resolution.IsApplied() && resolution.Entry.Position == uint64(position), "position %d", position)
					}
				}
			})
		}
	}
}

func TestScreenedBlockCostsExecutionNoProbe(t *testing.T) {
	aged := newAgedLedger(t, 5_000, false)
	operations := aged.createOperations(1, 1000, func(int) bool { return false })
	countProbes := func() uint64 {
		before := aged.ids.GetStatistics().ProbeCount
		for index := range operations {
			_, isFound, err := aged.FindConsumption(operations[index].GetKey())
			require.NoError(t, err)
			require.False(t, isFound)
		}
		return aged.ids.GetStatistics().ProbeCount - before
	}
	for blockCount := 0; countProbes() < uint64(6*len(operations)); blockCount++ {
		require.Less(t, blockCount, 200, "the window has too few runs")
		aged.commitBlock(t, 1, aged.createOperations(1, 150, func(int) bool { return false }))
		aged.waitForBackgroundWork(t)
	}
	aged.ScreenBlock(&protocol.Block{Batches: []*protocol.Batch{{Operations: operations}}})
	require.Less(t, countProbes(), uint64(len(operations)/10))
}
