package archive

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBackgroundScanNamesADamagedFileOfTheState(t *testing.T) {
	runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		damagedDirectories := []string{"/state/history.v2/log", "/state/chain", "/state/archive"}
		for member, directory := range damagedDirectories {
			node := c.nodes[member]
			if directory == "/state/archive" {
				require.NoError(t, c.pruneNode(node))
			}
			names, err := node.memory.List(directory)
			require.NoError(t, err)
			index := slices.IndexFunc(names, func(name string) bool { return name == "0000000001.log" || strings.HasSuffix(name, ".sst") })
			file, err := node.memory.OpenReadWrite(directory+"/"+names[index], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 40)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			node.isCatchingUp.Store(true)
			c.rewriters.Store(node.Self, func(body) body { return nil }) // No peer makes it read the damaged record.
		}
		for _, node := range c.nodes[len(damagedDirectories):] {
			node.isCatchingUp.Store(true)
		}
		time.Sleep((scrubIntervalDepths + 1) * testMergeDepth)
		for member, directory := range damagedDirectories {
			require.Contains(t, strings.Join(c.nodes[member].ListWarnings(), "\n"), directory)
		}
		require.Empty(t, c.nodes[len(damagedDirectories)].ListWarnings())
	})
}
