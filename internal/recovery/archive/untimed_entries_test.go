package archive

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestEntriesOfVersion1AreFetchedWithTheTimesThatAThirdOfTheSignersConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := protocoltest.NewVersion1Fixture(testMemberCount, testSignerCount, testSignerCount)
		fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs = testMergeDepth.Milliseconds(), 1000
		c := &testCluster{t: t, fixture: fixture, chain: chaintest.NewChain(t, fixture)}
		for member := range protocol.MemberIndex(testMemberCount) {
			node := &testNode{memory: vfs.NewCrashableMem()}
			c.startNode(member, node, node.memory, false)
		}
		const entryCount = 10
		for number := range uint64(entryCount) {
			c.commitBlock(c.chain.SignBatch(protocoltest.NewTransfer(number, 0, 1, 1, 0)))
		}
		reader := c.nodes[testMemberCount-1]
		require.NoError(t, c.pruneNode(reader))
		c.removeArchive(reader)
		c.rewriters.Store(protocol.MemberIndex(0), func(sent body) body {
			if shifted, isPage := sent.(page); isPage && len(shifted.Entries) > 1 {
				shifted.Entries = slices.Clone(shifted.Entries)
				shifted.Entries[1].Slot--
				return shifted
			}
			return sent
		})
		waitForQuiescence()
		for range 20 { // The responses arrive in any order.
			actual, err := reader.FetchEntries(t.Context(), 0, entryCount)
			require.NoError(t, err)
			require.Equal(t, encodeEntries(c.entries, ledger.AppendEntry), encodeEntries(actual, ledger.AppendEntry))
			synctest.Wait()
		}

		synctest.Wait() // A fetch does not wait for the slowest signer, whose queue can be full of those requests.
		c.nodes[3].stop()
		startTime := time.Now()
		for range 20 {
			actual, err := reader.FetchEntries(t.Context(), 0, entryCount)
			require.NoError(t, err)
			require.Len(t, actual, entryCount)
			synctest.Wait()
		}
		require.Less(t, time.Since(startTime), reader.responseTimeout)

		synctest.Wait()
		c.nodes[2].stop()
		actual, err := reader.FetchEntries(t.Context(), 0, entryCount)
		require.NoError(t, err)
		require.Len(t, actual, 1, "only the first time has two witnesses")
		synctest.Wait()
		c.nodes[1].stop()
		_, err = reader.FetchEntries(t.Context(), 0, entryCount)
		require.ErrorIs(t, err, ErrKeepersUnavailable)
		for _, signer := range c.nodes[1:testSignerCount] {
			c.restartNode(signer)
			require.NoError(t, c.pruneNode(signer))
			c.removeArchive(signer)
		}
		_, err = reader.FetchEntries(t.Context(), 0, entryCount)
		require.True(t, statestore.IsPruned(err), "error %v", err)
	})
}
