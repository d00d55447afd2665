package archive

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// It runs outside synctest, so that the race detector sees the archive on several threads.
func TestEntriesStayReadableWhileTheyMoveToTheArchive(t *testing.T) {
	const threadCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
	c := startCluster(t, false)
	c.commitBlocks(testBlockCount / 2)
	node, earlier := c.nodes[0], c.entries
	expected := encodeEntries(earlier, ledger.AppendEntry)

	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range threadCount - 1 {
		readers.Go(func() {
			for ctx.Err() == nil {
				actual, err := node.readAllEntries(0, uint64(len(earlier)))
				if !assert.NoError(t, err) || !assert.Equal(t, expected, encodeEntries(actual, ledger.AppendEntry)) {
					return
				}
				node.ListWarnings()
			}
		})
	}
	for range 2 {
		c.commitBlocks(testBlockCount / 4)
		for node.State.GetCoverage().FirstPosition < uint64(len(c.entries)) {
			_, err := node.State.Prune(node.State.GetHead().Checkpoint.Slot, func() error { return nil })
			require.NoError(t, err)
			require.NoError(t, node.State.WriteRequestedSavepoint())
		}
	}
	c.requireWholeEntries(node, c.getLedgerRange())
}
