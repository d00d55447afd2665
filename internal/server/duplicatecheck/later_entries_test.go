package duplicatecheck_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

func TestEqualRowsOfARequestReadTheEntriesAfterItsCheckpointOnce(t *testing.T) {
	const entryCount, rowCount = 20, 100
	var readCount atomic.Int64
	l := newLedger(t)
	node := l.startNodeOnFS(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/log/") {
			readCount.Add(1)
		}
		return nil
	})), firstKey)
	check, releasedCommand := node.newCheck(), options{Origin: duplicatecheck.ReleasedCommandOrigin}
	for range entryCount {
		l.payRow(newRow("wage"), releasedCommand)
	}
	l.catchUp(node, len(l.diffs))
	countReads := func(rowCount int) int64 {
		firstCount := readCount.Load()
		for range rowCount {
			require.Nil(t, must(check.CheckTransfer(new(newRow("wage")), releasedCommand)))
		}
		return readCount.Load() - firstCount
	}
	require.Positive(t, countReads(1), "the test counts the reads of the history's log")
	require.Less(t, countReads(rowCount), int64(rowCount))
}
